package ledger

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// slotBySlot works out a part's gaps from those with bands, and the ledger's silent slots.
func slotBySlot(l *Ledger, q query.Query, s int, listed []api.Gap) []api.Gap {
	gaps := slices.DeleteFunc(slices.Clone(listed), func(g api.Gap) bool { return g.Band == nil || g.Subregion != s })
	banded := len(gaps)
	for _, silent := range l.silences(nil, s, q.Kind, q.From, min(q.To, q.Watermark)) {
		for p := silent.First; p <= silent.Last && q.Filter.Wants(silent.sensor); p++ {
			slot := roster.Slot{Sensor: silent.sensor, Period: p}
			sensor, at, last := int(slot.Sensor), l.plan.TimeOf(slot).Stamp(), len(gaps)-1
			switch {
			case slices.ContainsFunc(gaps[:banded], func(g api.Gap) bool { return g.Sensor == sensor && g.From == at }):
			case last >= banded && gaps[last].Sensor == sensor && gaps[last].To == at-api.Time(l.plan.Period.Milliseconds()):
				gaps[last].To = at
			default:
				gaps = append(gaps, api.Gap{Sensor: sensor, Subregion: s, From: at, To: at, Cause: api.Undetermined, Reason: excerpt.ReasonSilent, KM: (&locator{Ledger: l}).lastKnown(slot)})
			}
		}
	}
	slices.SortFunc(gaps[banded:], func(a, b api.Gap) int { return a.Sensor - b.Sensor })
	slices.SortStableFunc(gaps, func(a, b api.Gap) int { return cmp.Compare(a.From, b.From) })
	return gaps
}

func TestSharedSilencesChangeNoAnswer(t *testing.T) {
	const periods, sensors = 150, 6
	sharing := 0
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 2))
		l := filled(t, r, 3, sensors, 0, 0)
		anySlot := func() roster.Slot {
			return roster.Slot{Sensor: roster.SensorID(r.IntN(3 * sensors)), Period: roster.Period(r.IntN(periods))}
		}
		instant := func() roster.Time { return l.plan.TimeOf(anySlot()).Add(time.Duration(r.IntN(3)-1) * time.Millisecond) }
		for step := range 400 {
			switch heard := reports(l.plan, r, anySlot()); r.IntN(3) {
			case 0:
				l.EnterCarried([]report.Digest{{Claim: heard.Claim(l.plan)}})
			case 1:
				heard.Witnessed, heard.HasReading = []report.Claim{heard.Claim(l.plan)}, false
				fallthrough
			default:
				l.Enter([]Verified{heard})
			}
			from, to := instant(), instant()
			q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.Range{Min: roster.Value(r.IntN(800)), Max: roster.MaxValue}, From: min(from, to), To: max(from, to)}
			if q.Watermark = max(instant(), q.To.Add(-time.Minute)); r.IntN(5) == 0 {
				q.Filter.Sensors = api.SensorSet{{3, 11}}
			}
			with, without, shared := q.EmptyAnswer(), q.EmptyAnswer(), &excerpt.List{TakesSilences: true}
			want := []api.Gap{}
			for s := range 3 {
				_ = l.AppendLongPart(with, shared, q, s, Standing{Facts: availability.Sound()}, func() error { return nil })
				l.AppendPart(without, q, s, Standing{Facts: availability.Sound()})
				want = append(want, slotBySlot(l, q, s, without.Gaps)...)
			}
			if !reflect.DeepEqual(without.Gaps, want) {
				t.Fatalf("seed %d, step %d: the gaps are\n%+v, not\n%+v", seed, step, without.Gaps, want)
			}
			query.ConcludeSharing(l.plan, api.Query{}, with, shared)
			query.Conclude(l.plan, api.Query{}, without)
			got, err := export.SharingFormats["json"].Append(nil, with, shared, nil)
			if text, _ := json.Marshal(without); err != nil || string(got) != string(text)+"\n" {
				t.Fatalf("seed %d, step %d: got\n%s (%v), not\n%s", seed, step, got, err, text)
			}
			sharing += min(1, len(shared.Cuts()))
			if shared.MoveAllTo(with); !reflect.DeepEqual(with, without) {
				t.Fatalf("seed %d, step %d: moved, it is\n%+v, not\n%+v", seed, step, with, without)
			}
		}
	}
	if sharing < 500 {
		t.Errorf("only %d answers shared silences", sharing)
	}
}
