package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

// clockError is how wrong a control process's clock may be while it goes on answering.
const clockError = 3 * second

// controlClock returns what the clock may have read of the process that made an answer.
func (h *history) controlClock(a *asked) interval {
	reads := interval{a.flight.from, a.flight.to + h.lead(a.server, a.flight)}
	vouches := a.vouches()
	for _, f := range h.controls {
		switch {
		case f.what == truth.CreepClock && f.overlaps(a.flight) && !vouches:
			// One whose clock creeps while it hears from no storage node has no way to know.
			return interval{-forever, forever}
		case f.what != truth.SkewClock || !f.overlaps(a.flight):
		case !vouches && h.restartedInAnswer(f.control, f.interval):
			// One that starts with a wrong clock, and reaches no storage node, has no way to know.
			return interval{-forever, forever}
		default:
			reads = interval{a.flight.from - clockError, a.flight.to + clockError}
		}
	}
	return reads
}

// lead returns how far ahead a process may be whose clock was right during an interval. While a clock runs backwards
// the process keeps its own time going, and the last step back looks like all the others until the clock has run again for a while.
// The server is nil if the record does not say which process it was.
func (h *history) lead(server *int, during interval) api.Time {
	const most, lasts = 2 * second, 4 * second
	if slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.what == truth.CreepBack && f.mayBeOf(server) && during.from-lasts <= f.to && f.to <= during.to
	}) {
		return most
	}
	return 0
}

// restartedInAnswer is restarted for a process's answers, to which every shard adds.
func (h *history) restartedInAnswer(control int, during interval) bool {
	return h.restarted(control, during) || h.options.Sharded && slices.ContainsFunc(h.controls, func(f *fault) bool { return h.restarted(f.control, during) })
}

// earliestStart returns the earliest time at which an order with a given date may take effect.
func (h *history) earliestStart(dated api.Time) api.Time {
	if slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.what == truth.SkewClock && f.overlaps(interval{dated - clockError, dated + clockError})
	}) {
		return dated - clockError
	}
	return dated - h.skew
}

func (f *fault) skews() bool {
	return f.what == truth.SkewClock || f.what == truth.CreepClock || f.what == truth.CreepBack
}

// mayBeOf reports whether a control process's fault may be that of a server, which is nil if unknown.
func (f *fault) mayBeOf(server *int) bool {
	return server == nil || f.control < 0 || f.control == *server
}

// judging reports whether a control process was bound to judge subregion s throughout an interval.
// That is as for recovered, except that no wrong clock is an excuse but its own, for a moment.
func (h *history) judging(control, s int, during interval) bool {
	lately := func(f *fault) bool { return !f.skews() && f.unrecovered().overlaps(during) }
	for n := range h.holders(s).All {
		if slices.ContainsFunc(h.subregions[n].node, lately) {
			return false
		}
	}
	return !slices.ContainsFunc(h.controls, func(f *fault) bool {
		return lately(f) || (f.control == control || h.options.Sharded) && f.overlaps(interval{during.to - dangerGrace, during.to})
	})
}

// misdated reports whether a control process's clock has been wrong together with a storage node's.
// Its records may then bear any date.
func (h *history) misdated() bool {
	return slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.skews() && slices.ContainsFunc(h.subregions, func(p subregionHistory) bool { return p.nodeFault(f.interval, (*fault).skews) })
	})
}
