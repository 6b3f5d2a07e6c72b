package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
)

const (
	// calmFor is how long a rule must have ceased before its alarm ends.
	calmFor = 30 * time.Second
	// A new peak is recorded after peakEvery. Otherwise an alarm's words are
	// renewed when a third of its age has passed, and within these bounds.
	peakEvery                 = 5 * time.Second
	renewSoonest, renewLatest = 20 * time.Second, 10 * time.Minute
	// Rules over longer than this are judged less often in proportion, so each costs the same.
	judgedEachBeat = 2 * time.Minute
)

// dangerMonitor holds the ledger against the danger rules. What stands is in the
// subregions' logs, so replicas and restarts carry on each other's alarms.
type dangerMonitor struct {
	plan   *roster.Plan
	ledger *ledger.Ledger
	owned  roster.Span
	rules  rulebook
	logOf  func(s int) *alarm.Log
	record func(s int, e *alarm.Event)

	// calmSince is when each standing rule began to look ceased.
	calmSince map[standingRule]roster.Time
	// heard is scratch space, good until the next read.
	heard []danger.Reading
}

type standingRule struct {
	subregion int
	name      string
}

// evaluation is one look at one subregion.
type evaluation struct {
	subregion      int
	now, watermark roster.Time
	// clear says that its storage is well, the clock in step, and the process not just back from
	// a pause, when all that it knows is old. Otherwise nothing ends, and only a rule that is met is renewed.
	clear bool
}

// watchDanger has the monitor judge a subregion, for the turn-th time.
func (w *watcher) watchDanger(sub *subregion, turn int) {
	if w.startup.ready.Load() {
		w.dangerMonitor.watch(evaluation{subregion: sub.index, now: w.clock.Now(), watermark: watermarkAt(w.plan, w.clock.Now()),
			clear: w.startup.settled() && w.assessor.condition(sub) == availability.Available && w.clock.Verdict() == clock.InStep}, turn)
	}
}

// watch judges a subregion, for the turn-th time.
func (o *dangerMonitor) watch(l evaluation, turn int) {
	o.rules.follow()
	log, rules := o.logOf(l.subregion), o.rules.book.In(l.subregion)
	if last := log.Latest(api.Danger); last != nil && last.Events[len(last.Events)-1].At > l.now {
		return // another replica has judged a later window
	}
	for _, r := range rules {
		if (turn+l.subregion)%int(max(1, r.Window()/judgedEachBeat)) == 0 {
			o.judge(l, r, log.Standing(api.Danger, r.Name))
		}
	}
	if last := log.Latest(api.Danger); last != nil {
		for _, f := range last.Standing {
			if !slices.ContainsFunc(rules, func(r *danger.Rule) bool { return r.Name == f.Cause }) {
				o.end(l, last, f.Cause) // an operator has taken the rule away
			}
		}
	}
}

// read returns a subregion's readings in a window that ends at a given time.
func (o *dangerMonitor) read(s int, r *danger.Rule, window time.Duration, end roster.Time) []danger.Reading {
	o.heard = o.ledger.AppendHeard(o.heard[:0], s, r.Measures, end.Add(-window), end)
	return o.heard
}

// judge raises, renews or ends one rule. Open is the episode in which it stands, or nil.
func (o *dangerMonitor) judge(l evaluation, r *danger.Rule, open *alarm.Episode) {
	key := standingRule{l.subregion, r.Name}
	met := r.Met(o.read(l.subregion, r, r.Window(), l.now))
	if open == nil {
		delete(o.calmSince, key)
		if met {
			o.raise(l, r, o.finding(l, r))
		}
		return
	}
	last := open.LastRaise(r.Name)
	// Slots are silent only up to the watermark, so the window that must be calm ends there.
	silent := o.ledger.SilentSlots(l.subregion, r.Measures, l.watermark.Add(-r.Window()), l.watermark)
	if !met && l.clear && o.ceased(l, r, last.KM, silent) {
		o.end(l, open, r.Name)
		return
	}
	delete(o.calmSince, key)
	if (met || l.clear) && o.renewalDue(l, r, open) {
		f := o.finding(l, r)
		if !met {
			f.KM = last.KM
		}
		if !met && silent > 0 {
			f.Reason += fmt.Sprintf(" Nothing is known of %d more, which may hide the danger.", silent)
		}
		o.raise(l, r, f)
	}
}

// ceased also asks that the place is still watched: retired sensors owe
// nothing, so without them a flooded subregion would look calm.
func (o *dangerMonitor) ceased(l evaluation, r *danger.Rule, where api.KMRange, silent int) bool {
	heard := o.read(l.subregion, r, r.Window(), l.watermark)
	if !r.Ceased(heard, silent) {
		return false
	}
	window := max(r.Window(), o.plan.Period)
	heard = o.read(l.subregion, r, window, l.watermark)
	usual := float64(o.plan.Sensors[l.subregion]) / roster.Kinds * window.Seconds() / o.plan.Period.Seconds()
	near := api.KMRange{From: where.From - o.plan.Range/1000, To: where.To + o.plan.Range/1000}
	return float64(len(heard)) >= usual/3 &&
		slices.ContainsFunc(heard, func(h danger.Reading) bool { return h.Placed && near.Contains(o.plan.KM(l.subregion, h.X)) })
}

// end ends a rule once it has been asked to for calmFor. It leaves alone what
// another replica raised under rules that this one has yet to read.
func (o *dangerMonitor) end(l evaluation, open *alarm.Episode, name string) {
	key := standingRule{l.subregion, name}
	since, calm := o.calmSince[key]
	last := open.LastRaise(name)
	switch {
	case !calm || since < last.At:
		o.calmSince[key] = l.now
	case l.now.Sub(since) >= calmFor && last.Measure.Rules <= o.rules.applied.Revision:
		delete(o.calmSince, key)
		o.record(l.subregion, &alarm.Event{At: l.now, Step: alarm.End, Finding: alarm.Finding{Kind: api.Danger, Cause: name}})
	}
}

// renewalDue reports whether a standing rule has something to add. Of several, the gravest speaks.
func (o *dangerMonitor) renewalDue(l evaluation, r *danger.Rule, open *alarm.Episode) bool {
	last, level := open.LastRaise(r.Name), alarm.DangerExtent(r.Level, nil).Level
	if last.Level != level {
		return last.Measure.Rules < o.rules.applied.Revision // the rule itself has changed
	}
	since := l.now.Sub(open.LastRaise(open.Standing[len(open.Standing)-1].Cause).At)
	if since < peakEvery {
		return false
	}
	return o.peak(l, r).Beats(open.Peak()) ||
		level == open.DangerLevel() && since >= min(max(l.now.Sub(open.Opened)/3, renewSoonest), renewLatest)
}

// peak looks back far enough to find a reading that has arrived late.
func (o *dangerMonitor) peak(l evaluation, r *danger.Rule) *api.Peak {
	return r.Peak(o.plan, l.subregion, o.read(l.subregion, r, max(r.Window(), danger.TrendWindow), l.now))
}

func (o *dangerMonitor) finding(l evaluation, r *danger.Rule) alarm.Finding {
	heard := o.read(l.subregion, r, r.Window(), l.now)
	return alarm.Finding{Kind: api.Danger, Cause: r.Name, Reason: r.Explain(l.subregion, heard), KM: r.Where(o.plan, l.subregion, heard)}
}

func (o *dangerMonitor) raise(l evaluation, r *danger.Rule, f alarm.Finding) {
	m := &alarm.Measure{Peak: o.peak(l, r), Rules: o.rules.applied.Revision, Stirring: roster.Span{First: l.subregion, Last: l.subregion}}
	m.Rise = danger.Rise(o.read(l.subregion, r, max(r.Window(), danger.TrendWindow), l.now))
	if m.Rise > 0 && r.Rise == nil {
		f.Reason += fmt.Sprintf(" Their mean rose by %v %s a minute.", m.Rise, api.Units[r.Kind])
	}
	if last := o.logOf(l.subregion).Latest(api.Danger); last == nil || !last.Open() {
		m.Stirring = roster.Span{First: o.floodExtent(l, r, -1), Last: o.floodExtent(l, r, +1)}
	}
	f.Extent = alarm.DangerExtent(r.Level, m.Peak)
	o.record(l.subregion, &alarm.Event{At: l.now, Step: alarm.Raise, Finding: f, Measure: m})
}

// floodExtent returns the furthest subregion in one direction that shows signs
// of the same flood. It passes over a single calm one, and stops at an alarm.
func (o *dangerMonitor) floodExtent(l evaluation, r *danger.Rule, direction int) int {
	furthest := l.subregion
	for s := furthest + direction; o.owned.Contains(s) && (s-furthest)*direction <= alarm.Reach; s += direction {
		if last := o.logOf(s).Latest(api.Danger); last != nil && last.Open() {
			break
		}
		if r.Stirring(o.read(s, r, r.Window(), l.now)) {
			furthest = s
		}
	}
	return furthest
}
