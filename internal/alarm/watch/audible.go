package watch

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A missed slot says something about a sensor only if this process would have
// heard it. A subregion is audible while its own node listens.

const (
	// relayRecovery is the window of a sensor's transmit budget. One that has spent it relays again by then.
	relayRecovery = 5 * time.Minute
	// Audible spells, however short, are as good as an unbroken one if they add up to brokenListening times as long.
	// Otherwise a captured node could mute every silence around it, by failing for a moment in each minute.
	brokenListening = 2
	// A node in a crash loop logs in only some of its lives, but that hears each living sensor within loopExcuses.
	// One that has not been seen to listen for loopBreak is simply out.
	loopExcuses, loopBreak = 10 * time.Minute, time.Minute
)

// audibility is when a subregion was last inaudible.
type audibility struct {
	health
	// looked is when it was last observed, and lookedOn the date then.
	looked, lookedOn roster.Time
	// regained is the end of the latest spell in which whole reports can have been lost.
	regained roster.Time
	// deaf is when the node last did not listen at all, as opposed to having a log that is not read yet.
	deaf roster.Time
	// quiet is the latest spell in which the node heard no sensor, and radioCut the end of the latest that was too long for a lull.
	quiet    alarm.Span
	radioCut roster.Time
	// listening is the latest audible spells, the oldest first. They add up to little more than enough to judge by.
	listening []alarm.Span
	// looping is from the first to the last look at which nothing but a crash loop kept it inaudible. It is zero once that is over.
	looping alarm.Span
}

func (e *audibility) noteLoop(now roster.Time, looping bool) {
	if now.Sub(e.looping.To).Abs() > loopBreak {
		e.looping = alarm.Span{}
	}
	if looping {
		e.looping = alarm.Span{From: cmp.Or(e.looping.From, now), To: now}
	}
}

func (e *audibility) noteQuiet(plan *roster.Plan, date roster.Time) {
	if e.quiet.To != e.lookedOn {
		e.quiet.From = date
	}
	if e.quiet.To = date; date.Sub(e.quiet.From) >= plan.Period/2 {
		e.radioCut = date
	}
}

// loopedLong reports whether a crash loop has lasted for longer than it excuses a silence.
func (e *audibility) loopedLong(plan *roster.Plan) bool {
	return e.looping.To.Sub(e.looping.From) >= loopPatience(plan)
}

func loopPatience(plan *roster.Plan) time.Duration { return max(loopExcuses, 2*plan.Period+plan.Lag) }

// listen adds the time between two looks.
func (e *audibility) listen(from, to roster.Time, enough time.Duration) {
	if n := len(e.listening); n > 0 && e.listening[n-1].To == from {
		e.listening[n-1].To = to
	} else {
		e.listening = append(e.listening, alarm.Span{From: from, To: to})
	}
	since := e.listenedSince(enough)
	e.listening = slices.DeleteFunc(e.listening, func(s alarm.Span) bool { return s.To < since })
}

// listenedSince returns the latest time since which the audible spells add up to so long, or 0.
func (e *audibility) listenedSince(enough time.Duration) roster.Time {
	for _, s := range slices.Backward(e.listening) {
		if enough -= s.To.Sub(s.From); enough <= 0 {
			return s.From.Add(-enough)
		}
	}
	return 0
}

// listens reports whether what a storage node hears has been read. One that hears
// nothing still listens, since that may be because every sensor has drowned. So does one with no backup: it only acknowledges nothing.
func listens(r availability.Reason) bool {
	return r == availability.Available || r == availability.RadioCut || r == availability.NoBackup
}

// audible reports whether a followed subregion is, as of the latest replies. Those say nothing of
// later slots, and an overloaded process may wait for the next for longer than two short periods.
func (w *Watcher) audible(sub *watched.Subregion) bool {
	return listens(w.host.Condition(sub.Index)) && !w.loopsUnaided(sub) && !sub.Holders[0].SilentFor(w.clock.Steady(), w.replyLasts())
}

// loopsUnaided reports whether a subregion's node keeps restarting while a neighbour does too, is down, or has no room for its reports. Otherwise it
// stays audible: its neighbours log what it does not, and a captured one could otherwise mute a silence.
func (w *Watcher) loopsUnaided(sub *watched.Subregion) bool {
	loops := func(node watched.Holder) bool { return node.KeepsRestarting(w.clock.Steady()) }
	return loops(sub.Primary()) &&
		(detourLoad(w.density(), sub.Index) > patientLoad || slices.ContainsFunc(sub.Holders[1:], func(h watched.Holder) bool { return h.Down() || loops(h) }))
}

func (w *Watcher) replyLasts() time.Duration { return max(steady.Lapse, w.plan.Lag) }

// neighboursListen asks for all of them, since each is too far for half of a subregion's sensors.
func (w *Watcher) neighboursListen(sub *watched.Subregion) bool {
	for s := range w.plan.Widen(roster.Span{First: sub.Index, Last: sub.Index}, 1).All {
		if s != sub.Index && w.layout.Followed.Contains(s) && !w.audible(w.layout.Subregion(s)) {
			return false
		}
	}
	return true
}

// WatchAudible must be called once a heartbeat for each followed subregion.
func (w *Watcher) WatchAudible(s int) {
	sub := w.layout.Subregion(s)
	now, e := w.clock.Now(), &w.states.of(sub).audibility
	condition, loops := w.host.Condition(sub.Index), w.loopsUnaided(sub)
	if !listens(condition) && condition != availability.LogUnread || loops {
		e.deaf = now
	}
	e.noteLoop(now, loops && listens(condition))
	if condition == availability.RadioCut {
		e.noteQuiet(w.plan, w.clock.Date())
	}
	heldUp := max(w.plan.Period, steady.Lapse) // a period can be as short as the time between two looks
	switch {
	// Sensors resend for longer than downAfter, and a log that is soon read has lost nothing. While this process was held up, anything may have happened.
	case e.outFor(now, watched.DownAfter) && e.deaf >= e.since, e.outFor(now, stuckAfter), e.looked == 0, now.Sub(e.looked) > heldUp:
		e.regained = now
	case w.clock.Date().Sub(e.lookedOn) > heldUp: // the date had gone back by mistake, and regained with it
		e.regained = now
	case e.well:
		date := w.clock.Date()
		e.listen(min(e.lookedOn, date), date, brokenListening*(max(relayRecovery, 2*w.plan.Period)+w.plan.Lag))
	}
	e.lookedOn = w.clock.Date()
	e.regained = min(e.regained, w.clock.Date()) // it is held against the readings' dates
	e.observe(now, w.audible(sub))
	e.looked = now
}

// strained reports whether a followed subregion's sensors may be resending what an outage held
// up. Their backlog takes about as long to drain as it took to fill, or three times that after an overloaded detour.
func (w *Watcher) strained(sub *watched.Subregion) bool { return w.clock.Date() < w.strainedUntil(sub) }

// strainedUntil returns when that ends, or 0 if it has had no outage.
func (w *Watcher) strainedUntil(sub *watched.Subregion) (until roster.Time) {
	if w.states.of(sub).health.outFor(w.clock.Now(), watched.DownAfter) {
		return roster.Never
	}
	for _, e := range sub.Alarms.OfKind(api.NodeDown) {
		if e.Open() {
			return roster.Never
		}
		drains := e.Closed.Sub(e.Opened)
		if detourLoad(w.density(), sub.Index) > promptLoad {
			drains *= 3
		}
		until = max(until, e.Closed.Add(drains))
	}
	return until
}

// undisturbedSince returns since when no outage of a subregion's node can have held up the readings taken. That is never, unless the node is well.
func (w *Watcher) undisturbedSince(sub *watched.Subregion) roster.Time {
	if !w.sees(sub) || w.host.Condition(sub.Index) != availability.Available {
		return roster.Never
	}
	return w.strainedUntil(sub)
}

// downSince returns when the `node-down` opened that a subregion's log had at some time, or 0.
func downSince(log *alarm.Log, at roster.Time) roster.Time {
	for _, e := range slices.Backward(log.OfKind(api.NodeDown)) {
		if e.Opened <= at && (e.Open() || at <= e.Closed) {
			return e.Opened
		}
	}
	return 0
}

// certainty is how much a sensor's silence says.
type certainty int

const (
	// unheard: it may have walked into an inaudible subregion, or has not been audible again for two slots.
	unheard certainty = iota
	// doubtful: relays that an outage has worn out may be refusing its reports.
	doubtful
	// missing: it would be unheard, but where it was last heard has listened for it for long. To wait for an outage next door to end could hide a breach for hours.
	missing
	certain
)

// hearing is what outages there have been around one owned subregion, as of one moment.
type hearing struct {
	plan   *roster.Plan
	now    roster.Time
	around roster.Span
	// regained, strained and audibilities cover around. A subregion that is inaudible counts as regained just now.
	regained     []roster.Time
	strained     []bool
	audibilities []*audibility
}

func (w *Watcher) hearing(s int) *hearing {
	h := &hearing{plan: w.plan, now: w.clock.Date(), around: w.plan.LogsOf(roster.Span{First: s, Last: s})}
	for other := range h.around.All {
		sub := w.layout.Subregion(other)
		regained := w.states.of(sub).audibility.regained
		if !w.audible(sub) {
			regained = h.now
		}
		h.regained, h.strained = append(h.regained, regained), append(h.strained, w.strained(sub))
		h.audibilities = append(h.audibilities, &w.states.of(sub).audibility)
	}
	return h
}

// judge says what the silence of a sensor, last heard in that subregion, means.
func (h *hearing) judge(sensor api.Sensor) certainty {
	places, heard := h.plan.Around(sensor.Home), h.lastHeard(sensor)
	if sensor.LastHeard != nil {
		// A node also hears the nearer half of each neighbour's subregion. So a sensor that walks
		// towards an outage is heard until it is well inside, unless it was unheard from the first.
		places = h.walk(sensor, 2*h.plan.Period, h.plan.Length/2)
		if h.regainedIn(places) > heard || h.mayHaveLeftUnseen(sensor) {
			places = h.walk(sensor, h.now.Sub(heard), 0)
		}
	}
	since := h.regainedIn(places)
	// Reports for a node that is out are relayed through its backups' subregions, where others roam.
	relays := h.plan.Widen(places, roster.StorageReach)
	switch {
	case h.now.Sub(since) < h.twoSlots() && !h.inSpells(places, heard, h.twoSlots()):
		if h.listenedFor(sensor) {
			return missing
		}
		return unheard
	case h.now.Sub(max(since, heard)) < h.patience() && slices.Contains(cover(h.strained, h.around, relays), true) && !h.inSpells(places, heard, h.patience()):
		return doubtful
	}
	return certain
}

// addDead adds to the dead those of some lost sensors that no trouble of their own node can account for.
func (h *hearing) addDead(dead, lost []api.Sensor) []api.Sensor {
	all := slices.Clone(dead)
	for _, s := range lost {
		if listed(s, dead) || h.behindCutRadio(s) {
			continue
		}
		if c := h.judge(s); c == certain || c == doubtful && h.lastHeard(s) > h.regainedIn(roster.Span{First: s.Subregion, Last: s.Subregion}) {
			all = append(all, s)
		}
	}
	return all
}

// behindCutRadio reports whether a cut of its node's radio may account for a sensor's silence. That raises an alarm like a drowning, but
// the unheard may all be taking readings. Each of the living is heard within a period of the repair.
func (h *hearing) behindCutRadio(sensor api.Sensor) bool {
	return slices.ContainsFunc(cover(h.audibilities, h.around, roster.Span{First: sensor.Subregion, Last: sensor.Subregion}), func(e *audibility) bool {
		return e.radioCut > h.lastHeard(sensor) && h.now.Sub(e.radioCut) < h.plan.Period+h.plan.Lag
	})
}

// mayHaveLeftUnseen reports whether a sensor was about to enter a subregion that has been inaudible since, and whose reports take no detour
// to the node that it left. That is so where the levee has grown. Only witnesses tell of such a crossing, and one is too few to rely on.
func (h *hearing) mayHaveLeftUnseen(sensor api.Sensor) bool {
	if h.plan.Witnesses > 1 {
		return false
	}
	for s := range h.walk(sensor, 2*h.plan.Period, h.plan.Range).All {
		if !slices.Contains(h.plan.Holders(s), sensor.Subregion) && h.regainedIn(roster.Span{First: min(s, sensor.Subregion), Last: max(s, sensor.Subregion)}) > h.lastHeard(sensor) {
			return true
		}
	}
	return false
}

// inSpells reports whether each of some places has been audible since a time, in spells that are as good as an unbroken one of so long.
func (h *hearing) inSpells(places roster.Span, since roster.Time, d time.Duration) bool {
	return !slices.ContainsFunc(cover(h.audibilities, h.around, places), func(e *audibility) bool { return e.listenedSince(brokenListening*d) <= since })
}

// listenedFor reports whether the subregion where a sensor was last heard has listened since for as long as worn relays take to recover, or a crash loop to hear it.
func (h *hearing) listenedFor(sensor api.Sensor) bool {
	own, heard, long := roster.Span{First: sensor.Subregion, Last: sensor.Subregion}, h.lastHeard(sensor), h.patience()
	loopedLong := func(e *audibility) bool { return e.loopedLong(h.plan) }
	inLoop := slices.ContainsFunc(cover(h.audibilities, h.around, own), loopedLong) && h.now.Sub(heard) >= loopPatience(h.plan)
	return sensor.LastHeard != nil && (h.now.Sub(max(h.regainedIn(own), heard)) >= long || h.inSpells(own, heard, long) || inLoop)
}

// patience is the longest that an outage next door excuses a silence.
func (h *hearing) patience() time.Duration { return max(relayRecovery, h.twoSlots()) }

func (h *hearing) twoSlots() time.Duration { return 2*h.plan.Period + h.plan.Lag }

// lastHeard gives the start of its first period for a sensor that has never been heard.
func (h *hearing) lastHeard(sensor api.Sensor) roster.Time {
	if sensor.LastHeard == nil {
		return h.plan.PeriodStart(h.plan.FirstPeriod(roster.SensorID(sensor.Sensor)))
	}
	return roster.TimeOf(sensor.LastHeard.UTC())
}

// regainedBeside returns when a neighbour of subregion s was last inaudible.
func (h *hearing) regainedBeside(s int) (since roster.Time) {
	for other := range h.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		if other != s {
			since = max(since, h.regained[other-h.around.First])
		}
	}
	return since
}

// walk returns the subregions that a sensor can reach in some time, and enter by more than so many metres.
func (h *hearing) walk(sensor api.Sensor, d time.Duration, depth float64) roster.Span {
	// The range allows for a position that is known only roughly.
	far, territory := max(0, h.plan.TopSpeed*d.Seconds()+h.plan.Range-depth), h.plan.Around(sensor.Home)
	return roster.Span{
		First: min(sensor.Subregion, max(territory.First, h.plan.SubregionAt(sensor.X-far))),
		Last:  max(sensor.Subregion, min(territory.Last, h.plan.SubregionAt(sensor.X+far))),
	}
}

func (h *hearing) regainedIn(places roster.Span) roster.Time {
	return slices.Max(cover(h.regained, h.around, places))
}

// cover returns the items for the wanted subregions, out of a list for all. The two must overlap.
func cover[T any](list []T, all, wanted roster.Span) []T {
	return list[max(0, wanted.First-all.First):min(len(list), wanted.Last-all.First+1)]
}
