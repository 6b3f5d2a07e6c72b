package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// lossy is a ledger whose subregions lose their links and get them back, while time passes in short steps.
type lossy struct {
	*Ledger
	r   *rand.Rand
	now roster.Time
	out [lossySubregions]bool
	// held are the reports that have not arrived.
	held []Verified
}

const lossySubregions, lossySensors = 4, 40

func (o *lossy) pass(d time.Duration) {
	for id := range roster.SensorID(lossySubregions * lossySensors) {
		if due := o.plan.LastDue(id, o.now.Add(d)); due > o.plan.LastDue(id, o.now) {
			t := reports(o.plan, o.r, roster.Slot{Sensor: id, Period: due})
			if t.X = uint8(o.r.Uint32()); o.out[t.Subregion] {
				o.held = append(o.held, t)
			} else {
				o.Enter([]Verified{t})
			}
		}
	}
	if o.now = o.now.Add(d); o.r.IntN(60) == 0 {
		s := o.r.IntN(lossySubregions)
		o.out[s] = !o.out[s]
	}
	for i := 0; i < 3 && len(o.held) > 0; i++ {
		o.hearOf(len(o.held) - 1 - o.r.IntN(1+o.r.IntN(len(o.held))))
	}
}

// hearOf brings news of a report that is held.
func (o *lossy) hearOf(i int) {
	t := o.held[i]
	claim := t.Claim(o.plan)
	switch n := o.r.IntN(100); {
	case !o.out[t.Subregion]:
		o.Enter([]Verified{t})
		o.held = slices.Delete(o.held, i, i+1)
	case n < 5:
		o.Enter([]Verified{{Report: new(report.Report), Witnessed: []report.Claim{claim}}})
	case n < 6: // another version
		claim.Band = (claim.Band + 1) % roster.Band(o.plan.Scale(t.Sensor).Bands())
		fallthrough
	case n < 50:
		o.EnterCarried([]report.Digest{{Claim: claim}})
	case n < 51:
		o.Checkpoint(o.now)
	}
}

func (o *lossy) answer(q query.Query) *api.Answer {
	a := q.EmptyAnswer()
	for _, s := range q.Subregions {
		o.AppendPart(a, q, s, Standing{Facts: availability.Sound()})
	}
	return a
}

// unviewed is answer with no view that another query has left.
func (o *lossy) unviewed(q query.Query) *api.Answer {
	views := slices.Clone(o.views) //nolint:govet // nothing else runs
	defer copy(o.views, views)
	for i := range o.views {
		o.views[i][q.Kind].gaps.short.Store(nil)
		o.views[i][q.Kind].gaps.long.Store(nil)
	}
	q.Filter.Sensors = api.SensorSet{{0, 1000}} // which leaves out no sensor
	a := o.answer(q)
	query.Conclude(o.plan, api.Query{}, a)
	return a
}

// Two streams of different lengths and an overview share the views, which are only ever brought up to date beat by beat.
func TestViewsAndSheetsChangeNoGapAsOutagesComeAndGo(t *testing.T) {
	sheeted, kept := 0, 0
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 5))
		o := &lossy{Ledger: filled(t, r, lossySubregions, lossySensors, 0, 0), r: r, out: [lossySubregions]bool{1: true}}
		o.now = o.plan.Start - 1
		type stream struct {
			last   time.Duration
			values roster.Range
			feed   query.Feed
			sum    api.Answer
		}
		streams := []*stream{{last: 70 * time.Second, values: roster.AllValues}, {last: 25 * time.Minute, values: roster.Range{Min: 500, Max: 800}}}
		for step := range 500 {
			o.pass(time.Duration(1+r.IntN(1500)) * time.Millisecond)
			f := streams[r.IntN(len(streams))]
			q := query.Query{Subregions: api.Span(0, lossySubregions-1), Values: f.values, To: query.Instant(o.now.Stamp())}
			q.From, q.Watermark = q.To.Add(-f.last), q.To.Add(-time.Duration(2000+r.IntN(2)*r.IntN(16_000))*time.Millisecond)
			want, listed := o.unviewed(q), o.answer(q)
			if query.Conclude(o.plan, api.Query{}, listed); !reflect.DeepEqual(listed.Gaps, want.Gaps) || !reflect.DeepEqual(listed.Pending, want.Pending) {
				t.Fatalf("seed %d, step %d: with views\n%+v\nand without\n%+v", seed, step, listed.Gaps, want.Gaps)
			}

			checkPlaces(t, o.Ledger, listed.Gaps)

			counting := q
			counting.CountGaps = true
			counted := o.answer(counting)
			if step%2 == 0 {
				query.Abridge(o.plan, &counting, counted)
			}
			query.Conclude(o.plan, api.Query{}, counted)
			numbers := func(a *api.Answer) []any { return []any{a.Label, a.Totals, a.Subregions, query.EntryCounts(a)} }
			if !reflect.DeepEqual(numbers(counted), numbers(want)) {
				t.Fatalf("seed %d, step %d: counted, it is\n%+v, not\n%+v", seed, step, numbers(counted), numbers(want))
			}

			held := f.feed.GapSheets()
			q.Sheets, q.HeldGaps, f.feed.Choice = true, sheet.MarksOfEach(held), q.Choice(o.plan)
			round := o.answer(q)
			query.Abridge(o.plan, &q, round)
			var err error
			if round.GapSheets, err = sheet.Restore(round.GapSheets, held); err != nil {
				t.Fatal(err)
			}
			for _, s := range round.GapSheets {
				sheeted, kept = sheeted+1, kept+int(flag(slices.Contains(held, s)))
			}
			query.ConcludeRound(o.plan, api.Query{}, round, false)
			event := api.Event{}
			if event.Change, _ = f.feed.Confirm(f.feed.Begin(), round); f.sum.Subregions == nil {
				event = api.Event{Answer: f.feed.Snapshot().Answer()}
			}
			want.Sort()
			if err = f.sum.Apply(event); err != nil || !reflect.DeepEqual(append([]api.Gap{}, f.sum.Gaps...), want.Gaps) {
				t.Fatalf("seed %d, step %d: %v, and the stream lacks %+v", seed, step, err, f.sum.ChangeTo(want))
			}
		}
	}
	if sheeted < 20_000 || kept < sheeted*3/4 {
		t.Errorf("rounds had %d sheets of gaps, and only %d were those of the round before", sheeted, kept)
	}
}
