package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/internal/judge/loadgen"
)

// Askers has the waits of the staff, the crowd and the national center apart. An error is Infinite.
type Askers struct {
	// Dry and Flooded divide the staff's queries in a run with a flood. One flooded subregion makes a query flooded.
	Dry     StaffWaits `json:"dry"`
	Flooded StaffWaits `json:"flooded"`
	// StaffInCrowd is the staff's queries that were due while a crowd was asking.
	StaffInCrowd Spread `json:"staff_in_crowd"`
	Viewers      Spread `json:"viewers"`
	// Center is by what was asked for, with all that consoles ask as "console", and the short forms apart.
	Center map[string]*CenterWaits `json:"center"`
	// CenterUnavailable is of the healthy parts of its overviews and latest values. A quick reply is worth little without them.
	CenterUnavailable Ratio `json:"center_healthy_unavailable"`
}

// StaffWaits are those of all the queries, and of the ones that asked no slowed storage node.
type StaffWaits struct {
	All        Spread `json:"all"`
	NoSlowNode Spread `json:"no_slow_node"`
}

// CenterWaits are those of one sort of request, with the size of all their replies.
type CenterWaits struct {
	Wait  Spread `json:"wait"`
	Bytes int64  `json:"bytes"`
}

func (a *Askers) center(sort string) *CenterWaits {
	if a.Center == nil {
		a.Center = map[string]*CenterWaits{}
	}
	if a.Center[sort] == nil {
		a.Center[sort] = new(CenterWaits)
	}
	return a.Center[sort]
}

// AddCall measures one of the national center's.
func (a *Askers) AddCall(c *loadgen.Call) {
	sort, wait := string(c.Route), c.Received.Sub(c.Due)
	if c.Console {
		sort = "console"
	} else if c.Short() {
		sort += " (short)"
	}
	if c.Error != "" {
		wait = Infinite
	}
	a.center(sort).Wait.Add(wait)
	a.center(sort).Bytes += int64(c.Bytes)
}

// AddQuery measures a query of any Asker, in all the ways that need no truth.
func (a *Askers) AddQuery(q *loadgen.Query, wait time.Duration) {
	switch {
	case q.Asker == loadgen.Center:
		a.center("answer").Wait.Add(wait)
	case q.Asker == loadgen.Viewers:
		a.Viewers.Add(wait)
	case q.Crowded:
		a.StaffInCrowd.Add(wait)
	}
}

func (a *Askers) spreads() []*Spread {
	return []*Spread{&a.Dry.All, &a.Dry.NoSlowNode, &a.Flooded.All, &a.Flooded.NoSlowNode, &a.StaffInCrowd, &a.Viewers}
}

func (a *Askers) merge(o *Askers) {
	for i, spread := range o.spreads() {
		a.spreads()[i].Merge(spread)
	}
	a.CenterUnavailable.merge(o.CenterUnavailable)
	for sort, waits := range o.Center {
		a.center(sort).Wait.Merge(&waits.Wait)
		a.center(sort).Bytes += waits.Bytes
	}
}

// String gives each figure that was measured a line.
func (a *Askers) String() string {
	var b strings.Builder
	staff := func(name string, w *StaffWaits) {
		switch {
		case w.All.Count() == 0:
		case w.NoSlowNode.Count() == w.All.Count():
			b.WriteString(Line(name, "%v", &w.All))
		default:
			b.WriteString(Line(name, "%v; with no slow node p99 %s", &w.All, quantileText(&w.NoSlowNode, 0.99)))
		}
	}
	staff("  dry", &a.Dry)
	staff("  flooded", &a.Flooded)
	if a.StaffInCrowd.Count() > 0 {
		b.WriteString(Line("  in the crowd", "%v", &a.StaffInCrowd))
	}
	if a.Viewers.Count() > 0 {
		b.WriteString(Line("viewers wait", "%v", &a.Viewers))
	}
	if a.CenterUnavailable.Of > 0 {
		b.WriteString(Line("national center", "healthy parts unavailable: %v", a.CenterUnavailable))
	} else if len(a.Center) > 0 {
		b.WriteString("national center\n")
	}
	for _, sort := range slices.Sorted(maps.Keys(a.Center)) {
		if w := a.Center[sort]; w.Bytes > 0 {
			b.WriteString(Line("  "+sort, "%v, %.0f KB each", &w.Wait, float64(w.Bytes)/float64(w.Wait.Count()-w.Wait.never)/1000))
		} else {
			b.WriteString(Line("  "+sort, "%v", &w.Wait))
		}
	}
	return b.String()
}

// call measures a request of the national center, given the healthy parts of its reply that were unavailable.
func (m *figures) call(call *loadgen.Call, unavailable Ratio) {
	own, measured := m.history.owns(&loadgen.Query{}), call.Due.Stamp() >= m.since
	if own && call.Error != "" {
		note(m.result.Errors, string(call.Route)+": "+call.Error)
	}
	if own && measured {
		m.result.Askers.AddCall(call)
	}
	if measured {
		m.result.Askers.CenterUnavailable.merge(unavailable)
	}
}
