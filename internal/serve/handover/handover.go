package handover

import (
	_ "embed" // the page
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Shift is all that a report is made of.
type Shift struct {
	Plan       *roster.Plan
	Window     api.Window
	Written    api.Time
	Subregions api.Subregions
	// Series is of pressure. Highest are the answers to its PeakQueries.
	Series  *api.Series
	Highest []api.Reading
	// Alarms may include those that opened after the window.
	Alarms  *api.Alarms
	Actions *api.Actions
	Rules   *api.Rules
	Watches []Watch
	// Kept describes the actions' answers, by id.
	Kept map[string]api.Kept
}

//go:embed report.html
var pageText string

var page = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("report").Funcs(template.FuncMap{
		"dated": func(t api.Time) string { return t.UTC().Format("Mon 2 Jan 2006, 15:04:05") },
		"add":   func(a, b float64) float64 { return a + b },
		"km": func(km *float64) string {
			if km == nil {
				return "unknown"
			}
			return fmt.Sprintf("%.3f", *km)
		},
	}).Parse(pageText))
})

// Write writes the page.
func (s *Shift) Write(w io.Writer) error { return page().Execute(w, s) }

// Clock gives a time as briefly as the report's times allow.
func (s *Shift) Clock(t api.Time) string {
	const day = "2006-01-02"
	if s.Window.From.UTC().Format(day) == t.UTC().Format(day) && s.Window.To.UTC().Format(day) == t.UTC().Format(day) {
		return t.UTC().Format(time.TimeOnly)
	}
	return t.UTC().Format("2 Jan " + time.TimeOnly)
}

// Place names some subregions and their stretches.
func (s *Shift) Place(subregions api.Subregions) string {
	return subregions.Named(s.stretchesOf(subregions))
}

// stretchesOf names the stretches that hold any of the subregions. One that holds only some says which, as in "12-13 in Pump house".
func (s *Shift) stretchesOf(subregions api.Subregions) (names []string) {
	for _, stretch := range s.Plan.InForce().Stretches {
		held := slices.DeleteFunc(slices.Clone(subregions), func(n int) bool { return !slices.Contains(stretch.Subregions, n) })
		switch len(held) {
		case 0:
		case len(subregions):
			names = append(names, stretch.Name)
		default:
			names = append(names, held.String()+" in "+stretch.Name)
		}
	}
	return names
}

// PlaceOf is Place for one.
func (s *Shift) PlaceOf(subregion int) string { return s.Place([]int{subregion}) }

// Scope says how much of the levee the report covers.
func (s *Shift) Scope() string {
	if len(s.Subregions) == s.Plan.Subregions() {
		return fmt.Sprintf("the whole levee, %d subregions over %v km", len(s.Subregions), float64(len(s.Subregions))*s.Plan.Length/1000)
	}
	return s.Place(s.Subregions)
}

// Unreachable returns the subregions whose alarms or actions may be missing.
func (s *Shift) Unreachable() api.Subregions {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Alarms.Unreachable, s.Actions.Unreachable))))
}

func (s *Shift) alarms(wanted func(*api.Alarm) bool) (found []*api.Alarm) {
	for i := range s.Alarms.Alarms {
		if a := &s.Alarms.Alarms[i]; wanted(a) {
			found = append(found, a)
		}
	}
	return found
}

// Seen returns the alarms that were open at some time in the window.
func (s *Shift) Seen() []*api.Alarm { return s.alarms(s.Window.Sees) }

// Dangers returns those of them that are about the water.
func (s *Shift) Dangers() []*api.Alarm {
	return s.alarms(func(a *api.Alarm) bool { return a.Kind == api.Danger && s.Window.Sees(a) })
}

// Open returns the alarms that stand as the report is written, the gravest first.
func (s *Shift) Open() []*api.Alarm {
	return slices.SortedStableFunc(slices.Values(s.alarms(func(a *api.Alarm) bool { return a.Closed == nil })), s.gravestFirst)
}

// Notes returns those of the window, the newest first.
func (s *Shift) Notes() []api.Action {
	notes := slices.DeleteFunc(slices.Clone(s.Actions.Actions), func(a api.Action) bool { return a.What != api.VerbNote })
	slices.Reverse(notes)
	return notes
}

// stages returns those of an alarm that held at some time in the window.
func (s *Shift) stages(a *api.Alarm) (held []api.Stage) {
	for i, stage := range a.History {
		if stage.At <= s.Window.To && (i+1 == len(a.History) || a.History[i+1].At > s.Window.From) {
			held = append(held, stage)
		}
	}
	return held
}

// Verdict is the report's first sentence. Tone is a class of the page.
type Verdict struct{ Tone, Text string }

// Verdict never calls a levee calm that was out of sight.
func (s *Shift) Verdict() Verdict {
	reached := map[api.Level][]int{}
	for _, a := range s.Dangers() {
		for _, stage := range s.stages(a) {
			subregions, _ := api.ParseSubregions(stage.Subregions) // a closed stage has none
			reached[stage.Level] = append(reached[stage.Level], subregions...)
		}
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(reached[api.LevelWarning], reached[api.LevelAction]))))
	late := ""
	if i := slices.IndexFunc(s.Dangers(), func(a *api.Alarm) bool { return a.Late }); i >= 0 {
		a := s.Dangers()[i]
		late = fmt.Sprintf(" Alarm %s came late, for danger from %s to %s.", a.ID, s.Clock(a.During.From), s.Clock(a.During.To))
	}
	switch trust := s.Trust(); {
	case len(reached[api.LevelAction]) > 0:
		return Verdict{"action", "Danger in " + s.Place(all) + ". It reached the action level." + late}
	case len(all) > 0:
		return Verdict{"warning", "Danger in " + s.Place(all) + ". It stayed at the warning level." + late}
	case late != "":
		return Verdict{"warning", "There was danger before this window." + late}
	case trust.All == 0:
		return Verdict{"unknown", "Nothing was measured here in this window, which ends before these subregions were added."}
	case trust.Steps[api.Unavailable]+trust.Steps[api.Suspect] > 0 || len(s.Unreachable()) > 0 || slices.ContainsFunc(s.Series.Subregions, s.wentUnheard):
		return Verdict{"unknown", "No danger alarm, but part of the levee was out of sight or suspect for some of the time."}
	case len(s.unmeasured()) > 0:
		return Verdict{"unknown", "No danger alarm, but nothing was measured in " + s.Place(s.unmeasured()) + ", which had yet to be added."}
	case len(s.unwatched()) > 0:
		return Verdict{"unknown", "No danger alarm, but for some of the time nobody is known to have been watching."}
	case trust.Retired > 0:
		return Verdict{"calm", fmt.Sprintf("No danger alarm. Of the pressure readings, %d are missing, and none was expected of retired sensors.", trust.Missing)}
	case trust.Missing > 0:
		return Verdict{"calm", fmt.Sprintf("No danger alarm. Of the pressure readings, %d are missing.", trust.Missing)}
	}
	return Verdict{"calm", "No danger alarm, and every pressure reading is accounted for."}
}

// unmeasured returns the subregions that began after the window.
func (s *Shift) unmeasured() (subregions api.Subregions) {
	for i := range s.Series.Subregions {
		if trend := &s.Series.Subregions[i]; len(s.stepsOf(trend)) == 0 {
			subregions = append(subregions, trend.Subregion)
		}
	}
	return subregions
}

// wentUnheard reports whether most readings are missing, or retirements have left none, in a step or in all together.
// A step that is shorter than the period has too few slots to tell by itself.
func (s *Shift) wentUnheard(trend api.Trend) bool {
	unheard := func(heard, missing int) bool { return missing > heard || heard == 0 && trend.Retired > 0 }
	var heard, missing int
	for _, step := range s.stepsOf(&trend) {
		from := max(step.From, s.Plan.StartOf(trend.Subregion).Stamp())
		if step.To.UTC().Sub(from.UTC()) >= s.Plan.Period && unheard(step.Count+step.OverByBand, step.Missing) {
			return true
		}
		heard, missing = heard+step.Count+step.OverByBand, missing+step.Missing
	}
	return unheard(heard, missing)
}

// Trust sums up the series. A silent slot counts in every subregion where its sensor can have been.
type Trust struct {
	Steps                   map[api.Label]int
	All                     int
	Readings, Over, Missing int
	Retired                 int
}

// stepsOf leaves out the steps from before a subregion was added.
func (s *Shift) stepsOf(trend *api.Trend) []api.Step {
	steps, start := trend.Steps, s.Plan.StartOf(trend.Subregion)
	for start > s.Plan.Start && len(steps) > 0 && steps[0].To < start.Stamp() {
		steps = steps[1:]
	}
	return steps
}

// Addition is some subregions that began together.
type Addition struct {
	Subregions api.Subregions
	At         api.Time
}

// Added returns those that began after the window did.
func (s *Shift) Added() (added []Addition) {
	for _, n := range s.Subregions {
		switch start := s.Plan.StartOf(n); {
		case start == s.Plan.Start || start.Stamp() <= s.Window.From:
		case len(added) > 0 && added[len(added)-1].At == start.Stamp():
			added[len(added)-1].Subregions = append(added[len(added)-1].Subregions, n)
		default:
			added = append(added, Addition{[]int{n}, start.Stamp()})
		}
	}
	return added
}

// Trust counts the steps of all subregions.
func (s *Shift) Trust() Trust {
	t := Trust{Steps: map[api.Label]int{}}
	for _, trend := range s.Series.Subregions {
		t.Retired += trend.Retired
		for _, step := range s.stepsOf(&trend) {
			t.Steps[step.Label]++
			t.All, t.Readings, t.Over, t.Missing = t.All+1, t.Readings+step.Count+step.OverByBand, t.Over+step.Over+step.OverByBand, t.Missing+step.Missing
		}
	}
	return t
}

// Complete is the share of complete steps. It is rounded down, so that 100% means all.
func (t Trust) Complete() string {
	return strings.TrimSuffix(fmt.Sprintf("%.1f", float64(1000*t.Steps[api.Complete]/max(1, t.All))/10), ".0") + "%"
}

// Step returns the length of the series' steps.
func (s *Shift) Step() api.Duration { return api.Duration(s.Series.StepSeconds * float64(time.Second)) }
