package check

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// Every past window whose stored readings meet a rule must have had its alarm, in
// time or late. That is owed once the subregion has been well, and has had no backlog, for a while.

const (
	// hindsightGrace is how long that is.
	hindsightGrace = 75 * second
	// hindsightStep is how far apart the windows are that are tried.
	hindsightStep = 5 * second
	// An alarm speaks for the windows that ended up to alarmLead before it, and up to alarmTrail after it.
	alarmLead, alarmTrail = 2 * minute, 30 * second
)

// hindsight is how far one control process's alarms of one subregion have been held against the past.
type hindsight struct {
	// upSince is since when it has shown the subregion as up, or zero, and looked when it last showed it at all.
	upSince, looked api.Time
	// tried is the end of the last window. backlog counts the subregion's backlog that had come by then.
	tried   api.Time
	backlog int
}

// backlogged notes a receipt, if it is for a reading that is long overdue.
func (h *history) backlogged(r *reading) {
	if r.produced && r.acknowledged-r.time > h.period+15*second {
		p := &h.subregions[r.subregion]
		p.backlog, p.backlogAt = append(p.backlog, r.time), max(p.backlogAt, r.acknowledged)
	}
}

// pastDanger holds an observation's alarms against the windows of one subregion that have come due.
func (j *judge) pastDanger(o *loadgen.Observation, node api.Node) {
	d, h, s, at := &j.dangers, j.history, node.Subregion, o.At.Stamp()
	key := dangerDue{control: o.Control, subregion: s}
	state := d.past[key]
	if state == nil {
		state = new(hindsight)
		d.past[key] = state
	}
	if node.State != api.StateUp || at-state.looked > spreadTime {
		state.upSince = 0
	}
	if state.looked = at; node.State == api.StateUp {
		earliest(&state.upSince, at)
	}
	grace := hindsightGrace + 4*millis(h.options.RoundTrip) + h.skew
	settled := func() bool {
		return before(state.upSince, at-grace) && h.judging(o.Control, s, interval{at, at}) &&
			!slices.ContainsFunc(h.near(s, 1), func(p subregionHistory) bool { return p.backlogAt > at-grace })
	}
	if fresh := h.subregions[s].backlog[state.backlog:]; len(fresh) > 0 && settled() {
		// Each second, ten subregions get a look at a flood, and it may take two passes.
		grace += 2 * second * looksAt(fresh, at-grace) * api.Time((len(h.subregions)+9)/10)
	}
	if !settled() {
		return
	}
	for _, taken := range h.subregions[s].backlog[state.backlog:] {
		state.tried = min(state.tried, taken-taken%hindsightStep)
	}
	state.backlog = len(h.subregions[s].backlog)
	// Nothing is known of the rules before they were first seen.
	first := max(state.tried, d.began, d.changed)
	rules := append(d.rulesIn(s), h.plainDanger(s, d.rulesIn(s))...)
	for state.tried = first - first%hindsightStep; state.tried+hindsightStep <= at-grace; {
		state.tried += hindsightStep
		for _, r := range rules {
			if h.surelyMet(s, r, state.tried, interval{at - grace, at}) {
				j.verdict.DangerChecks++
				if !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return h.tellsOf(&a, s, r, state.tried) }) {
					j.breach(dangerIsJudged, at, "subregion %d met the %s rule %q at %v, but control %d has no alarm for that", s, r.Level, r.Name, state.tried, o.Control)
				}
			}
		}
	}
}

// looksAt returns how many rationed looks a backlog takes: one for each ten minutes that it
// has readings of, however old they are. The ten minutes before a given time are not rationed.
func looksAt(backlog []api.Time, until api.Time) api.Time {
	looks := map[api.Time]bool{}
	for _, taken := range backlog {
		if look := (until - taken) / (10 * minute); look > 0 {
			looks[look] = true
		}
	}
	return api.Time(len(looks))
}

// surelyMet reports whether the readings that were stored before an interval, and
// kept to its end, meet a rule for all of the step that ends at a time.
func (h *history) surelyMet(s int, r *api.Rule, end api.Time, kept interval) bool {
	over := millis(time.Duration(r.Over))
	// A rule over a long time is tried less often.
	step := second * max(1, over/(2*minute))
	from := end - over - step
	if from <= h.forgotten || h.options.Retention > 0 && from < h.expiredBy(kept.to) {
		return false
	}
	stored := func(x *reading) bool { return x.honest() && before(x.acknowledged, kept.from) && !h.ignored(x, kept) }
	return h.mustMeet(s, r, h.taken(s, r, interval{end - over, end - step}), h.taken(s, r, interval{from, end}), stored) &&
		!h.beyondTolerance(s, interval{from, kept.to})
}

// tellsOf reports whether an alarm has a subregion at a rule's level, or graver, in the window that ended at a time.
func (h *history) tellsOf(a *api.Alarm, s int, r *api.Rule, end api.Time) bool {
	return h.showed(a, s, r.Level, interval{end - max(alarmTrail, millis(time.Duration(r.Over))), end + alarmLead})
}

// showed reports whether an alarm had a subregion at a level, or graver, at some moment of an interval.
func (h *history) showed(a *api.Alarm, s int, level api.Level, during interval) bool {
	near := interval{during.from - clockError, during.to + clockError}
	if h.misdated() {
		near = interval{-forever, forever}
	}
	for i, stage := range a.History {
		held := interval{stage.At, forever}
		if i+1 < len(a.History) {
			held.to = a.History[i+1].At
		}
		if held.overlaps(near) && shows(stage, s, level) {
			return true
		}
	}
	return false
}

func shows(stage api.Stage, s int, level api.Level) bool {
	subregions, _ := api.ParseSubregions(stage.Subregions) // a closed stage has none
	return slices.Contains(subregions, s) && (level != api.LevelAction || stage.Level == level)
}

// plainDanger returns what the default rules must catch in a subregion of any size, if they are in
// force: half its usual pressures beyond their limit, for 2 minutes or as long as it takes to make 12.
func (h *history) plainDanger(s int, rules []*api.Rule) []*api.Rule {
	i := slices.IndexFunc(rules, func(r *api.Rule) bool { return r.Name == "widespread high pressure" })
	if i < 0 || s >= len(h.options.Sensors) || h.options.Sensors[s] < roster.Kinds {
		return nil
	}
	const fewest = 12
	sensors := api.Time(h.options.Sensors[s]+1) / roster.Kinds
	periods := max((2*minute+h.period-1)/h.period, (2*fewest+sensors-1)/sensors)
	return []*api.Rule{{Name: "plain danger", Threshold: api.Threshold{Kind: rules[i].Kind, Level: api.LevelWarning, Above: rules[i].Above,
		Share: 0.5, Count: int(sensors * periods / 2), Over: api.Duration(between(0, periods*h.period))}}}
}

// lateIsDated checks, once for each span, that a late alarm's danger began and ended when it says.
func (j *judge) lateIsDated(a *api.Alarm, at api.Time) {
	d, h := &j.dangers, j.history
	if a.During == nil {
		j.breach(dangerIsReal, at, "alarm %s is late, but does not say when its danger was", a.ID)
		return
	}
	if d.judged[*a.During] || d.changed != 0 {
		return
	}
	d.judged[*a.During] = true
	for _, t := range []api.Time{a.During.From, a.During.To} {
		if !slices.ContainsFunc(a.Affected, func(s int) bool {
			return !h.scope.Contains(s) || j.mayHaveAlarmed(s, interval{t - second, t})
		}) {
			j.breach(dangerIsReal, at, "alarm %s dates its danger %v, when none of its subregions met a rule", a.ID, t)
		}
	}
}
