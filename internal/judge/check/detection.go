package check

import (
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// mostSuspects is how many an alarm may name and still count as finding the culprit.
const mostSuspects = 5

// detection measures how soon attacks show, and counts the alarms.
type detection struct {
	history *history
	// liars and masking are by subregion.
	liars   map[int]*Liar
	masking map[int]*Masking
	// alarms holds the latest list of each scope that is observed.
	alarms map[roster.Span][]api.Alarm
}

func newDetection(h *history) detection {
	return detection{history: h, liars: map[int]*Liar{}, masking: map[int]*Masking{}, alarms: map[roster.Span][]api.Alarm{}}
}

// attacked takes an attack on a reading, before the history does.
func (d *detection) attacked(e *truth.Event) {
	r := d.history.slot(e.Sensor, e.Time)
	s := int(r.subregion)
	switch role, _ := e.By.Split(); {
	case !r.produced || !d.history.scope.Contains(s):
	case hides(e, r) && d.liars[s] == nil:
		d.liars[s] = &Liar{Subregion: s, FirstLie: e.At}
	case role == message.Sensor && r.alarming():
		if d.masking[s] == nil {
			d.masking[s] = &Masking{Subregion: s, FirstDrop: e.At}
		}
		if m := d.masking[s]; m.Alarm == nil {
			m.Drops++
			m.Readings += count(r.attacked == 0)
		}
	}
}

func (d *detection) part(p *part, wanted func(*part) []*reading) {
	liar := d.liars[p.Subregion]
	if liar == nil {
		return
	}
	if liar.Suspect == nil && p.Label == api.Suspect && p.received >= liar.FirstLie {
		liar.Suspect = new(p.received)
	}
	if p.Label != api.Unavailable && slices.ContainsFunc(wanted(p), func(r *reading) bool {
		return r.time <= p.answer.Watermark && before(r.hidden, p.flight.from) && r.acknowledged != 0
	}) {
		liar.Unflagged.add(p.Label != api.Suspect)
	}
}

func (d *detection) observe(o *loadgen.Observation) {
	if !o.Short {
		d.alarms[o.Covers(len(d.history.subregions))] = o.Alarms
	}
	for _, alarm := range o.Alarms {
		for _, s := range alarm.Subregions {
			m := d.masking[s]
			if alarm.Kind != api.Misbehaviour || m == nil || alarm.Closed != nil && *alarm.Closed <= m.FirstDrop {
				continue
			}
			if m.Alarm == nil {
				m.Alarm = new(o.At.Stamp())
			}
			if m.Named == nil && len(alarm.Suspects) > 0 {
				m.Named, m.Suspects = new(o.At.Stamp()), len(alarm.Suspects)
				m.Culprit = slices.ContainsFunc(alarm.Suspects, func(who string) bool { return d.history.captured[message.Name(who)] != 0 })
			}
		}
	}
}

// NoFalseAccusation is the rule that a false alarm breaks. The studies that count those leave it out of their broken promises.
const NoFalseAccusation Rule = "no accusation without an attacker"

// unfounded reports whether an alarm is of misbehaviour, with no captured node near enough to have caused it.
func (h *history) unfounded(alarm *api.Alarm) bool {
	return alarm.Kind == api.Misbehaviour && !slices.ContainsFunc(covered(alarm), h.attackerNear)
}

// seesAround reports whether the truth about every node that could cause an alarm in the subregion is this Checker's.
func (h *history) seesAround(s int) bool {
	return h.options.Covers == nil || h.scope.Contains(max(0, s-attackReach)) && h.scope.Contains(min(len(h.subregions)-1, s+attackReach))
}

// accusation checks an alarm, once. One that calls an honest node proven breaks noFalseProof instead.
func (j *judge) accusation(at api.Time, alarm *api.Alarm) {
	h := j.history
	if len(alarm.Proven) > 0 || j.accused[alarm.ID] || !h.unfounded(alarm) || slices.ContainsFunc(covered(alarm), func(s int) bool { return !h.seesAround(s) }) {
		return
	}
	j.accused[alarm.ID] = true
	j.breach(NoFalseAccusation, at, "alarm %s: %s", alarm.ID, alarm.Reason)
}

// sum counts each alarm once, in the scope of its first subregion.
func (d *detection) sum(r *Result) {
	h, counted := d.history, map[string]bool{}
	for _, alarm := range slices.Concat(slices.Collect(maps.Values(d.alarms))...) {
		first := 0 // for one about a control process alone
		if len(alarm.Subregions) > 0 {
			first = alarm.Subregions[0]
		}
		if !h.scope.Contains(first) || counted[alarm.ID] {
			continue
		}
		counted[alarm.ID] = true
		if alarm.Opened < h.bygone.end {
			continue
		}
		r.Alarms[alarm.Kind]++
		r.MisbehaviourAlarms += count(alarm.Kind == api.Misbehaviour)
		r.FalseAlarms += count(h.unfounded(&alarm))
	}
	for s := range h.scope.All {
		if liar := d.liars[s]; liar != nil {
			r.Liars = append(r.Liars, *liar)
		}
		if masking := d.masking[s]; masking != nil {
			r.Masking = append(r.Masking, *masking)
		}
	}
}
