package alarm

import (
	"cmp"
	"slices"

	"example.com/levee/api"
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

// LeadersAsked returns those of all the episodes' asks about such a danger.
func (in Incident) LeadersAsked(like *api.Peak) (asked Leaders) {
	for _, ev := range in.Calls(like) {
		asked = asked.With(ev.Measure.Leaders...)
	}
	return asked
}
