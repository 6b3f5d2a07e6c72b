package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// Streamed checks one event of a stream. At each label, what the stream's
// events add up to is held to every rule, as the answer to a query sent at
// `asked`. It keeps nothing of e.
func (c *Checker) Streamed(e *loadgen.Streamed) {
	c.figures.streamed(e)
	j := c.judge
	if e.Closed {
		delete(j.sums, e.Name)
	}
	if e.Closed || e.Error != "" {
		return
	}
	sum := j.sums[e.Name]
	if sum == nil {
		sum = &streamSum{leaves: j.history.leavesToOthers}
		j.sums[e.Name] = sum
	}
	if err := sum.apply(e.Event); err != nil {
		j.breach(eventsAddUp, e.Received.Stamp(), "stream %s: %v", e.Name, err)
		delete(j.sums, e.Name)
		return
	}
	switch event := e.Event; {
	case event.Answer != nil:
		sum.vouched = map[int]api.Time{}
		j.pushed(e, &sum.envelope, &api.Entries{Gaps: event.Answer.Gaps, Pending: event.Answer.Pending, Readings: event.Answer.Readings})
	case event.Change != nil:
		j.pushed(e, &sum.envelope, &event.Change.Entries)
		if event.Change.Late != nil {
			j.pushed(e, &sum.envelope, event.Change.Late)
		}
	default:
		x := &loadgen.Exchange{Query: e.Query, Sent: j.asked(e), Received: e.Received, Answer: &sum.envelope, Label: event.Label, Server: e.Server}
		for _, p := range j.matched(x, sum) {
			j.part(p)
		}
		j.lapses(e, sum)
	}
}

// asked checks that a label is fresh, and returns the true time by which its query had been asked.
func (j *judge) asked(e *loadgen.Streamed) roster.Time {
	h, asked, received := j.history, e.Event.Label.Asked, e.Received.Stamp()
	lately := interval{min(asked, received) - clockError, received}
	troubled := slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.overlaps(lately) && f.mayBeOf(e.Server)
	})
	stale := asked < received-millis(api.LabelPatience+4*h.options.RoundTrip)-h.skew && !h.leftToPoorSite(j.sums[e.Name].envelope.Subregions, lately)
	if !troubled && (stale || asked > received+h.skew+h.lead(e.Server, lately)) {
		j.breach(labelsAreFresh, received, "stream %s has a label for %v", e.Name, asked)
	}
	if slices.ContainsFunc(h.controls, func(f *fault) bool { return f.what == truth.SkewClock && f.overlaps(lately) }) {
		asked = lately.from
	} else {
		asked -= h.lead(e.Server, lately)
	}
	return roster.TimeOf(asked.UTC())
}

// pushed checks entries as they come, since they may be gone again by the next label.
func (j *judge) pushed(e *loadgen.Streamed, sum *api.Answer, entries *api.Entries) {
	a := &asked{query: &e.Query, answer: sum, received: e.Received.Stamp()}
	a.kind, _ = roster.ParseKind(e.Query.Kind) // the next label reports a bad one
	a.least, a.most = bounds(&e.Query)
	var last *part
	in := func(subregion int) *part {
		if last == nil || last.Subregion != subregion {
			last = &part{asked: a, Part: &api.Part{Subregion: subregion, Label: "between labels"}}
		}
		return last
	}
	show := func(r *reading) {
		if r != nil && e.Query.Class == loadgen.Watch {
			earliest(&r.streamed, a.received)
		}
	}
	for i := range entries.Readings {
		show(j.pushedRow(in(entries.Readings[i].Subregion), &entries.Readings[i]))
	}
	for _, p := range entries.Pending {
		if j.knows(p.Sensor, p.Time) {
			show(j.banded(in(p.Subregion), j.history.sensor(p.Sensor), p.Time, &p.Band))
		}
	}
	for _, g := range entries.Gaps {
		if g.Band != nil && j.knows(g.Sensor, g.From) {
			show(j.banded(in(g.Subregion), j.history.sensor(g.Sensor), g.From, g.Band))
		}
	}
}

// pushedRow returns the reading that a row stands for, or nil.
func (j *judge) pushedRow(p *part, row *api.Reading) *reading {
	if !p.wants(row.Value) || len(p.query.Subregions) > 0 && !slices.Contains(p.query.Subregions, row.Subregion) {
		j.broke(rowsBelong, p, "row %+v was not asked for", *row)
	}
	if !j.knows(row.Sensor, row.Time) {
		return nil
	}
	for r := j.history.sensor(row.Sensor).at(row.Time); r != nil; r = r.other {
		if r.value == row.Value && int(r.subregion) == row.Subregion && r.sensor.kind == p.kind {
			earliest(&r.returned, p.received)
			earliest(&r.shown, p.received)
			return r
		}
	}
	j.broke(nothingForged, p, "row %+v was never produced", *row)
	return nil
}
