package watch

import (
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
)

// unansweredRest is how long a silence alarm that nobody has answered waits before it asks for another cluster in a place that it has shown.
// Sensors may drown a few at a time for as long as the water rises.
const unansweredRest = 5 * time.Minute

// newlyLost returns the lost sensors that no ask of a subregion's alarm has shown, if they would open an alarm by themselves.
// An ask shows a sensor only if it has both counted it and given its place. Behind a failing path the living
// come and go all the time, so there an open alarm counts only those that stay unheard for longer than relays take to recover.
func (w *Watcher) newlyLost(sub *watched.Subregion, path *passages) []api.Sensor {
	date, last := w.clock.Date(), sub.Alarms.Latest(api.Silence)
	if last == nil {
		return nil
	}
	// A finding counts those that have missed one slot. Sensors report in turn, so the last of one drowning may be counted a period after the ask.
	counted := w.twoSlotsAgo(min(last.ShownAt(), last.AskedAt().Add(w.plan.Period), date))
	// While the alarm rests, those that fall silent beside the ones that it has counted are no news.
	var resting []api.Sensor
	if last.Open() && !last.Answered() && date.Sub(last.AskedAt()).Abs() < unansweredRest {
		resting = slices.DeleteFunc(slices.Clone(w.states.of(sub).silence.lost), func(o api.Sensor) bool { return o.LastHeard == nil || *o.LastHeard > counted.Stamp() })
		counted = roster.Never
	}
	until := roster.Never
	if last.Open() && !path.ownClear {
		until = w.plan.WatermarkAt(date).Add(-relayRecovery)
	}
	asks := w.silenceAsksAround(sub.Index)
	unshown := func(s *silence) []api.Sensor {
		return slices.DeleteFunc(slices.Clone(s.lost), func(o api.Sensor) bool {
			if o.LastHeard == nil {
				return true
			}
			heard := roster.TimeOf(o.LastHeard.UTC())
			rests := slices.ContainsFunc(resting, func(earlier api.Sensor) bool { return math.Abs(earlier.X-o.X) <= w.plan.Range })
			return heard > until || heard <= counted && slices.ContainsFunc(asks, func(ask *alarm.Event) bool { return (rests || ask.At > heard) && w.liesBy(ask.KM, o) })
		})
	}
	lost := unshown(&w.states.of(sub).silence)
	if len(lost) == 0 || !alarm.Clustered(w.density(), date, sub.Index, lost, w.beside(sub.Index, func(s int) []api.Sensor { return unshown(w.silenceBeside(sub, s, path)) })) {
		return nil
	}
	return lost
}

// silenceAsksAround returns those of the latest episode in a subregion, and in each neighbour of the same shard.
func (w *Watcher) silenceAsksAround(s int) (asks []*alarm.Event) {
	for near := max(s-1, w.layout.Owned.First); near <= min(s+1, w.layout.Owned.Last); near++ {
		if last := w.layout.Subregion(near).Alarms.Latest(api.Silence); last != nil {
			asks = append(asks, last.AskingEvents()...)
		}
	}
	return asks
}

// liesBy reports whether a sensor was last heard in a length of the levee, or within a patch's width of it.
func (w *Watcher) liesBy(km api.KMRange, sensor api.Sensor) bool {
	return 1000*km.From-w.plan.Range <= sensor.X && sensor.X <= 1000*km.To+w.plan.Range
}

// placeOf returns where a subregion's lost sensors were last heard. It takes in those that have missed only
// one slot, if they are a cluster elsewhere. One drowning would otherwise ask again as its sensors' turns came.
func (w *Watcher) placeOf(sub *watched.Subregion, missedOne []api.Sensor) api.KMRange {
	km := alarm.LastHeardAt(w.states.of(sub).silence.lost)
	elsewhere := slices.DeleteFunc(slices.Clone(missedOne), func(s api.Sensor) bool { return w.liesBy(km, s) })
	if len(elsewhere) > 0 && alarm.Clustered(w.density(), w.clock.Date(), sub.Index, elsewhere, nil) {
		return km.Join(alarm.LastHeardAt(elsewhere))
	}
	return km
}
