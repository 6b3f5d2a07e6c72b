package alarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Alarm returns the incident as operators see it, but for its history.
func (in Incident) Alarm() api.Alarm {
	ids := in.IDs()
	a := api.Alarm{ID: ids[0], Kind: in.kind(), Opened: in[0].Opened.Stamp(), Subregions: []int{}, Processes: []string{},
		Affected: []int{}, Suspects: []string{}, Proven: []string{}}
	if len(ids) > 1 {
		a.Includes = ids[1:]
	}
	if closed := in.Closed(); closed != roster.Never {
		a.Closed = new(closed.Stamp())
	}
	for i := range in {
		e := &in[i]
		a.Suspects, a.Proven = union(a.Suspects, message.Texts(e.Suspects)), union(a.Proven, message.Texts(e.Proven))
		a.Weights = e.addWeights(a.Weights)
		a.Version, a.Raised = a.Version+len(e.Events), max(a.Raised, e.AskedAt().Stamp())
	}
	in.describePlace(&a)
	a.Acknowledgements, a.Acknowledged = in.acknowledgements()
	a.Asks = in.asks()
	if a.Kind == api.Danger {
		in.describeDanger(&a)
	} else {
		in.describeTrouble(&a)
	}
	a.Detail = strings.TrimSpace(a.Detail)
	return a
}

func (in Incident) describePlace(a *api.Alarm) {
	var km api.KMRange
	var placed []*Episode
	for i := range in {
		e := &in[i]
		subregions, processes := e.places(a.Closed != nil)
		affected, _ := e.places(true)
		a.Subregions, a.Processes, a.Affected = append(a.Subregions, subregions...), append(a.Processes, processes...), append(a.Affected, affected...)
		if km = km.Join(e.length(a.Closed != nil)); len(subregions) > 0 {
			a.Stretches, placed = union(a.Stretches, e.Events[0].Stretches), append(placed, e)
		}
	}
	for _, name := range a.Stretches {
		if slices.ContainsFunc(placed, func(e *Episode) bool { return !slices.Contains(e.Events[0].Stretches, name) }) {
			a.PartlyIn = append(a.PartlyIn, name)
		}
	}
	a.Subregions, a.Processes, a.Affected = sortedSet(a.Subregions), sortedSet(a.Processes), sortedSet(a.Affected)
	if km != (api.KMRange{}) {
		a.KM = &km
	}
	if len(a.Affected) > 0 {
		a.District = in[0].Home.District
	}
	a.Cells = in.cellRuns(a.Closed != nil)
	for _, run := range a.Cells {
		if run.Level != "" || a.Kind != api.Danger {
			a.Step = max(a.Step, run.Step)
		}
	}
}

// kind goes, as the places do, by the episodes that are open, or by all once none is. They differ only
// in an alarm of an earlier release, where a storage node's trouble outweighs a control process's.
func (in Incident) kind() (kind api.AlarmKind) {
	ever := in.Closed() != roster.Never
	for i := range in {
		switch e := &in[i]; {
		case !ever && !e.Open():
		case e.Kind == Isolation || e.Kind == api.NodeDown:
			return api.NodeDown
		default:
			kind = shownAs(e.Kind)
		}
	}
	return kind
}

// describeTrouble is for any kind but a danger. The gravest trouble that stands speaks for it, and the detail has the newest.
func (in Incident) describeTrouble(a *api.Alarm) {
	standing := slices.DeleteFunc(slices.Clone(in), func(e Episode) bool { return !e.Open() })
	if len(standing) == 0 {
		standing = in
	}
	a.Reason = slices.MaxFunc(standing, func(a, b Episode) int {
		return cmp.Or(cmp.Compare(len(a.Proven), len(b.Proven)), byGravity(a.gravest(), b.gravest()))
	}).Reason
	if newest := standing.askedLast(); newest.Reason != a.Reason {
		a.Detail = newest.Reason
	}
	if a.Kind == api.Silence && len(in.askedLast().Asks) > 1 {
		a.Detail += " " + in.askedLast().why()
	}
	in.describeOutage(a)
}

// gravest returns the gravest finding that stands, or the worst of an episode that has closed.
func (e *Episode) gravest() Finding {
	if len(e.Standing) == 0 {
		return e.worst()
	}
	return slices.MaxFunc(e.Standing, byGravity)
}

func (in Incident) askedLast() *Episode {
	last := &in[0]
	for i := range in {
		if in[i].AskedAt() > last.AskedAt() {
			last = &in[i]
		}
	}
	return last
}

// describeOutage says what is still heard from subregions whose nodes are out.
func (in Incident) describeOutage(a *api.Alarm) {
	var carried api.Subregions
	down, neighboursDown := map[int]bool{}, false
	for i := range in {
		e := &in[i]
		if slices.ContainsFunc(e.Standing, func(f Finding) bool { return f.Carried }) {
			carried = append(carried, e.Subregion)
		}
		if e.Kind == api.NodeDown && slices.ContainsFunc(e.Standing, func(f Finding) bool { return f.Level == LevelDown }) {
			down[e.Subregion], neighboursDown = true, neighboursDown || down[e.Subregion-1] || down[e.Subregion+1]
		}
	}
	if len(carried) > 0 {
		a.Detail += fmt.Sprintf(" Alarming readings from subregions %v are still heard, carried along the levee by radio. Other readings are not.", sortedSet(carried))
	} else if neighboursDown {
		a.Detail += " Where neighbours are down together, it is not known whether their sensors still report."
	}
}

// acknowledgements returns them all, and the latest if no cell asks.
func (in Incident) acknowledgements() (all []api.Action, latest *api.Action) {
	all = []api.Action{}
	whole, places := true, map[api.Action]int{}
	for i := range in {
		// Most episodes have the same ones in the same order, and need none looked up.
		next := 0
		for _, a := range in[i].sum.actions {
			if next == len(all) || all[next] != *a {
				var known bool
				if next, known = places[*a]; !known {
					next, places[*a], all = len(all), len(all), append(all, *a)
				}
			}
			next++
		}
		whole = whole && in[i].Answered()
	}
	slices.SortStableFunc(all, func(a, b api.Action) int { return cmp.Compare(a.At, b.At) })
	all = api.WithoutRepeats(all)
	if whole {
		latest = new(all[len(all)-1])
	}
	return all, latest
}

// metres rounds some km.
func metres(km float64) float64 { return math.Round(1000*km) / 1000 }
