package join

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// nation returns 25 shards of 200 subregions, with their replies to a query about a minute. So many are flooded, and a tenth of their sensors drowned.
func nation(b *testing.B, flooded int) *shards {
	config := roster.DefaultConfig(start, 5000)
	plan, err := roster.NewPlan(config)
	if err != nil {
		b.Fatal(err)
	}
	s, random := &shards{plan: plan, failures: map[int]gateway.Reply{}}, rand.New(rand.NewPCG(1, 2))
	from, bordering := now.Add(-time.Minute).Stamp(), query.Bordering(plan, api.Span(0, 4999))
	for shard := range plan.Shards() {
		a, rows := &api.Answer{Label: api.Complete}, new(excerpt.List)
		for n := shard * plan.ShardSize; n < (shard+1)*plan.ShardSize; n++ {
			part, count := api.Part{Subregion: n, Label: api.Complete, Expected: 140, Delivered: 140}, random.IntN(6)
			if shard < flooded {
				part.Label, part.Reason, part.Silent, count = api.GapsExplained, query.GapsInWords(0, 20, ""), 20, 140
				for i := range 10 {
					a.Gaps = append(a.Gaps, api.Gap{Sensor: 200*n + 2*i + 1, Subregion: n, From: from + 5000, To: from + 35_000, Cause: api.Undetermined, Reason: "nothing was heard", KM: new(plan.KM(n, 9))})
				}
			}
			run := excerpt.Run{Places: excerpt.PlacesOf(plan, n)}
			for i := range count {
				run.Rows = append(run.Rows, excerpt.Row{Time: from + api.Time(i*400), Sensor: int32(200*n + random.IntN(200)), Value: roster.Value(801 + random.IntN(400)), X: uint8(random.Uint32())})
			}
			rows.Add(run, roster.AllValues)
			a.Subregions = append(a.Subregions, part)
		}
		for _, n := range bordering {
			for i := 0; plan.ShardOf(n) == shard && i < 50; i++ {
				a.Counted = append(a.Counted, api.Counted{Sensor: 200*n + 2*i + 101, From: from + 5000, To: from + 35_000})
			}
		}
		s.failures[shard] = gateway.Reply{Outcome: gateway.Answered, Body: AppendPacked(nil, a, rows)}
	}
	return s
}

// BenchmarkNationalAnswer times a gateway's work from the shards' replies to the text. For comparison, "ready text" is the least that it
// would do if the shards sent their JSON: open it from TLS records, and copy it once. See journal/fan-out.md.
func BenchmarkNationalAnswer(b *testing.B) {
	for name, flooded := range map[string]int{"calm": 0, "surge": 8} {
		s, places, replied := nation(b, flooded), new(Places), 0
		for _, reply := range s.failures {
			replied += len(reply.Body)
		}
		asked := api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}
		a, rows, buf := new(api.Answer), new(excerpt.List), make([]byte, 0, 4*export.Piece)
		answer := func(out io.Writer) {
			q, _ := query.Resolve(s.plan, asked, now, now.Add(-s.plan.Lag))
			j := Joiner{Front: s, Plan: s.plan, Places: places}
			if err := j.Answer(q, Limits{Answer: 1 << 20, Replies: 1 << 20}, a, rows); err != nil {
				b.Fatal(err)
			}
			query.ConcludeSharing(s.plan, asked, a, rows)
			if out != nil {
				last, _ := export.SharingFormats["json"].Append(buf, a, rows, export.FlushTo(out))
				_, _ = out.Write(last)
			}
		}
		var text bytes.Buffer
		answer(&text)
		b.Run(name+"/joined", func(b *testing.B) {
			for b.Loop() {
				answer(nil)
			}
			b.ReportMetric(float64(replied)/1e6, "MB-from-shards")
		})
		b.Run(name+"/written", func(b *testing.B) {
			for b.Loop() {
				answer(io.Discard)
			}
			b.ReportMetric(float64(text.Len())/1e6, "MB-of-text")
		})
		b.Run(name+"/ready text", func(b *testing.B) {
			block, _ := aes.NewCipher(make([]byte, 16))
			gcm, _ := cipher.NewGCM(block)
			nonce := make([]byte, gcm.NonceSize())
			record, plain, kept := gcm.Seal(nil, nonce, make([]byte, 16<<10), nil), make([]byte, 16<<10), make([]byte, text.Len())
			for b.Loop() {
				for rest := kept; len(rest) > 0; {
					opened, _ := gcm.Open(plain[:0], nonce, record, nil)
					rest = rest[copy(rest, opened):]
				}
			}
		})
	}
}
