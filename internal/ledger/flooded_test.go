package ledger

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/export"
)

// upheaval changes a ledger's past at random, in each way that bears on its rows.
type upheaval struct {
	*Ledger
	r       *rand.Rand
	periods roster.Period
}

func (u upheaval) change() {
	plan, r := u.plan, u.r
	late := reports(plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(plan.Enrolled())), Period: u.periods - 1 - roster.Period(r.IntN(1+r.IntN(int(u.periods))))})
	late.X = uint8(r.IntN(256))
	switch n := r.IntN(100); {
	case n < 40: // a late reading, or a second version of one
		u.Enter([]Verified{late})
	case n < 45 && late.Period >= u.floor:
		u.Withhold(&late.Header, signedlog.Head{})
	case n < 50:
		u.Checkpoint(plan.PeriodStart(u.periods))
	case n < 52:
		u.Expire(plan.PeriodStart(u.floor + roster.Period(r.IntN(12))))
	case n < 55 && late.Period >= u.floor: // the interval is sealed, with one more reading
		seg := segment.Segment{Interval: u.history.intervalAt(late.Subregion, late.Period)}
		all := &page{}
		all.Rows[plan.Kind(late.Sensor)] = rows{rowOf(slotKeyOf(plan, late.Sensor), late.X, late.Value)}
		all.add(plan, u.read(late.Subregion, late.Period))
		for period := seg.First; period <= seg.Last; period++ {
			if period == late.Period {
				all.appendTo(&seg, period)
			} else if period >= u.floor {
				u.read(late.Subregion, period).appendTo(&seg, period)
			}
		}
		seg.Readings = u.bySensor(seg.Readings)
		id, signed := seg.Sign(keys.Authority{}.Signer())
		u.history.store().Put(id, signed)
		u.Adopt(id)
	}
}

func gunzip(t *testing.T, packed []byte) (text []byte) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		text, err = io.ReadAll(r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// The reference reads every page by itself, and spells each row in full. The ledger changes again before the other answer is written.
func TestAFloodedAnswerHasTheBytesOfANaiveOne(t *testing.T) {
	const subregions, periods = 2, 170
	dense, sealed := 0, 0
	for seed := range uint64(3) {
		r := rand.New(rand.NewPCG(seed, 2))
		l := filled(t, r, subregions, 60, periods, 0.01)
		u, end := upheaval{l, r, periods}, l.plan.PeriodStart(periods)
		blocks, pieces := new(export.Blocks), bytes.Buffer{}
		for step := range 200 {
			u.change()
			q := query.Query{Subregions: api.Span(0, subregions-1), Kind: roster.Kind(r.IntN(2)), Watermark: end.Add(-time.Duration(r.IntN(40_000)) * time.Millisecond),
				Values: roster.Range{Min: []roster.Value{1, 1, 401, roster.Value(r.IntN(800))}[r.IntN(4)], Max: []roster.Value{roster.MaxValue, 805}[r.IntN(2)]}}
			q.To = end.Add(-time.Duration(r.IntN(2)*r.IntN(900_000)) * time.Millisecond)
			q.From = max(0, q.To.Add(-time.Duration(1+r.IntN(1+r.IntN(6_000_000)))*time.Millisecond))
			name := []string{"json", "csv", "arrow"}[r.IntN(3)]
			format := export.SharingFormats[name]
			a, shared := q.EmptyAnswer(), &excerpt.List{TakesSilences: format.TakesSilences}
			appendAll(l, a, shared, q)
			query.ConcludeSharing(l.plan, api.Query{}, a, shared)

			naive, paged := q.EmptyAnswer(), q
			paged.Filter.Sensors = api.SensorSet{{0, 1000}} // which leaves out no sensor, but uses no excerpt
			for _, s := range q.Subregions {
				l.AppendPart(naive, paged, s, Standing{Facts: availability.Sound()})
			}
			query.Conclude(l.plan, api.Query{}, naive)
			naive.Readings = naive.Readings[:0]
			for _, s := range q.Subregions {
				for period := l.floor; period < periods; period++ {
					for _, row := range l.read(s, period).Rows[q.Kind] {
						at := row.key().taken(l.plan.PeriodStart(period))
						if q.From < at && at <= q.To && q.Values.Contains(row.value()) {
							naive.Readings = append(naive.Readings, api.Reading{Sensor: int(row.key().sensor()), Subregion: s, Time: at.Stamp(), Value: row.value().Float(), KM: l.plan.KM(s, row.x())})
						}
					}
				}
			}
			want, _ := export.Formats[name](nil, naive, nil)

			u.change()
			if got, err := format.Append(nil, a, shared, nil); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("seed %d, step %d: %d rows in %d bytes of %s (%v), not %d in %d, for %+v", seed, step, shared.Len(), len(got), name, err, len(naive.Readings), len(want), q)
			}
			for range 2 * int(flag(format.Text)) { // the second time keeps the blocks
				packed, err := format.AppendGzip(nil, a, shared, blocks, export.FlushTo(&pieces))
				if got := gunzip(t, append(pieces.Bytes(), packed...)); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("seed %d, step %d: %d bytes of compressed %s (%v), not %d, for %+v", seed, step, len(got), name, err, len(want), q)
				}
				pieces.Reset()
			}
			_, place := l.bandsOf(&q)
			if e := l.shelfOf(0, periods-20).places[place].Load(); e != nil && e.dense {
				dense++
			}
			if l.onlySealed(0, run{l.plan.PeriodAt(q.From) + 1, l.plan.PeriodAt(q.From) + 1}) {
				sealed++
			}
		}
	}
	if dense < 100 || sealed < 20 {
		t.Errorf("only %d answers met a dense excerpt, and %d sealed history", dense, sealed)
	}
}
