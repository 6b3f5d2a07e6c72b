package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// carryTo has a reading's digest come along the levee to a storage node.
func (b *bench) carryTo(node int, r *report.Report) {
	digest := r.Claim(b.plan).Digest(b.ring.For(r.Sensor))
	b.control(0).Receive(b.now, store(node), &message.Message{Carried: []report.Carried{digest.Carried(b.plan)}})
	b.drain()
}

// queryAndStep asks about all of a subregion's pressures until now, as a query and as a series of one step.
func (b *bench) queryAndStep(s int) (*api.Answer, api.Step) {
	q := b.above80(s)
	q.Watermark = b.control(0).Watermark(b.now)
	series := query.SeriesOf(b.plan, q)
	_ = series.Divide(b.plan, api.SeriesQuery{Step: 24 * time.Hour}) // only a zone can be refused
	ready := false
	pending := b.control(0).Begin(b.now, series.Query, func() { ready = true })
	for b.drain(); !ready; b.run(step) {
	}
	trends, err := pending.Trends(series.Stepping, func() error { return nil })
	if err != nil {
		b.t.Fatal(err)
	}
	return pending.Answer(), trends[0].Steps[0]
}

func TestACarriedSecondVersionMakesAStepSuspect(t *testing.T) {
	b := running(t)
	b.carryTo(4, twoVersions(b))
	b.run(time.Minute)
	if a, step := b.queryAndStep(2); a.Label != api.Suspect || step.Label != a.Label {
		t.Errorf("the query is %s with %d gap, and the series is %s with %d missing", a.Label, len(a.Gaps), step.Label, step.Missing)
	}
}

func TestAStepCountsCarriedBands(t *testing.T) {
	b := running(t)
	b.kill(store(2))
	for _, id := range []roster.SensorID{21, 23, 25, 27, 29} {
		b.carryTo(4, b.skip(id))
	}
	b.run(2 * b.plan.Lag)
	a, step := b.queryAndStep(2)
	banded := 0
	for _, gap := range a.Gaps {
		if gap.Band != nil {
			banded++
		}
	}
	if banded != 5 || step.OverByBand != banded {
		t.Errorf("the query lists %d gaps with a band above 80 kPa, and the series has over=%d and over_by_band=%d", banded, step.Over, step.OverByBand)
	}
	if part := a.Subregions[0]; step.Missing != part.Silent+part.WitnessedOnly {
		t.Errorf("the step misses %d slots, and the query has %+v", step.Missing, part)
	}
}

// docs/api.md: "A silent slot is counted in every subregion where its sensor can have been, so use `totals`".
func TestACarriedSlotIsInTheTotalsOnce(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	b.run(5 * time.Minute) // it can now have walked next door
	totals := func(q query.Query) api.Totals { return query.Heading(b.plan, api.Query{}, b.askAt(0, q)).Totals }
	q := b.above80(2)
	q.Subregions, q.To = []int{1, 2, 3}, b.now.Add(-b.plan.Lag)
	before := totals(q)
	b.carryTo(4, b.reading(21, b.plan.LastDue(21, q.To), alarming))
	if after := totals(q); after.Expected != before.Expected {
		t.Errorf("the same window's totals go from %+v to %+v", before, after)
	}
}
