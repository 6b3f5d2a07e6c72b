package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// One flood can end and the next begin while no sensor measures, as when the whole network is stopped.

const (
	// unseenFor is how long no reading must be known of a subregion, for what follows to count as another danger.
	unseenFor = 10 * time.Minute
	// unseenWithin is how far back such a time is sought.
	unseenWithin = time.Hour
)

// followsRestore reports whether a danger of some time comes after a restore, since which nobody has been asked about one like it.
// It goes by the asks, since a survivor can bring any of the lost network's records at any time.
func (o *dangerMonitor) followsRestore(s int, r *danger.Rule, t roster.Time) bool {
	restored := o.restored(t)
	return restored != 0 && o.logOf(s).LastAskedAbout(levelOf(r), likeOf(r), t) < restored
}

// outlastsRestore is followsRestore for a backlog's spell. The windows that have the lost network's last readings are no news.
func (o *dangerMonitor) outlastsRestore(s int, r *danger.Rule, spell *danger.Spell) bool {
	return o.followsRestore(s, r, spell.Last) && o.restored(spell.Last.Add(-r.Window())) != 0
}

// followsUnseen reports whether a rule's readings have resumed after a long time without any, and nobody has been asked since.
// A backlog may yet fill that time, so it is judged only once the logs have been read.
func (o *dangerMonitor) followsUnseen(l evaluation, r *danger.Rule) bool {
	if l.backlog {
		return false
	}
	s, key, long := l.subregion, standingRule{l.subregion, r.Name}, max(unseenFor, 3*o.plan.Period)
	if o.seenTo[key] > l.present { // the clock has been set back
		delete(o.seenTo, key)
	}
	last := max(o.seenTo[key], l.present.Add(-min(max(unseenWithin, 2*long), o.plan.Retention)))
	if o.readFrom(s) > max(0, o.plan.PeriodAt(last)) {
		return false
	}
	var times []roster.Time
	for _, h := range o.ledger.AppendHeard(nil, s, r.Measures, last, l.present) {
		times = append(times, h.Taken)
	}
	slices.Sort(times)
	for _, t := range times {
		if t.Sub(last) >= long && o.logOf(s).LastAskedAbout(levelOf(r), likeOf(r), l.present) < t {
			return true
		}
		last = t
	}
	o.seenTo[key] = last
	return false
}
