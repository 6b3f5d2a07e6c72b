package check

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// An acknowledgement covers what was shown. So a danger that comes after a calm must ask for attention, whatever has held its alarm open.

// calmLasts is how long a window must have been calm before that must have been noticed.
const calmLasts = minute

// noteCalm remembers the last time at which a control process was bound to know that no rule as grave as one was half met.
func (j *judge) noteCalm(due dangerDue, r *api.Rule, at api.Time) {
	h, s, lag := j.history, due.subregion, j.history.twoSlots()-2*j.history.period
	for _, other := range j.dangers.rulesIn(s) {
		if other.Kind != r.Kind || other.Level != api.LevelAction && r.Level == api.LevelAction {
			continue
		}
		during, beyond := interval{at - calmLasts - lag - millis(time.Duration(other.Over)), at}, 0
		if other.Rise != nil || j.dangers.changed > during.from || h.attackerNear(s) || h.misdated() || !h.judging(due.control, s, during) ||
			slices.ContainsFunc(h.controls, func(f *fault) bool { return f.overlaps(during) }) {
			return
		}
		for _, x := range h.taken(s, other, during) {
			if beyond += count(isBeyond(other, x.value)); 2*beyond >= other.Count {
				return
			}
		}
	}
	j.dangers.calm[due] = at - calmLasts
}

// dueAsk demands that the alarm which is owed for a rule has asked for attention since the last calm.
func (j *judge) dueAsk(due dangerDue, o *loadgen.Observation) {
	calm, known := j.dangers.calm[due]
	if known && !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool {
		return a.Kind == api.Danger && slices.Contains(a.Affected, due.subregion) && a.Raised >= calm-j.history.skew
	}) {
		j.breach(dangerAsksAgain, o.At.Stamp(), "subregion %d was calm at %v and now meets the rule %q, but control %d has asked nobody since", due.subregion, calm, due.rule, due.control)
	}
}
