package main

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// A trial is one reply before the judge.
type trial struct {
	*world
	*reply
	verdict *verdict
	rows    map[slot][]float64
	gaps    map[int][]gap
}

func (t *trial) hold(r rule, kept bool, about any) { t.verdict.hold(r, kept, &t.source, about) }

func (v *verdict) judgeReply(w *world, r *reply) {
	t := &trial{w, r, v, map[slot][]float64{}, map[int][]gap{}}
	t.judgeLabels()
	t.judgeTimes()
	if r.series {
		t.judgeSeries()
		return
	}
	t.judgeRows()
	t.judgeGaps()
	t.judgePending()
	t.judgeMissing()
	t.judgeFresh()
	t.judgeUntaken()
}

// grain is how finely a report gives its position, in km.
func (w *world) grain() float64 { return w.Length / 256 / 1000 }

// between returns the readings of from < time <= to.
func (w *world) between(from, to time.Time) []truthEvent {
	after := func(t time.Time) int {
		return sort.Search(len(w.produced), func(i int) bool { return w.produced[i].Time.After(t) })
	}
	return w.produced[after(from):max(after(from), after(to))]
}

// accounted reports whether the answer speaks for a time.
func (a *answer) accounted(t time.Time) bool {
	return t.After(a.From) && !t.After(a.To) && !t.After(a.Watermark)
}

func (t *trial) judgeLabels() {
	worst := 0
	for _, p := range t.Subregions {
		t.verdict.seen["parts "+p.Label]++
		t.hold(oneLabel, slices.Contains(labels, p.Label), p)
		worst = max(worst, slices.Index(labels, p.Label))
		if strings.Contains(p.Reason, "expired") {
			t.hold(keptInFull, t.From.Before(t.expiredAt(t.during.to)), p)
		}
		t.judgeAdded(p)
		if t.wasDown(p.Subregion, t.during) {
			t.hold(downShows, p.Label == unavailable && !slices.ContainsFunc(p.Steps, func(s seriesStep) bool { return s.Label != unavailable }), p)
		}
	}
	t.hold(oneLabel, t.Label == labels[worst], t.Label)
	for s := range t.Sensors {
		// A filter may leave out subregions. If it leaves out too many, readings are missing.
		if asked := t.subregions.has(float64(s)); !asked || t.sensors == unbounded && t.km == unbounded && !t.mayOmit(s) {
			t.hold(fitsQuery, asked == (t.part(s) != nil), fmt.Sprint("subregion ", s))
		}
	}
}

func (t *trial) judgeTimes() {
	if t.skewed && !slices.ContainsFunc(t.Subregions, func(p part) bool { return p.Label != unavailable }) {
		return // a process that has yet to check its clock vouches for nothing
	}
	now := interval{t.during.from.Add(-t.slack()), t.during.to.Add(t.slack())}
	t.hold(watermarkTrue, interval{now.from.Add(-t.Lag), now.to}.holds(t.Watermark), t.Watermark)
	if t.source.Stream != 0 {
		t.hold(streamsAddUp, t.Asked.After(t.source.Sent.Add(-t.slack())), "a label from before the connection")
	}
	switch {
	case t.series: // it narrows its window to what is accounted for
	case t.last == 0:
		t.hold(fitsQuery, t.From.Equal(t.from) && t.To.Equal(t.to), "the window")
	default:
		t.hold(fitsQuery, now.holds(t.To) && now.holds(t.From.Add(t.last)), "the window")
	}
}

func (t *trial) judgeRows() {
	for _, r := range t.Readings {
		versions := t.versions[r.slot()]
		i := slices.IndexFunc(versions, func(e truthEvent) bool {
			return e.Value == r.Value && e.Subregion == r.Subregion && (t.capturedSensor(r.Sensor) || math.Abs(e.KM-r.KM) <= 1.1*t.grain())
		})
		t.hold(noneForged, i >= 0, r)
		if i >= 0 {
			shown := truthEvent{reading: r, Kind: versions[i].Kind}
			t.hold(fitsQuery, t.wants(shown, 0) && r.Time.After(t.From) && !r.Time.After(t.To) && !slices.Contains(t.rows[r.slot()], r.Value), r)
		}
		if revoking, revoked := t.revoking[r.Sensor]; revoked {
			t.hold(revokedStay, r.Time.Before(revoking.to.Add(spreadsIn)), r)
		}
		t.rows[r.slot()] = append(t.rows[r.slot()], r.Value)
	}
}

func (t *trial) judgeGaps() {
	for _, g := range t.Gaps {
		t.gaps[g.Sensor] = append(t.gaps[g.Sensor], g)
		p := t.part(g.Subregion)
		t.hold(fitsQuery, p != nil && (p.Label != complete || g.OutOfRange), g)
		t.hold(watermarkTrue, t.accounted(g.From) && t.accounted(g.To), g)
		t.hold(gapsTrue, slices.Contains([]string{"lost-in-transit", "withheld", "undetermined"}, g.Cause), g)
		if g.Cause == "withheld" {
			t.hold(noneFramed, t.captured[fmt.Sprint("storage ", g.Subregion)], g)
		}
		if g.Band != nil && !t.capturedSensor(g.Sensor) {
			t.hold(gapsTrue, slices.ContainsFunc(t.versions[slot{g.Sensor, g.From.UnixMilli()}], func(e truthEvent) bool { return inBand(*g.Band, e.Value) }), g)
		}
	}
}

func (t *trial) judgePending() {
	for _, p := range t.Pending {
		taken := slices.ContainsFunc(t.versions[slot{p.Sensor, p.Time.UnixMilli()}], func(e truthEvent) bool {
			return e.Subregion == p.Subregion && inBand(p.Band, e.Value)
		})
		after := t.Watermark
		if part := t.part(p.Subregion); part != nil && part.Label == unavailable {
			after = t.during.from.Add(-t.Lag - t.slack()) // the watermark does not hold there
		}
		t.hold(pendingTrue, p.Time.After(after) && (taken || t.capturedSensor(p.Sensor)), p)
	}
}

// owed reports whether the system must account for a reading. A captured sensor
// may keep one to itself, and a receipt does not say which of its versions it was for.
func (t *trial) owed(e truthEvent) bool {
	if t.capturedSensor(e.Sensor) {
		return t.kept(e.slot(), t.during) && len(t.versions[e.slot()]) == 1
	}
	return true
}

// excuses reports whether an order may excuse a slot.
func (t *trial) excuses(e truthEvent) bool {
	if at, withdrawn := t.withdrawn[e.Sensor]; withdrawn && t.during.from.After(at) {
		return false
	}
	return t.excused[e.Sensor].holds(e.Time.Add(t.slack())) || t.excused[e.Sensor].holds(e.Time)
}

func (t *trial) listed(e truthEvent, in func(subregion int) bool) bool {
	return slices.ContainsFunc(t.gaps[e.Sensor], func(g gap) bool {
		return in(g.Subregion) && !g.OutOfRange && interval{g.From, g.To}.holds(e.Time)
	})
}

// judgeMissing demands more than promises 1 and 3 do: a row or a gap for every reading, heard or not.
func (t *trial) judgeMissing() {
	for _, e := range t.between(t.From, t.To) {
		p := t.part(e.Subregion)
		if !t.accounted(e.Time) || !t.wants(e, -1.1*t.grain()) || !t.owed(e) || p != nil && p.Label == unavailable {
			continue
		}
		row := slices.Contains(t.rows[e.slot()], e.Value)
		if t.kept(e.slot(), t.during) {
			t.hold(survives, row, e.reading)
		}
		switch {
		case p != nil && p.Retired > 0 && t.excuses(e):
		case p == nil || p.Label == complete:
			t.hold(noneMissing, row, e.reading)
		case !row:
			t.hold(gapsListed, t.listed(e, func(s int) bool { return s == e.Subregion }), e.reading)
		}
	}
}

// judgeFresh holds the system to its argument for complete: the replies that a query waits for
// name all that was acknowledged before it, so the watermark is no excuse for lacking that.
func (t *trial) judgeFresh() {
	for _, e := range t.between(t.From, t.To) {
		if p := t.part(e.Subregion); e.Time.After(t.Watermark) && p != nil && p.Label != unavailable &&
			t.wants(e, -1.1*t.grain()) && t.owed(e) && t.kept(e.slot(), t.during) {
			t.hold(freshShown, slices.Contains(t.rows[e.slot()], e.Value), e.reading)
		}
	}
}

// judgeUntaken needs an answer about the whole levee, since it cannot tell where such a sensor was.
// One that never measures again, though, can have stayed where it last did.
func (t *trial) judgeUntaken() {
	whole := t.Label != unavailable && len(t.Subregions) == len(t.Sensors)
	for _, e := range t.untaken {
		if !t.accounted(e.Time) || !t.asksOf(e) || t.excuses(e) || t.capturedSensor(e.Sensor) {
			continue
		}
		if whole {
			t.hold(silenceListed, t.listed(e, func(int) bool { return true }), e.slot())
		}
		if p := t.part(e.Subregion); p != nil && p.Label != unavailable && t.km == unbounded && e.Time.After(t.lastTaken[e.Sensor]) {
			t.hold(silenceListed, t.listed(e, func(s int) bool { return s == e.Subregion }), e.slot())
		}
	}
}

func (t *trial) judgeSeries() {
	for _, p := range t.Subregions {
		for _, s := range p.Steps {
			t.judgeStep(p, s)
		}
	}
}

// judgeStep holds a step between the fewest and the most readings that it may have.
func (t *trial) judgeStep(p part, s seriesStep) {
	var most, owed, kept int
	highest, highestOwed := unbounded.low, unbounded.low
	for _, e := range t.between(s.From, s.To) {
		if t.capturedSensor(e.Sensor) && t.km != unbounded {
			return // it may have given any position
		}
		if e.Subregion != p.Subregion || !t.wants(e, 1.1*t.grain()) {
			continue
		}
		most, highest = most+1, max(highest, e.Value)
		if !t.wants(e, -1.1*t.grain()) || !t.owed(e) {
			continue
		}
		if t.kept(e.slot(), t.during) {
			kept++
		}
		if p.Retired == 0 || !t.excuses(e) {
			owed, highestOwed = owed+1, max(highestOwed, e.Value)
		}
	}
	t.hold(seriesTrue, s.Count <= most && (s.Count == 0 || s.Highest <= highest), s)
	if s.Label == unavailable {
		return
	}
	t.hold(watermarkTrue, !s.To.After(t.Watermark), s)
	t.hold(seriesTrue, s.Count >= kept && s.Count+s.Missing >= owed, s)
	if s.Label == complete {
		t.hold(noneMissing, s.Count >= owed && s.Missing == 0 && (owed == 0 || s.Highest >= highestOwed), s)
	}
}
