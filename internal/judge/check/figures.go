package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

const (
	// patience is how long the watcher must have gone on after a reading for
	// the reading to count in time to surface. It is over the loosest target.
	patience = 50 * second
	// watchBreak is a pause in the watcher's queries that ends a spell of watching.
	watchBreak = 30 * second
	// surfaceTarget is how soon after a reading its node must fail for the
	// reading to count as taken while the node was down.
	surfaceTarget = 5 * second
	// usualLag stands in for a scenario that is not at hand.
	usualLag = 18 * time.Second
	// Waits are also ranked in windows of waitWindow, of which openWindows
	// still take late answers.
	waitWindow  = 10 * time.Second
	openWindows = 12
)

// figures measures a run: the guards, the times and the detection.
type figures struct {
	history *history
	result  Result
	// since is when the warm-up ends.
	since api.Time

	// watched is when the watcher was asking, and streaming when it held its stream.
	watched, streaming watchedTimes
	// lastStream is the name of the watcher's stream that last had an event.
	lastStream string
	// windows holds the query waits of the recent windows, by number.
	windows map[int64]*Spread
	// answering holds when a repaired storage node was next seen to answer.
	answering  map[*fault]api.Time
	takeover   takeover
	detection  detection
	challenges challenges
	// story is nil unless the run is one.
	story *chronicle
}

// watchedTimes are the times in which somebody was watching, oldest first.
type watchedTimes []interval

// note adds a moment. If the watching is known to have gone on since the last one, no pause ends the spell.
func (s *watchedTimes) note(t api.Time, wentOn bool) {
	if last := len(*s) - 1; last >= 0 && (wentOn || t <= (*s)[last].to+watchBreak) {
		(*s)[last].to = max((*s)[last].to, t)
	} else {
		*s = append(*s, interval{t, t})
	}
}

// cover reports whether the watching went on for long enough after a reading for it to count.
func (s *watchedTimes) cover(taken api.Time) bool {
	return slices.ContainsFunc(*s, func(w interval) bool { return w.from <= taken && taken+patience <= w.to })
}

func newFigures(h *history) *figures {
	m := &figures{
		history: h, result: newResult(h.options.Calm), since: h.options.Since.Stamp(),
		windows: map[int64]*Spread{}, answering: map[*fault]api.Time{}, takeover: takeover{}, detection: newDetection(h), challenges: newChallenges(h.scope),
		story: newChronicle(h),
	}
	m.result.Districts = newDistricts(h.options.Flooding)
	if h.options.Warmup > 0 {
		m.since = forever
	}
	return m
}

// exchange measures a query as a whole, and reports whether its parts are to be measured too.
func (m *figures) exchange(x *loadgen.Exchange) (measured bool) {
	if x.Query.Class == loadgen.Odd { // many are rightly refused or unavailable
		return false
	}
	if x.Query.Class == loadgen.RollCall {
		if m.story != nil {
			m.story.called(x)
		}
		return false
	}
	if m.since == forever {
		m.since = x.Due.Add(m.history.options.Warmup).Stamp()
	}
	measured, own := x.Due.Stamp() >= m.since, m.history.owns(&x.Query)
	if measured {
		m.time(x)
	}
	if x.Answer == nil {
		if own {
			note(m.result.Errors, strings.TrimPrefix(string(x.Query.Asker)+": "+x.Error, ": "))
		}
		return false
	}
	if own && measured {
		m.result.Labels[x.Answer.Label]++
		m.watermark(x)
	}
	if x.Answer.Label == api.Complete {
		earliest(&m.result.FirstComplete, x.Received.Stamp())
	}
	return measured
}

// watermark measures an answer's. One part that is not healthy may rightly hold it back to lag.
func (m *figures) watermark(x *loadgen.Exchange) {
	lag := between(x.Answer.Watermark, x.Received.Stamp())
	m.result.WatermarkLag.Add(lag)
	window := interval{x.Answer.From, x.Received.Stamp()}
	if m.excused(x) || slices.ContainsFunc(x.Query.Subregions, func(s int) bool { return !m.history.healthy(s, window) }) {
		return
	}
	if x.Query.Class == loadgen.Example {
		m.result.HealthyWatermarkLag.Add(lag)
	}
	// With masking in every tenth subregion, no example query has only healthy parts.
	if f, q := m.history.options.Flooding, &x.Query; f != nil && f.Surge && q.Asker == loadgen.Staff && q.Last > 0 && len(q.Subregions) > 0 {
		m.result.WatermarkFresh.add(lag <= freshWatermark)
		m.result.WatermarkRecent.add(lag <= recentWatermark)
	}
}

// excused reports whether a district's query asked a lost shard before its takeover was due.
func (m *figures) excused(x *loadgen.Exchange) bool {
	flight := interval{x.Sent.Stamp(), x.Received.Stamp()}
	return slices.ContainsFunc(x.Query.Subregions, func(s int) bool { return m.history.options.Flooding.excuses(s, flight) })
}

// part measures one that the judge has seen.
func (m *figures) part(p *part, measured bool) {
	if !p.own {
		return
	}
	for _, f := range m.history.subregions[p.Subregion].node {
		if p.Label != api.Unavailable && f.to <= p.flight.from && m.answering[f] == 0 {
			m.answering[f] = p.received
		}
	}
	if m.noteTakeover(p); !measured {
		return
	}
	excused := m.history.options.Flooding.excuses(p.Subregion, p.flight)
	for i := 0; i < len(p.gaps) && !excused; i++ {
		m.gap(p, &p.gaps[i])
	}
	m.result.Parts[p.Label]++
	if c := m.story; c.holds(p.received) {
		c.steps[c.stepAt(p.received)].Parts[p.Label]++
	}
	if !p.healthy || excused {
		return
	}
	m.result.HealthyUnavailable.add(p.Label == api.Unavailable)
	m.result.HealthySuspect.add(p.Label == api.Suspect)
	if p.query.Class == loadgen.Example {
		m.result.HealthyComplete.add(p.Label == api.Complete)
	}
	if p.Label != api.Complete {
		note(m.result.Reasons, string(p.Label)+": "+p.Reason)
	}
}

func (m *figures) gap(p *part, g *api.Gap) {
	if !m.history.covers(g.Sensor) || g.To <= m.history.forgotten {
		return
	}
	s := m.history.sensor(g.Sensor)
	var delivered, attacked bool
	for _, r := range s.from(g.From) {
		if r.time > g.To {
			break
		}
		// A receipt stands for delivery unless the primary that gave it hid the reading.
		delivered = delivered || before(r.acknowledged, p.flight.from) && r.hidden == 0 || before(r.returned, p.flight.from)
		attacked = attacked || r.attacked != 0
	}
	m.result.NeedlessGaps.add(delivered && g.Cause != api.Withheld && s.captured == 0)
	if g.Band != nil && p.healthy && !attacked {
		m.result.Undetermined.add(g.Cause == api.Undetermined)
	}
}

func (m *figures) observe(o *loadgen.Observation) {
	m.detection.observe(o)
	if o.At.Stamp() >= m.since {
		m.challenges.observe(o)
	}
}

// forget settles readings that the history is about to drop.
func (m *figures) forget(readings []*reading) {
	for _, r := range readings {
		m.settle(&m.result, r)
	}
}

// sum returns the figures so far.
func (m *figures) sum() *Result {
	r := newResult(m.history.options.Calm)
	r.merge(&m.result)
	for _, s := range m.history.sensors {
		for _, reading := range s.slots {
			m.settle(&r, reading)
		}
	}
	for _, waits := range m.windows {
		r.Waits.rank(waits)
	}
	for s := range m.history.scope.All {
		m.recoveries(&r, &m.history.subregions[s])
	}
	m.sumTakeover(&r)
	m.detection.sum(&r)
	r.Challenges = m.challenges.sum()
	r.conclude()
	if m.story != nil {
		r.Story = m.story.sum()
	}
	return &r
}

// time adds an exchange to the query waits.
func (m *figures) time(x *loadgen.Exchange) {
	due, wait := x.Due.Stamp(), x.Received.Sub(x.Due)
	if x.Query.Class == loadgen.Watch {
		m.watched.note(due, false)
	}
	r := &m.result
	earliest(&r.From, due)
	r.To = max(r.To, due)
	if !m.history.owns(&x.Query) || m.excused(x) {
		return
	}
	if x.Answer == nil {
		wait = Infinite
	}
	r.Askers.AddQuery(&x.Query, wait)
	if x.Query.Asker != loadgen.Staff {
		return
	}
	r.Waits.All.Add(wait)
	if c := m.story; c.holds(due) {
		c.steps[c.stepAt(due)].Wait.Add(wait)
	}
	r.Waits.Late.Add(x.Sent.Sub(x.Due))
	starved := m.asksStarvedNode(x)
	if starved {
		r.Waits.Starved.Add(wait)
	} else {
		r.Waits.Elsewhere.Add(wait)
	}
	if f, asked := m.history.options.Flooding, x.Query.Subregions; f != nil && len(asked) > 0 {
		waits := &r.Askers.Dry
		if f.reaches(asked) {
			waits = &r.Askers.Flooded
		}
		waits.All.Add(wait)
		if !starved {
			waits.NoSlowNode.Add(wait)
		}
		r.Districts.at(f, asked[len(asked)/2], due).Wait.Add(wait)
	}

	n := int64(x.Due) / int64(waitWindow)
	if m.windows[n] == nil {
		m.windows[n] = &Spread{}
		for old, waits := range m.windows {
			if old < n-openWindows {
				r.Waits.rank(waits)
				delete(m.windows, old)
			}
		}
	}
	m.windows[n].Add(wait)
}

// asksStarvedNode reports whether a slowed node holds any of the query's
// subregions. A query asks the backups as well as the primary.
func (m *figures) asksStarvedNode(x *loadgen.Exchange) bool {
	flight := interval{x.Sent.Stamp(), x.Received.Stamp()}
	return slices.ContainsFunc(m.history.starved, func(f *fault) bool {
		return f.overlaps(flight) && (len(x.Query.Subregions) == 0 ||
			slices.ContainsFunc(x.Query.Subregions, func(s int) bool { return m.history.holders(s).Contains(f.subregion) }))
	})
}

// settle adds a reading whose fate is known to the guards and to time to surface.
func (m *figures) settle(result *Result, r *reading) {
	s := int(r.subregion)
	if !r.produced || r.time < max(m.since, m.history.bygone.present) || !m.history.scope.Contains(s) || r.sensor.captured != 0 {
		return
	}
	flooding, due := m.history.options.Flooding, r.time+millis(cmp.Or(m.history.options.Lag, usualLag))
	if flooding.excuses(s, interval{r.time, r.time + surfaceTarget}) {
		m.surfacedInLostShard(result, r)
		return
	}
	if due < m.history.latest-second && m.history.healthy(s, interval{r.time, due}) {
		result.Delivered.add(before(r.acknowledged, due+1) || before(r.returned, due+1))
	}
	if r.returned != 0 && r.time+minute < m.history.latest-second && m.history.healthy(s, interval{r.time, r.time + minute}) {
		result.TwoWitnesses.add(before(r.witnessed[1], r.time+minute+1))
	}
	streaming := r.alarming() && m.streaming.cover(r.time)
	if streaming || r.alarming() && m.watched.cover(r.time) {
		took, linked := m.surfaced(&result.Surface, r, r.shown)
		if e := m.story.entry(r.sensor.id, r.time); e != nil {
			e.timed, e.surfaced, e.linked = true, took, linked
		}
	}
	if streaming {
		if took, linked := m.surfaced(&result.StreamSurface, r, r.streamed); linked && flooding != nil {
			result.Districts.at(flooding, s, r.time).Surface.Add(took)
		}
	}
}

// surfaced adds an alarming reading, which was shown at the given time or never.
func (m *figures) surfaced(surface *Surface, r *reading, shown api.Time) (took time.Duration, linked bool) {
	took, until := Infinite, r.time+surfaceTarget
	if shown != 0 {
		took, until = between(r.time, shown), min(until, shown)
	}
	if m.history.subregions[r.subregion].nodeFault(interval{r.time, until}, (*fault).down) {
		surface.NodeDown.Add(took)
		return took, false
	}
	surface.All.Add(took)
	if r.attacked != 0 {
		surface.Attacked.Add(took)
	}
	if slices.ContainsFunc(m.history.subregions[r.subregion].node, func(f *fault) bool {
		return f.down() && f.to <= r.time-10*second && r.time-5*minute <= f.to
	}) {
		surface.Repaired.Add(took)
	}
	return took, true
}

// recoveries adds the time from each repair of a node until it answered again.
// A repair does not count if the node failed again first, or the load ended.
func (m *figures) recoveries(r *Result, p *subregionHistory) {
	for _, f := range p.node {
		if !f.down() || f.to < r.From || f.to > r.To {
			continue
		}
		took, until := Infinite, forever
		if answering := m.answering[f]; answering != 0 {
			took, until = between(f.to, answering), answering
		} else if r.To < f.to+patience {
			continue
		}
		if !p.nodeFault(interval{f.to + 1, until}, (*fault).down) {
			r.Recovery.Add(took)
		}
	}
}
