package watch

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

// rig is a watcher whose subregions are all available.
type rig struct {
	*parttest.Process
	Host
	t       testing.TB
	watcher *Watcher
	// facts and condition are those of every subregion.
	facts     availability.Facts
	condition availability.Reason
}

func newRig(t testing.TB, adjust ...func(*roster.Config)) *rig {
	r := &rig{Process: parttest.New(t, adjust...), t: t, condition: availability.Available}
	r.open()
	return r
}

func (r *rig) open() {
	rules, err := danger.First(r.Plan)
	if err != nil {
		r.t.Fatal(err)
	}
	r.watcher = New(r.Watched(r.Office), rules, r)
}

func (r *rig) stopAndStart() {
	r.Restart()
	r.open()
}

// noRolls is the roll call of a network that has no outage.
type noRolls struct{}

func (noRolls) Answered(roster.SensorID) roster.Time { return 0 }
func (noRolls) Called(report.Page) alarm.Span        { return alarm.Span{} }

func (r *rig) Rolls() Rolls                      { return noRolls{} }
func (r *rig) Facts(int) availability.Facts      { return r.facts }
func (r *rig) Condition(int) availability.Reason { return r.condition }
func (*rig) Judges(int) (bool, bool)             { return true, false }
func (*rig) ReadFrom(int) roster.Period          { return 0 }
func (*rig) SkippedUntil(int) roster.Time        { return 0 }
func (*rig) Checkpoint()                         {}

func (r *rig) Revise(a *api.Action, c revision.Change) error {
	return r.Revisions.Revise(r.Signer, a, c)
}

// setRules replaces the rules for all time, and editRules from now on.
func (r *rig) setRules(rules ...api.Rule)  { r.applyRules(nil, rules) }
func (r *rig) editRules(rules ...api.Rule) { r.applyRules(&api.Action{At: r.Now().Stamp()}, rules) }

func (r *rig) applyRules(a *api.Action, rules []api.Rule) {
	if err := r.Revise(a, revision.Change{Rules: &revision.Rules{List: rules}}); err != nil {
		r.t.Fatal(err)
	}
}

// floodRule is met by one reading over 90 kPa in the last 20 s.
func floodRule(name string, level api.Level) api.Rule {
	return api.Rule{Name: name, Threshold: api.Threshold{Level: level, Above: new(90.0), Over: api.Duration(20 * time.Second)}}
}

// newFloodRig returns a process with one rule, and a minute of calm readings.
func newFloodRig(t *testing.T) *rig {
	r := newRig(t)
	r.setRules(floodRule("high", api.LevelWarning))
	for range 6 {
		r.water()
	}
	return r
}

// water passes to the end of the next period, in which the given sensors read 100 kPa.
func (r *rig) water(high ...roster.SensorID) {
	p := roster.Period(r.Now().Add(1).Sub(r.Plan.Start) / r.Plan.Period)
	r.At(r.Plan.PeriodStart(p+1) - 1)
	for id := range roster.SensorID(r.Plan.Enrolled()) {
		rep := parttest.Reading(id, p)
		rep.X = uint8(id % 10 * 25)
		if slices.Contains(high, id) {
			rep.Value = 1000
		}
		r.LogIn(rep.Subregion, r.Entries(rep)...)
	}
}

// look judges subregion 2, and returns the event that it adds, if any.
func (r *rig) look() *alarm.Event {
	before := len(r.Records())
	r.watchDanger(r.Sub)
	if all := r.Records(); len(all) > before {
		return all[len(all)-1].Event
	}
	return nil
}

// briefed returns the judge, who knows the alarms as they are.
func (r *rig) briefed() *dangerJudge {
	r.watcher.briefJudge()
	return r.watcher.danger.judge
}

// standing returns the last Raise of a rule that stands in subregion 2, or nil.
func (r *rig) standing(name string) *alarm.Event {
	for _, st := range r.briefed().standing(2) {
		if st.rule.Name == name {
			return st.last
		}
	}
	return nil
}

// lookFor judges subregion 2 once a second, and returns its danger alarms.
func (r *rig) lookFor(d time.Duration) (alarms []api.Alarm) {
	for range d / time.Second {
		r.After(time.Second)
		r.look()
	}
	return alarm.Group(r.Sub.Alarms.Episodes())
}

// logReadings logs one value for some of subregion 2's sensors, in one period.
func (r *rig) logReadings(p roster.Period, value roster.Value, ids ...roster.SensorID) {
	for _, id := range ids {
		rep := parttest.Reading(id, p)
		rep.Value = value
		r.Report(rep)
	}
}

// dangerAsks counts the calls for attention that subregion 2's dangers have made, on time or late.
func (r *rig) dangerAsks() (asks int) {
	for _, e := range r.Sub.Alarms.Episodes() {
		if e.Kind == api.Danger || e.Kind == alarm.LateDanger {
			asks += len(e.Asks)
		}
	}
	return asks
}

// watchDanger judges a subregion's present, and as much of the past as is due.
func (r *rig) watchDanger(sub *view.Subregion) {
	r.watcher.WatchOpen(sub.Index)
	r.watcher.WatchDanger(sub.Index, 0)
	parttest.Finish(r.watcher.JudgeDanger)
}
