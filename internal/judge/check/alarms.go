package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
)

// view is what the control processes have shown of one scope. Each load
// observes its own, and one scope's lists say nothing of another's.
type view struct {
	// records holds all that must never vanish once shown, by its description.
	records map[string]*record
	// elsewhere has when each control process last listed each open alarm about a process that lies in another shard.
	elsewhere map[listedBy]api.Time
	// looked is the time of the latest Observation.
	looked api.Time
	// behind has the faults that can have kept records from the processes that it was of.
	behind []*fault
}

func (j *judge) observe(o *loadgen.Observation) {
	if o.Short { // only what it says can be judged, not what it lacks
		for i := range o.Alarms {
			j.alarm(o.At.Stamp(), &o.Alarms[i])
		}
		return
	}
	scope := o.Covers(len(j.history.subregions))
	v := j.views[scope]
	if v == nil {
		v = &view{records: map[string]*record{}, elsewhere: map[listedBy]api.Time{}}
		j.views[scope] = v
	}
	at := o.At.Stamp()
	for i := range o.Alarms {
		looks := interval{v.looked, at}
		if slices.ContainsFunc(v.behind, func(f *fault) bool { return j.history.keeps(f, &o.Alarms[i]) }) { // the alarm may be older than the look that missed it
			looks.from = min(looks.from, o.Alarms[i].Raised)
		}
		j.alarm(at, &o.Alarms[i])
		j.noteAlarmed(looks, &o.Alarms[i])
	}
	j.danger(o, scope)
	j.silenceAlarms(o, scope)
	j.kept(v.records, at, o)
	j.keptWhileOpen(v, at, o)
	v.looked = at
	v.behind = slices.DeleteFunc(slices.Clone(j.history.controls), func(f *fault) bool {
		return !j.history.serves(f, o.Control) || f.skews() || f.what == slowFault || !f.overlaps(interval{at - spreadTime, at})
	})
}

// keeps reports whether a control fault may be of a shard that has a part of an alarm.
func (h *history) keeps(f *fault, alarm *api.Alarm) bool {
	return f.control < 0 || h.options.Owns == nil || slices.ContainsFunc(covered(alarm), func(s int) bool { return h.options.Owns(f.control, s) })
}

// alarm checks one that is listed at some time.
func (j *judge) alarm(at api.Time, alarm *api.Alarm) {
	h := j.history
	if !slices.ContainsFunc(covered(alarm), h.scope.Contains) {
		return
	}
	j.accusation(at, alarm)
	j.blame(at, alarm)
	for _, who := range alarm.Proven {
		if !before(h.captured[message.Name(who)], at+h.skew+1) && !j.framed[who] {
			j.framed[who] = true
			j.breach(noFalseProof, at, "alarm %s calls %s proven: %s", alarm.ID, who, alarm.Reason)
		}
	}
}

// noteAlarmed notes the two looks between which a misbehaviour alarm first covered each subregion.
func (j *judge) noteAlarmed(looks interval, alarm *api.Alarm) {
	for _, s := range alarm.Subregions {
		if _, known := j.alarmed[s]; !known && alarm.Kind == api.Misbehaviour && alarm.Closed == nil {
			j.alarmed[s] = looks
		}
	}
}

// covered returns every subregion that an alarm names, recovered or not.
func covered(alarm *api.Alarm) []int { return slices.Concat(alarm.Affected, alarm.Subregions) }

// suspicion checks that a misbehaviour alarm makes a part suspect, if the
// window surely holds the moment at which the alarm appeared.
func (j *judge) suspicion(p *part) {
	alarmed := j.alarmed[p.Subregion]
	if p.Label == api.Suspect || p.Label == api.Unavailable || alarmed.to == 0 || before(j.history.cleared, p.flight.to+1) {
		return
	}
	if p.inWindow(alarmed.from-spreadTime) && p.inWindow(alarmed.to) && p.flight.from > alarmed.to+spreadTime &&
		j.history.spreads(p.Subregion, alarmed.to+spreadTime, false) && j.history.spreads(p.Subregion, p.flight.to, true) {
		j.broke(alarmIsSuspect, p, "a misbehaviour alarm has covered it since %v", alarmed.to)
	}
}
