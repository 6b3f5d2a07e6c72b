package alarm

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// One captured or broken sensor can put a danger's peak out of any flood's reach. So growth is
// also measured by the second highest sensor, and by the next ones.

// leaders is how many sensors are followed. Each can cost an ask, as sensors pass through one boil in turn.
const leaders = 4

// Leader is a sensor and the size of its highest reading. It is a stored format.
type Leader struct {
	_            struct{} `cbor:",toarray"`
	Sensor, Size int
}

// Leaders are the sensors that have read highest, the highest first.
type Leaders []Leader

// With returns those that lead once some more readings count too.
func (l Leaders) With(more ...Leader) Leaders {
	l = slices.Clone(l)
	for _, m := range more {
		if len(l) == leaders && m.Size <= l[leaders-1].Size {
			continue
		}
		if i := slices.IndexFunc(l, func(o Leader) bool { return o.Sensor == m.Sensor }); i >= 0 {
			l[i].Size = max(l[i].Size, m.Size)
		} else {
			l = append(l, m)
		}
		slices.SortStableFunc(l, func(a, b Leader) int { return cmp.Compare(b.Size, a.Size) })
		l = l[:min(len(l), leaders)]
	}
	return l
}

// Outgrow returns the first rank that is markedly higher than it was, and than a rule's limit, or -1.
func (l Leaders) Outgrow(before Leaders, limit int) (rank int) {
	for rank := range l {
		was := limit
		if rank < len(before) {
			was = max(was, before[rank].Size)
		}
		if len(before) > 0 && MarkedlyHigher(l[rank].Size, was) {
			return rank
		}
	}
	return -1
}

// LeadersAsked returns those of such a danger when the episode last asked about it. If
// that was recorded without any, the first that were recorded since stand in.
func (e *Episode) LeadersAsked(like *api.Peak) (asked Leaders) {
	for i := range e.Events {
		if ev := &e.Events[i]; ev.shows(0, like) && ev.Measure != nil && (asked == nil || slices.Contains(e.Asks, ev.ask())) {
			asked = ev.Measure.Leaders
		}
	}
	return asked
}

// LeadersFor returns those that a reading of some time is held against.
func (calls Calls) LeadersFor(taken roster.Time) (asked Leaders) {
	for _, ev := range calls.inForce(taken) {
		asked = asked.With(ev.Measure.Leaders...)
	}
	return asked
}

// inForce leaves out the calls on time that another had replaced by then, as a look on time does.
// A late call may tell of only one place, so it replaces none.
func (calls Calls) inForce(taken roster.Time) Calls {
	return slices.DeleteFunc(slices.Clone(calls), func(old *Event) bool {
		return old.Kind == api.Danger && slices.ContainsFunc(calls, func(ev *Event) bool {
			return ev.Kind == api.Danger && old.At <= ev.At && old.Judged() < ev.Judged() && ev.Judged() < taken
		})
	})
}

// SameUntil returns the last time whose readings are held against the same Leaders as those of a given one.
func (calls Calls) SameUntil(taken roster.Time) roster.Time {
	until := roster.Never
	for _, ev := range calls {
		if ev.Kind == api.Danger && ev.Judged() >= taken {
			until = min(until, ev.Judged())
		}
	}
	return until
}
