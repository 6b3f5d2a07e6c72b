package handover

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
)

// Entry is a line of the timeline. By is set if an operator did it, and Detail is then their words.
type Entry struct {
	At                     api.Time
	Tone, What, By, Detail string
}

var verbs = map[string]string{api.VerbAck: "Acknowledged", api.VerbClear: "Cleared", api.VerbRetire: "Retired", api.VerbEnroll: "Enrolled",
	api.VerbRevoke: "Revoked", api.VerbWithdraw: "Withdrew an action on", api.VerbRules: "Changed the", api.VerbNote: "Note on"}

// Timeline returns what happened in the window, oldest first.
func (s *Shift) Timeline() (entries []Entry) {
	for _, a := range s.Seen() {
		if a.Kind == api.Danger {
			entries = append(entries, s.dangerEntries(a)...)
			if a.Late {
				entries = append(entries, Entry{At: a.Raised, Tone: string(a.Level), What: a.ID + " was raised late", Detail: a.Reason})
			} else if a.During != nil {
				entries = append(entries, Entry{At: a.Raised, Tone: string(a.Level), What: a.ID + " took in danger that was found late", Detail: a.Reason})
			}
		} else {
			entries = append(entries, Entry{At: a.Opened, Tone: "trouble", What: fmt.Sprintf("%s opened in %s", a.ID, s.everPlace(a)), Detail: a.Reason})
		}
		if a.Closed != nil {
			entries = append(entries, Entry{At: *a.Closed, Tone: "calm", What: a.ID + " closed"})
		}
	}
	for _, b := range s.unwatched() {
		entries = append(entries, Entry{At: b.From, Tone: "trouble", What: s.Tell(b)})
	}
	var last *api.Action
	for i, a := range s.Actions.Actions {
		// A patrol's worth of sensors is one line.
		if last != nil && a.What != api.VerbNote && a.What == last.What && a.Pending == last.Pending && a.By == last.By && a.Comment == last.Comment && a.At-last.At < 5000 {
			entries[len(entries)-1].What += ", " + a.Subject
		} else {
			what := cmp.Or(verbs[a.What], a.What)
			if a.Pending {
				what += " (pending)"
			}
			entries = append(entries, Entry{At: a.At, Tone: "operator", What: what + " " + a.Subject, By: a.By, Detail: a.Comment})
		}
		last = &s.Actions.Actions[i]
	}
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return !s.Window.Contains(e.At) })
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.At, b.At) })
	return entries
}

// everPlace is where an alarm has been, recovered or not.
func (s *Shift) everPlace(a *api.Alarm) string {
	ever := *a
	ever.Subregions, ever.Stretches = a.Affected, s.stretchesOf(a.Affected)
	return ever.Place()
}

// settleTime is how long a danger must keep to the same subregions for those to get a line.
const settleTime = 60_000

// dangerEntries has each change of level, but not every subregion that a front passes.
func (s *Shift) dangerEntries(a *api.Alarm) (entries []Entry) {
	var told api.Stage
	for i, stage := range a.History {
		later := slices.IndexFunc(a.History[i:], func(o api.Stage) bool { return o.Subregions != stage.Subregions })
		settled := later < 0 || a.History[i+later].At-stage.At >= settleTime
		what := "is now in"
		switch {
		case stage.Level == "":
			continue
		case i == 0 && a.Late:
			what = fmt.Sprintf("found danger at the %s level in", stage.Level)
		case i == 0:
			what = fmt.Sprintf("opened at the %s level in", stage.Level)
		case stage.Level != told.Level:
			what = fmt.Sprintf("went to the %s level in", stage.Level)
		case stage.Subregions == told.Subregions || !settled:
			continue
		}
		subregions, _ := api.ParseSubregions(stage.Subregions) // the alarm wrote them
		entries = append(entries, Entry{At: stage.At, Tone: string(stage.Level), What: fmt.Sprintf("%s %s %s", a.ID, what, s.Place(subregions))})
		told = stage
	}
	if p := s.peakOf(a); p != nil {
		entries = append(entries, Entry{At: p.Time, Tone: "peak", What: fmt.Sprintf("Peak of %s: %v", a.ID, p),
			Detail: fmt.Sprintf("Sensor %d, %s.", p.Sensor, s.PlaceOf(p.Subregion))})
	}
	return entries
}

// Doubt is the steps of some subregions that got one label other than complete.
type Doubt struct {
	Label          api.Label
	Subregions     api.Subregions
	From, To       api.Time
	Steps, Missing int
	Reason         string
}

// doubtsListed keeps a stormy night's table to a page. The chart has them all.
const doubtsListed = 20

// Doubts is the gravest of them, and how many More there are.
type Doubts struct {
	Listed []Doubt
	More   int
}

// Doubts joins neighbouring subregions whose label began and ended in the same steps.
func (s *Shift) Doubts() Doubts {
	var all []Doubt
	for _, label := range []api.Label{api.Unavailable, api.Suspect, api.GapsExplained} {
		first := len(all)
		for _, trend := range s.Series.Subregions {
			d, last := s.doubtOf(&trend, label), len(all)-1
			switch {
			case d.Steps == 0:
			case last >= first && all[last].From == d.From && all[last].To == d.To && all[last].Steps == d.Steps && slices.Max(all[last].Subregions) == trend.Subregion-1:
				all[last].Subregions, all[last].Missing = append(all[last].Subregions, trend.Subregion), all[last].Missing+d.Missing
			default:
				all = append(all, d)
			}
		}
		slices.SortStableFunc(all[first:], func(a, b Doubt) int { return cmp.Compare(b.Missing, a.Missing) })
	}
	listed := min(len(all), doubtsListed)
	return Doubts{all[:listed], len(all) - listed}
}

func (s *Shift) doubtOf(trend *api.Trend, label api.Label) Doubt {
	d, worst := Doubt{Label: label, Subregions: []int{trend.Subregion}}, -1
	for _, step := range s.stepsOf(trend) {
		if step.Label != label {
			continue
		}
		d.From, d.To, d.Steps, d.Missing = cmp.Or(d.From, step.From+1), step.To, d.Steps+1, d.Missing+step.Missing
		if step.Missing > worst {
			d.Reason, worst = step.Reason, step.Missing
		}
	}
	return d
}
