package check

import (
	"time"

	"example.com/levee/api"
)

// A lost shard is left out of the other figures until its takeover is due, and has these in their place.

const (
	// takeoverWindow is the least that a part must span to show a takeover: ten minutes, less what a watermark may lag.
	takeoverWindow = 9 * minute
	// dying is how long after its time a kill may land. A query sent sooner may have been answered by a replica.
	dying = 2 * second
)

// takeover has, for each subregion of the lost shard that has been asked since, when a client first had it vouched for, or 0.
type takeover map[int]api.Time

func (m *figures) noteTakeover(p *part) {
	f := m.history.options.Flooding
	if f == nil || f.lost == nil || !f.lost.Contains(p.Subregion) || p.flight.from < f.lostFor.from+dying {
		return
	}
	if !p.healthy && p.Label == api.Unavailable || p.answer.To-p.answer.From < takeoverWindow {
		return
	}
	switch first := m.takeover[p.Subregion]; {
	case p.Label != api.Unavailable && (first == 0 || p.received < first):
		m.takeover[p.Subregion] = p.received
	case first == 0 && p.received > f.lostFor.to:
		m.takeover[p.Subregion] = 0
	}
}

// sumTakeover adds the time from the loss to each of those.
func (m *figures) sumTakeover(r *Result) {
	for _, at := range m.takeover {
		r.Takeover.Add(orNever(m.history.options.Flooding.lostFor.from, at))
	}
}

// surfacedInLostShard adds a reading, if the watcher's stream was to have it and went on until well after the takeover was due.
func (m *figures) surfacedInLostShard(result *Result, r *reading) {
	due := m.history.options.Flooding.lostFor.to
	down := m.history.subregions[r.subregion].nodeFault(interval{r.time, due}, (*fault).down)
	if r.alarming() && !down && m.streaming.cover(r.time) && m.streaming.cover(due) {
		result.StreamSurface.LostShard.Add(orNever(r.time, r.streamed))
	}
}

func orNever(from, to api.Time) time.Duration {
	if to == 0 {
		return Infinite
	}
	return between(from, to)
}
