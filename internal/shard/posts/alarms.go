package posts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/shard/view"
)

const (
	// mostNamed is how many instruments of a subregion have a cause of their own in one alarm. The
	// rest share one, since a broker that fails silences thousands at once, and an alarm's cost grows with its causes.
	mostNamed = 12
	// restCause is that one. No instrument can have it for a name.
	restCause = "(others)"
	// mostSteps bounds how often the rest ask again as they grow in number.
	mostSteps = 100
	// standsAtLeast keeps open the alarm about a reading that was over when it came, for long enough that people are told.
	standsAtLeast = time.Minute
)

// trouble is one instrument's.
type trouble struct {
	name, reason string
	km           float64
	// renewed says that a reading which shows it has just come.
	renewed bool
	// step and cells say how far a limit is passed. A silence has neither.
	step  int
	cells cell.Steps
}

// raised is the causes that this process has raised of one kind of alarm, and not ended.
type raised map[string]bool

// report raises the troubles that stand in a subregion. With mayEnd, it also ends all the others of their kind.
func (d *Desk) report(sub *view.Subregion, kind api.AlarmKind, troubles []trouble, said raised, mayEnd bool) {
	standing := map[string]*alarm.Episode{}
	for _, e := range sub.Alarms.Open() {
		for _, f := range e.Standing {
			if e.Kind == kind {
				standing[f.Cause] = e
			}
		}
	}
	findings := findingsOf(kind, troubles, func(cause string) bool { return standing[cause] != nil || said[cause] })
	// A clear covers only the readings so far, since a river can stay over its limit for days.
	for _, t := range troubles {
		if !t.renewed {
			continue
		}
		if cause := causeOf(t, findings); standing[cause] == nil {
			sub.Alarms.ForgetCause(kind, cause)
		}
	}
	for _, f := range findings {
		said[f.Cause] = true
		if open := standing[f.Cause]; open != nil && mayEnd {
			d.ease(sub, open, f)
		}
		d.office.Raise(sub, f)
	}
	if !mayEnd {
		return
	}
	for cause := range standing {
		said[cause] = true
	}
	for _, cause := range slices.Sorted(maps.Keys(said)) {
		if slices.ContainsFunc(findings, func(f alarm.Finding) bool { return f.Cause == cause }) {
			continue
		}
		if e := standing[cause]; e != nil && kind == api.InstrumentLimit && d.clock.Date().Sub(e.LastRaise(cause).At).Abs() < standsAtLeast {
			continue
		}
		if d.office.End(sub, kind, cause); sub.Alarms.Unended(kind, cause) == 0 {
			delete(said, cause)
		}
	}
}

// causeOf returns the one that a trouble has been given.
func causeOf(t trouble, findings []alarm.Finding) string {
	if slices.ContainsFunc(findings, func(f alarm.Finding) bool { return f.Cause == t.name }) {
		return t.name
	}
	return restCause
}

// findingsOf gives the troubles their causes. One that has its own keeps that.
func findingsOf(kind api.AlarmKind, troubles []trouble, hasCause func(string) bool) (findings []alarm.Finding) {
	room := mostNamed
	for _, t := range troubles {
		if hasCause(t.name) {
			room--
		}
	}
	var rest []trouble
	for _, t := range troubles {
		if !hasCause(t.name) {
			if room <= 0 {
				rest = append(rest, t)
				continue
			}
			room--
		}
		findings = append(findings, alarm.Finding{Kind: kind, Cause: t.name, Reason: t.reason, KM: api.KMRange{From: t.km, To: t.km},
			Cells: t.cells, Extent: alarm.Extent{Level: t.step}})
	}
	if len(rest) == 0 {
		return findings
	}
	var names []string
	for _, t := range rest[:min(len(rest), 3)] {
		names = append(names, t.name)
	}
	byKM := func(a, b trouble) int { return cmp.Compare(a.km, b.km) }
	what := map[api.AlarmKind]string{api.InstrumentLimit: "have passed their limits", api.InstrumentSilent: "are silent"}[kind]
	return append(findings, alarm.Finding{Kind: kind, Cause: restCause,
		Reason: fmt.Sprintf("%d instruments here %s, among them %s. `levee instruments` lists them all.", len(troubles), what, strings.Join(names, ", ")),
		KM:     api.KMRange{From: slices.MinFunc(rest, byKM).km, To: slices.MaxFunc(rest, byKM).km},
		Cells:  sharedCells(rest),
		Extent: alarm.Extent{Level: min(len(rest), mostSteps), Size: len(troubles)}})
}
