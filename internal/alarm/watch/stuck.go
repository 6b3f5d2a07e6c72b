package watch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

// A subregion may be catching up for stuckAfter out of stuckWithin before that is an incident.
const stuckAfter, stuckWithin = time.Minute, 10 * time.Minute

// catchingUp is a spell in which a subregion has not caught up for long at a time.
type catchingUp struct {
	first, last roster.Time
	// earlier has the spells before it that ended within stuckWithin, and that no alarm has told of.
	earlier []alarm.Span
	// told is when an alarm was last open. fitful says that it was raised for several spells, so that a short break does not end it.
	told   roster.Time
	fitful bool
	// firstLook is when this process began to watch. A spell from then on is its own catching up, and is not likely to recur.
	// afterStart says that the alarm was raised for that spell and the present one alone.
	firstLook  roster.Time
	afterStart bool
}

// begin starts a new spell.
func (c *catchingUp) begin(now roster.Time) {
	c.earlier = slices.DeleteFunc(append(c.earlier, alarm.Span{From: c.first, To: c.last}), func(s alarm.Span) bool { return s.To <= c.told || now.Sub(s.To) > stuckWithin })
	c.first, c.afterStart = now, false
}

// inAll returns how long all the spells have lasted.
func (c *catchingUp) inAll() time.Duration {
	all := c.last.Sub(c.first)
	for _, s := range c.earlier {
		all += s.To.Sub(s.From)
	}
	return all
}

// stuckCause names the process, since another replica may have caught up and must not end it.
func stuckCause(control int) string { return fmt.Sprintf("catching up at control %d", control) }

// WatchStuck raises an alarm for a subregion whose node answers, but which stays
// unavailable all the same. After an outage or a cut, it keeps that alarm open instead.
func (w *Watcher) WatchStuck(s int) {
	sub := w.layout.Subregion(s)
	now, facts, spell := w.clock.Now(), w.sampledFacts(sub), &w.states.of(sub).catchingUp
	date := w.clock.Date()
	reason := availability.Of(w.plan, sub.Index, facts, availability.Window{From: date, To: date, Watermark: w.plan.WatermarkAt(date)})
	open, cause := sub.Alarms.OpenOutage(), stuckCause(w.index)
	if !w.process.Ready() || !w.sees(sub) && (open == nil || w.host.KnownToBePoor()) {
		return
	}
	spell.firstLook = cmp.Or(spell.firstLook, now)
	if spell.fitful = spell.fitful && open != nil; open != nil {
		spell.told, spell.earlier = now, nil
	}
	if reason.State() != availability.CatchingUp {
		w.endStuck(sub, open)
		return
	}
	if now.Sub(spell.last) >= watched.UpAfter {
		spell.begin(now)
	}
	spell.last = now
	why, lasted := facts.Explain(reason, sub.Index), now.Sub(spell.first)
	switch {
	case lasted >= stuckAfter && (open == nil || open.Asks[0].Cause == cause):
		spell.fitful = spell.fitful && !spell.afterStart
		w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: cause, Extent: alarm.Extent{Level: levelImpaired},
			Reason: fmt.Sprintf("Subregion %d has been unavailable for over a minute: %s.", sub.Index, why)})
	case open == nil && spell.inAll() >= max(stuckAfter, lasted+stuckAfter/2): // a long spell after a moment's lag is no pattern
		spell.fitful, spell.afterStart = true, len(spell.earlier) == 1 && spell.earlier[0].From == spell.firstLook
		w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: cause, Extent: alarm.Extent{Level: levelImpaired},
			Reason: fmt.Sprintf("Subregion %d keeps becoming unavailable, for over a minute in all: %s.", sub.Index, why)})
	case open != nil && (lasted >= watched.DownAfter || open.Kind == alarm.Isolation):
		if open.Kind == alarm.Isolation {
			why += fmt.Sprintf(". Control process %d has yet to catch up", w.index)
		}
		w.office.Raise(sub, alarm.Finding{Kind: open.Kind, Cause: cause, Sequel: true,
			Reason: fmt.Sprintf("Subregion %d is still unavailable: %s.", sub.Index, why)})
	}
}

// endStuck ends this process's cause once it has caught up, and that of a replica which is down or removed.
func (w *Watcher) endStuck(sub *watched.Subregion, open *alarm.Episode) {
	steady, last := w.steadyAfter(open), w.states.of(sub).catchingUp.last
	if w.states.of(sub).catchingUp.fitful {
		steady, last = steadyMost, max(last, w.states.of(sub).faltering.last)
		w.restateFitful(sub, last)
	}
	for _, control := range w.everServing() {
		other := w.controls[control]
		if w.offDuty(control) || control == w.index && w.clock.Now().Sub(last) >= steady || other != nil && other.outFor(w.clock.Now(), watched.DownAfter) {
			w.office.End(sub, api.NodeDown, stuckCause(control))
			w.office.End(sub, alarm.Isolation, stuckCause(control))
		}
	}
}

// restateFitful takes back an alarm's word that the subregion is unavailable, once its last spell is over.
func (w *Watcher) restateFitful(sub *watched.Subregion, lastSpell roster.Time) {
	cause := stuckCause(w.index)
	open := sub.Alarms.Standing(api.NodeDown, cause)
	if open == nil || !w.states.of(sub).health.well || w.clock.Now().Sub(lastSpell) <= watched.UpAfter {
		return
	}
	if said := open.LastRaise(cause); said.Level > 0 || said.Sequel { // that of a faltering node says no such thing
		w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: cause, Sequel: true,
			Reason: fmt.Sprintf("Subregion %d keeps becoming unavailable, and is available again now. The alarm closes once that has lasted.", sub.Index)})
	}
}
