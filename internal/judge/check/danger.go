package check

import (
	"math"
	"reflect"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// Danger alarms are held against the rules that the control center says are in
// force. A rule for a rise excuses any alarm, and demands one only in hindsight.

// dangerGrace is how long after a receipt a reading must count, on a LAN.
const dangerGrace = 5 * second

// dangers is what the judge remembers of danger alarms.
type dangers struct {
	rules []api.Rule
	// placed has the rules of each subregion that has been asked about.
	placed map[int][]*api.Rule
	// began is when the rules were first seen, and changed when they were last seen to change, or zero.
	began, changed api.Time
	// judged has the alarms' subregions and peaks that have been held against the truth.
	judged map[any]bool
	// owed is since when a control process must show an alarm.
	owed map[dangerDue]api.Time
	// placesTried is when its cells were last held against the truth, and listed has each open alarm as it was last seen.
	placesTried map[dangerDue]api.Time
	listed      map[listedBy]*api.Alarm
	// past has an entry for each control process and subregion.
	past map[dangerDue]*hindsight
}

type dangerDue struct {
	control, subregion int
	rule               string
}

// rulesIn returns a subregion's rules: of each name, the last that covers it.
func (d *dangers) rulesIn(s int) []*api.Rule {
	rules, known := d.placed[s]
	if known {
		return rules
	}
	for i := range d.rules {
		r := &d.rules[i]
		where, _ := api.ParseSubregions(r.Subregions)
		if pattern, _ := roster.ParsePattern(r.Subregions); pattern.Every > 0 {
			where = pattern.In(s + 1)
		}
		if r.Subregions == "" || slices.Contains(where, s) {
			rules = append(slices.DeleteFunc(rules, func(o *api.Rule) bool { return o.Name == r.Name }), r)
		}
	}
	d.placed[s] = slices.Clip(rules)
	return d.placed[s]
}

func (j *judge) danger(o *loadgen.Observation, scope roster.Span) {
	d, h, at := &j.dangers, j.history, o.At.Stamp()
	if !reflect.DeepEqual(d.rules, o.Rules) {
		if d.rules != nil {
			d.changed = at
		}
		d.rules = o.Rules
		clear(d.placed)
		clear(d.owed)
	}
	earliest(&d.began, at)
	if len(d.rules) == 0 || h.options.Covers != nil {
		return
	}
	levels := map[int]api.Level{}
	for i := range o.Alarms {
		if a := &o.Alarms[i]; a.Kind == api.Danger {
			j.realDanger(a, o, at)
			j.noteFirstAlarm(a)
			j.newCellsAsk(a, o)
			subregions, level := standing(a)
			for _, s := range subregions {
				if levels[s] != api.LevelAction {
					levels[s] = level
				}
			}
		}
	}
	// These may rightly end an alarm, or keep its readings from counting.
	var acted api.Time
	for _, a := range o.Actions {
		if a.What != api.VerbAck && a.What != api.VerbNote {
			acted = max(acted, a.At)
		}
	}
	lasting := j.stillMet(o)
	for _, node := range o.Nodes {
		if s := node.Subregion; scope.Contains(s) && h.scope.Contains(s) {
			for _, r := range d.rulesIn(s) {
				due := dangerDue{o.Control, s, r.Name}
				j.dueDanger(due, r, at, max(acted, d.changed), node.State == api.StateUp, lasting[due], levels[s])
				if _, owed := d.owed[due]; owed {
					j.dueCells(due, r, o)
				}
			}
			j.pastDanger(o, node)
		}
	}
}

// stillMet returns those of an observation's owed alarms whose rule the truth still meets.
func (j *judge) stillMet(o *loadgen.Observation) map[dangerDue]bool {
	h, at := j.history, o.At.Stamp()
	var owed []dangerDue
	var rules []*api.Rule
	readings := 0
	for _, node := range o.Nodes {
		for _, r := range j.dangers.rulesIn(node.Subregion) {
			if due := (dangerDue{o.Control, node.Subregion, r.Name}); j.dangers.owed[due] != 0 {
				owed, rules, readings = append(owed, due), append(rules, r), readings+len(h.takenLately(due.subregion, r, at))
			}
		}
	}
	met := make([]bool, len(owed))
	j.each(len(owed), readings, func(i int) {
		s, r := owed[i].subregion, rules[i]
		met[i] = h.mustMeet(s, r, h.taken(s, r, interval{at - millis(time.Duration(r.Over)), at}), h.takenLately(s, r, at), (*reading).honest)
	})
	still := make(map[dangerDue]bool, len(owed))
	for i, due := range owed {
		still[due] = met[i]
	}
	return still
}

func (h *history) dangerGrace() api.Time { return dangerGrace + 4*millis(h.options.RoundTrip) + h.skew }

// takenLately returns every reading that a control process may have in a rule's window at some time.
func (h *history) takenLately(s int, r *api.Rule, at api.Time) []*reading {
	return h.taken(s, r, interval{at - millis(time.Duration(r.Over)) - h.dangerGrace(), at})
}

// standing returns where an alarm says that there is danger now. A late one stays open after its danger.
func standing(a *api.Alarm) ([]int, api.Level) {
	switch {
	case a.Closed != nil:
		return nil, ""
	case a.During != nil && len(a.History) > 0:
		last := a.History[len(a.History)-1]
		subregions, _ := api.ParseSubregions(last.Subregions) // a closed stage has none
		return subregions, last.Level
	}
	return a.Subregions, a.Level
}

// dueDanger demands an alarm once readings with receipts meet a rule, and from
// then on for as long as the truth does, whatever goes missing.
func (j *judge) dueDanger(due dangerDue, r *api.Rule, at, acted api.Time, up, stillMet bool, shown api.Level) {
	h, s := j.history, due.subregion
	if r.Rise != nil {
		return
	}
	grace, over := h.dangerGrace(), millis(time.Duration(r.Over))
	// These readings are in the window throughout the grace, and no more than all are.
	lasting, all := interval{at - over + h.skew, at - grace}, h.takenLately(s, r, at)
	since, owed := j.dangers.owed[due]
	if owed {
		during := interval{since - spreadTime, at}
		owed = acted < since-spreadTime && stillMet &&
			!h.restarted(due.control, during) &&
			!(h.options.Sharded && slices.ContainsFunc(h.controls, func(f *fault) bool { return f.overlaps(during) }))
	}
	if !owed {
		delete(j.dangers.owed, due)
		stored := func(x *reading) bool { return x.honest() && h.counts(x, lasting.to) }
		if !up || acted >= at-spreadTime || !h.mustMeet(s, r, h.taken(s, r, lasting), all, stored) || !h.judging(due.control, s, interval{lasting.from, at}) {
			return
		}
		since, j.dangers.owed[due] = at, at
	}
	j.verdict.DangerChecks++
	if shown == "" || r.Level == api.LevelAction && shown != api.LevelAction {
		j.breach(dangerIsShown, at, "subregion %d has met the %s rule %q since %v, but control %d shows %q", s, r.Level, r.Name, since, due.control, shown)
	}
}

// taken returns subregion s's readings of the rule's kind in from < time <= to.
func (h *history) taken(s int, r *api.Rule, during interval) []*reading {
	kind, _ := roster.ParseKind(r.Kind) // the control center has checked it
	all := &h.subregions[s].series[kind]
	first := all.after(during.from)
	return all.readings[first:max(first, all.after(during.to))]
}

func isBeyond(r *api.Rule, value float64) bool {
	return r.Above != nil && value > *r.Above || r.Below != nil && value < *r.Below
}

// countBeyond counts the readings past the limit, among those that pass a test.
func countBeyond(r *api.Rule, readings []*reading, such func(*reading) bool) (n int) {
	for _, x := range readings {
		n += count(isBeyond(r, x.value) && such(x))
	}
	return n
}

// counts reports whether a reading had, by a deadline, a receipt that binds the control center to count it.
func (h *history) counts(r *reading, deadline api.Time) bool {
	return before(r.acknowledged, deadline) && !h.ignored(r, interval{deadline, deadline})
}

func meets(r *api.Rule, beyond, of int) bool {
	return beyond >= r.Count && float64(beyond) >= r.Share*float64(of)
}

// realDanger checks, once each, that an alarm's subregions met a rule and that its peak was read.
func (j *judge) realDanger(a *api.Alarm, o *loadgen.Observation, at api.Time) {
	d, h := &j.dangers, j.history
	if p := a.Peak; p != nil && h.scope.Contains(p.Subregion) && p.Time > h.forgotten && !d.judged[[2]any{p.Sensor, p.Time}] {
		d.judged[[2]any{p.Sensor, p.Time}] = true
		s := h.sensor(p.Sensor)
		r := s.at(p.Time)
		if s.captured == 0 && (r == nil || int(r.subregion) != p.Subregion || r.value != p.Value && !(p.ByBand && (r.value < p.Value) == p.Low)) {
			j.breach(dangerIsReal, at, "alarm %s has the peak %v, which sensor %d did not read at %v", a.ID, p, p.Sensor, p.Time)
		}
	}
	// Readings that are no more than a period overdue still open an ordinary alarm.
	began := min(a.Opened, at) - millis(h.options.Lag) - h.period - 10*second
	if a.Late || a.During != nil {
		j.lateIsDated(a, at)
	}
	if a.During != nil {
		began = min(began, a.During.From)
	}
	for _, s := range a.Affected {
		key := [2]any{a.ID, s}
		if d.judged[key] || !h.scope.Contains(s) {
			continue
		}
		d.judged[key] = true
		if d.changed == 0 && !takesOver(a, s, o) && !j.mayHaveAlarmed(s, interval{began - clockError - h.skew, at + h.skew}) {
			j.breach(dangerIsReal, at, "alarm %s covers subregion %d, whose readings have met no rule since %v", a.ID, s, began)
		}
	}
}

// takesOver reports whether an alarm opened just as an older one of a subregion closed by itself, as when districts are redrawn.
// The danger stands until it is known to be over, so it need not meet a rule just then.
func takesOver(a *api.Alarm, s int, o *loadgen.Observation) bool {
	const together = 2 * second
	return slices.ContainsFunc(o.Alarms, func(old api.Alarm) bool {
		clears := func(x api.Action) bool { return x.What == api.VerbClear && x.Subject == old.ID }
		return old.Kind == api.Danger && old.Opened < a.Opened && slices.Contains(old.Affected, s) &&
			old.Closed != nil && max(*old.Closed-a.Opened, a.Opened-*old.Closed) <= together && !slices.ContainsFunc(o.Actions, clears)
	})
}

func (j *judge) mayHaveAlarmed(s int, during interval) bool {
	h := j.history
	return h.attackerNear(s) || slices.ContainsFunc(j.dangers.rulesIn(s), func(listed *api.Rule) bool {
		return slices.ContainsFunc(h.formsOf(s, listed), func(r api.Rule) bool { return h.mayHaveMet(s, &r, during) })
	})
}

// beyondOnBorder counts the readings past the limit that one of subregion s's borders can have for it:
// its own that are near, and no more again from the other side.
func (h *history) beyondOnBorder(s int, r *api.Rule, during interval) (most int) {
	// A band is placed where its sensor last was, which can be a period's walk away.
	reach := r.Within + h.options.Length*between(0, h.period).Seconds()/max(1, h.options.Crossing.Seconds())
	near := func(side, border int) int {
		placed := h.recovered(side, during) // what is carried out of an outage has no place, and may lie anywhere
		return countBeyond(r, slices.DeleteFunc(slices.Clone(h.taken(side, r, during)), func(x *reading) bool {
			return math.Abs(1000*x.km-float64(border)*h.options.Length) > reach && h.options.Length > 0 && placed
		}), (*reading).honest)
	}
	for next, border := range map[int]int{s - 1: s, s + 1: s + 1} {
		if h.levee(s).Contains(next) {
			own := near(s, border)
			most = max(most, own+min(own, near(next, border)))
		}
	}
	return most
}

// mayHaveMet reports whether what had arrived can have met a rule at some moment of an interval.
func (h *history) mayHaveMet(s int, r *api.Rule, during interval) bool {
	over := millis(time.Duration(r.Over))
	if r.Rise != nil || during.from-over <= h.forgotten {
		return true
	}
	for t := during.from; t < during.to+second; t += second {
		// A share is of the readings that were heard, so a fault can make any count enough.
		heard := 0
		if r.Within == 0 && h.recovered(s, interval{t - over, t}) {
			for _, x := range h.taken(s, r, interval{t - over + second, t}) {
				heard += count(h.counts(x, t-spreadTime))
			}
		}
		beyond := countBeyond(r, h.taken(s, r, interval{t - over, t + second}), (*reading).honest)
		if r.Within > 0 {
			beyond = max(beyond, h.beyondOnBorder(s, r, interval{t - over, t + second}))
		}
		if meets(r, beyond, heard) {
			return true
		}
	}
	return false
}
