package check

import (
	"fmt"
	"math"
	"slices"

	"example.com/levee/api"
)

// edges returns a band's ends: it holds the values above low, up to high.
func edges(b *api.Band) (low, high float64) {
	low, high = math.Inf(-1), math.Inf(1)
	if b[0] != nil {
		low = *b[0]
	}
	if b[1] != nil {
		high = *b[1]
	}
	return low, high
}

func (a *asked) mayWant(b *api.Band) bool {
	low, high := edges(b)
	return a.least <= high && low < a.most
}

func (j *judge) gap(p *part, g *api.Gap) {
	j.gapForm(p, g)
	if g.Cause == api.Withheld && p.own {
		j.verdict.Withheld++
		if !j.history.subregions[p.Subregion].capturedDuring(interval{g.From, p.flight.to}) {
			j.broke(noFalseWithheld, p, "%v", gapText{g})
		}
	}
	s := j.history.sensor(g.Sensor)
	s.gap = j.stamp // a death is remembered for longer than the readings
	if !j.knows(g.Sensor, g.To) {
		return
	}
	j.notHasty(p, s, g)
	if g.Band != nil {
		j.banded(p, s, g.From, g.Band)
	}
	isRow := false
	for _, r := range s.from(g.From) {
		if r.time > g.To {
			break
		}
		for version := r; version != nil; version = version.other {
			isRow = isRow || j.hasRow(version)
			if !g.OutOfRange {
				version.gap = j.stamp
			}
		}
	}
	// A recovered reading whose band straddles the bound may turn out not to belong.
	if r := s.at(g.From); s.captured == 0 && (isRow && !g.Recovered || g.Recovered && !isRow && r != nil && p.wants(r.value)) {
		j.broke(gapsBelong, p, "%v: recovered is %v, but being a row is %v", gapText{g}, g.Recovered, isRow)
	}
}

// gapForm checks what needs no truth.
func (j *judge) gapForm(p *part, g *api.Gap) {
	switch {
	case !p.own:
	case g.Cause != api.Withheld && g.Cause != api.LostInTransit && g.Cause != api.Undetermined:
		j.broke(witnessedListed, p, "%v has no known cause", gapText{g})
	case g.To > p.answer.Watermark:
		j.broke(watermarkIsSound, p, "%v is newer than the watermark", gapText{g})
	case g.From > g.To || !p.inWindow(g.From) || !p.inWindow(g.To):
		j.broke(gapsBelong, p, "%v is outside the window", gapText{g})
	case g.Band == nil && (g.Cause != api.Undetermined || g.OutOfRange):
		j.broke(gapsBelong, p, "%v: silence can only be undetermined and in range", gapText{g})
	case g.Cause == api.Undetermined && g.Reason == "":
		j.broke(gapsBelong, p, "%v has no reason", gapText{g})
	case g.OutOfRange && !p.query.AllGaps, !g.OutOfRange && g.Band != nil && !p.mayWant(g.Band):
		j.broke(gapsBelong, p, "%v is out of range", gapText{g})
	case g.Recovered && g.Cause != api.Withheld:
		j.broke(gapsBelong, p, "%v is recovered without being withheld", gapText{g})
	}
}

func (j *judge) pendingEntry(p *part, e *api.Pending) {
	if e.Time <= p.answer.Watermark && p.Label != api.Unavailable || !p.inWindow(e.Time) || !p.mayWant(&e.Band) {
		j.broke(gapsBelong, p, "the pending entry of sensor %d at %v is too old, or was not asked for", e.Sensor, e.Time)
	}
	if !j.knows(e.Sensor, e.Time) {
		return
	}
	if r := j.banded(p, j.history.sensor(e.Sensor), e.Time, &e.Band); r != nil && p.Label == api.Unavailable {
		r.gap = j.stamp // such a part may list it so at any age
	}
}

// banded checks a band against the reading that it stands for, which has
// thereby surfaced, and returns that or nil. A captured sensor may sign any band.
func (j *judge) banded(p *part, s *sensor, t api.Time, b *api.Band) *reading {
	low, high := edges(b)
	for r := s.at(t); r != nil; r = r.other {
		if low < r.value && r.value <= high && int(r.subregion) == p.Subregion && s.kind == p.kind {
			earliest(&r.shown, p.received)
			return r
		}
	}
	if s.captured == 0 {
		j.broke(bandsAreTrue, p, "sensor %d produced no reading in (%v, %v] here at %v", s.id, low, high, t)
	}
	return nil
}

// label checks the part's label against its own gaps.
func (j *judge) label(p *part) {
	var gaps, withheld int
	for i := range p.gaps {
		if g := &p.gaps[i]; !g.OutOfRange {
			gaps++
			withheld += count(g.Cause == api.Withheld)
		}
	}
	switch {
	case p.Label == api.Complete && gaps > 0, p.Label == api.GapsExplained && (gaps == 0 || withheld > 0):
		j.broke(labelFits, p, "it has %d gaps, %d of them withheld", gaps, withheld)
	case p.Label != api.Complete && p.Reason == "":
		j.broke(labelFits, p, "it has no reason")
	case p.Expected != p.Delivered+p.WitnessedOnly+p.Silent, p.Label == api.Complete && p.Silent > 0:
		j.broke(labelFits, p, "its counts are %+v", *p.Part)
	}
}

// counted checks that a complete part expected exactly the readings that were
// taken, in range or not. Captured and retired sensors may take more than they owe.
func (j *judge) counted(p *part) {
	if p.label != nil && p.label.Totals == nil {
		return // the stream did not ask for counts
	}
	if p.Label != api.Complete || j.history.options.Covers != nil || max(p.answer.From, j.history.bygone.end) < j.history.forgotten || p.Retired > 0 || p.query.KM != nil {
		return
	}
	s := &j.history.subregions[p.Subregion].series[p.kind]
	first := s.after(p.answer.From)
	all := s.readings[first:max(first, s.after(min(p.answer.To, p.answer.Watermark)))]
	if len(p.query.Sensors) == 0 && p.bygone+len(all) == p.Expected {
		return
	}
	// The ledger cannot count a spare's readings until it has heard of one, or of an order to enrol it.
	taken, unowed := p.bygone, 0
	for _, r := range all {
		if p.wantsSensor(r.sensor.id) {
			taken, unowed = taken+1, unowed+count(j.unknownSpare(r, p))
		}
	}
	if (p.Expected > taken || p.Expected < taken-unowed) && p.healthy && !j.history.attackerNear(p.Subregion) {
		j.broke(countsAreTrue, p, "it expected %d readings, but %d were taken", p.Expected, taken)
	}
}

// unknownSpare reports whether a reading is by a spare of which the ledger need not know.
func (j *judge) unknownSpare(r *reading, p *part) bool {
	if !j.ofUnheardSpare(r, p) || before(r.acknowledged, p.flight.from) && !j.history.revokedUnheard(r.sensor) {
		return false
	}
	for _, given := range r.sensor.orders.enrolled {
		if given+clockError < r.time && given+spreadTime < p.flight.from && !j.history.mayBeUnknown(r.sensor, p.Subregion, given, p.flight, p.server) {
			return false
		}
	}
	return !slices.ContainsFunc(r.sensor.from(0), func(x *reading) bool { return x.time <= r.time && before(x.shown, p.flight.from) })
}

type gapText struct{ *api.Gap }

func (g gapText) String() string {
	return fmt.Sprintf("the %s gap of sensor %d from %v to %v (%s)", g.Cause, g.Sensor, g.From, g.To, g.Reason)
}
