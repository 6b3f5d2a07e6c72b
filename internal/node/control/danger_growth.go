package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
)

// growth is a rank among the highest sensors that has grown markedly since operators were asked.
type growth struct {
	// leaders has the earlier ones too, so that sensors which pass through one boil in turn ask only a few times.
	leaders alarm.Leaders
	rank    int
}

// leadersOf returns the sensors that have read highest. A danger of low readings does not grow.
func leadersOf(r *danger.Rule, readings []danger.Reading) alarm.Leaders {
	if r.Below != nil {
		return nil
	}
	all := make([]alarm.Leader, len(readings))
	for i, h := range readings {
		all[i] = alarm.Leader{Sensor: int(h.Sensor), Size: max(0, int(h.Value.Min.Float()))}
	}
	return alarm.Leaders{}.With(all...)
}

// growthOver returns nil if some readings show none.
func growthOver(before alarm.Leaders, r *danger.Rule, readings []danger.Reading) *growth {
	limit, leaders := 0, before.With(leadersOf(r, readings)...)
	if r.Above != nil {
		limit = int(*r.Above)
	}
	if rank := leaders.Outgrow(before, limit); rank >= 0 {
		return &growth{leaders, rank}
	}
	return nil
}

// growthOf returns how a danger has grown since an open episode last asked about it, or nil.
func (o *dangerMonitor) growthOf(l evaluation, r *danger.Rule, open *alarm.Episode) *growth {
	return growthOver(open.LeadersAsked(likeOf(r)), r, o.recent(l, r))
}

// growthIn is growthOf for a backlog's spell, which some episodes have told of. It takes no more readings
// together than a look in time does, so that it finds nothing in those that have had one.
func (o *dangerMonitor) growthIn(l evaluation, r *danger.Rule, spell *danger.Spell, told alarm.Incident) *growth {
	if o.judgedAsItCame(l, spell) {
		return nil
	}
	asked := told.LeadersAsked(likeOf(r))
	for rest := spell.All; len(rest) > 0; {
		n := slices.IndexFunc(rest, func(h danger.Reading) bool { return h.Taken.Sub(rest[0].Taken) >= recentFor(r) })
		if n < 0 {
			n = len(rest)
		}
		if g := growthOver(asked, r, rest[:n]); g != nil {
			return g
		}
		rest = rest[n:]
	}
	return nil
}

// ask has a Raise call for attention to the growth.
func (g *growth) ask(ev *alarm.Event, r *danger.Rule, open *alarm.Episode) {
	ev.Round, ev.Reason, ev.Measure.Leaders = open.NextRound(), ev.Reason+g.text(r), g.leaders
}

// text says what the peak does not. It takes nil for no growth.
func (g *growth) text(r *danger.Rule) string {
	if g == nil || g.rank == 0 {
		return ""
	}
	return fmt.Sprintf(" It has grown: %d sensors have now read %d %s or more.", g.rank+1, g.leaders[g.rank].Size, api.Units[r.Kind])
}
