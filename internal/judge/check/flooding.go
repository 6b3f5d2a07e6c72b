package check

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// These are how long a lost shard is excused from guards and figures, on a LAN and across a backhaul.
const (
	takeoverOnLAN    = time.Minute
	takeoverOverLink = 3 * time.Minute
)

// Flooding is what the figures need to know of a scenario with a flood.
type Flooding struct {
	// Began is the moment from which the scenario's times count.
	Began     api.Time
	Districts []roster.Span
	// Names has each district's, if the plan has named them.
	Names map[roster.Span]string
	// Flooded is the subregions that the water reaches at any time, ascending.
	Flooded []int
	// Surge says that the scenario has one, whose guards then apply.
	Surge bool

	// lost is the subregions of a shard that loses its replicas, and lostFor the time until its takeover is due.
	lost    *roster.Span
	lostFor interval
}

// floodingOf returns nil if there is no flood, or if the scenario is a story, which has a timeline of its own.
func floodingOf(sc *scenario.Scenario, plan *roster.Plan) *Flooding {
	f := &Flooding{Began: sc.Present(plan).Stamp(), Districts: scenario.Districts(plan), Flooded: sc.Flooded(plan), Surge: sc.Surge.Happens()}
	if len(f.Flooded) == 0 || sc.Lasts > 0 {
		return nil
	}
	f.Names = map[roster.Span]string{}
	for _, d := range plan.Districts {
		f.Names[roster.Span{First: d.Subregions[0], Last: slices.Max(d.Subregions)}] = d.Name
	}
	if lost := sc.SurgeEvents(plan).LostShard; lost != nil {
		takeover := takeoverOnLAN
		if sc.Deployment.Backhaul.Longest(plan.Subregions()) > 0 {
			takeover = takeoverOverLink
		}
		f.lost, f.lostFor = &lost.Span, interval{f.Began + millis(lost.At), f.Began + millis(lost.At+takeover)}
	}
	return f
}

// reaches reports whether the water reaches any of the subregions. None means all of them.
func (f *Flooding) reaches(subregions []int) bool {
	return len(subregions) == 0 || slices.ContainsFunc(subregions, func(s int) bool {
		_, flooded := slices.BinarySearch(f.Flooded, s)
		return flooded
	})
}

// excuses reports whether a subregion's shard was lost, and its takeover not yet due, at any time in an interval. It excuses no promise.
func (f *Flooding) excuses(subregion int, during interval) bool {
	return f != nil && f.lost != nil && f.lost.Contains(subregion) && f.lostFor.overlaps(during)
}
