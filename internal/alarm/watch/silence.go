package watch

import (
	"reflect"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// silence is what a process has made of a subregion's silent sensors.
type silence struct {
	// lost are those for which no outage accounted. A later one does not excuse them.
	lost []api.Sensor
	// stopped are those of them that stayed silent while they had a clear path.
	stopped []api.Sensor
	// absent are those of them that were lost only because the roll calls of an outage lack them.
	absent []api.Sensor
	// dead are those that were lost while the subregion's node listened. Where most die, the path does not stay clear, so some may
	// only be cut off. They thin no share while the node listens, and so none in an outage, until they are heard or carried.
	dead []api.Sensor
	// clustered is when the silent ones, audible or not, last made a cluster.
	clustered roster.Time
	// clearFrom is when a path that was out or not clear will count as clear, if it stays so.
	clearFrom roster.Time
}

// AheadOfSensors reports whether a clock that is out of step, or has just raced, has taken the date past what the living sensors are reporting.
// All would then seem silent. If their reports have stopped coming, they are silent by any clock.
func (w *Watcher) AheadOfSensors() bool {
	if w.clock.InStep() && !w.clock.Raced(3*w.plan.Period) {
		return false
	}
	now := w.clock.SteadyNow()
	if now >= w.reportedUntil {
		if newest := w.ledger.NewestReported(); newest != w.reported {
			w.reported, w.reportedAt = newest, now
		}
		w.reportedUntil = now.Add(min(watched.Heartbeat, w.plan.Period/10))
	}
	return w.clock.Date().Sub(w.reported) > w.plan.Period && (w.reported == 0 || now.Sub(w.reportedAt) <= w.plan.Period+w.plan.Lag)
}

// WatchSilence raises one alarm for a cluster of lost sensors. Only hearing
// them again, or retiring them, ends it.
func (w *Watcher) WatchSilence(s int) {
	sub := w.layout.Subregion(s)
	now, date, state := w.clock.Now(), w.clock.Date(), &w.states.of(sub).silence
	silent, clustered := w.SilentIn(date, sub.Index)
	state.dead, state.absent = among(state.dead, silent), among(state.absent, silent)
	w.followRollCall(sub)
	if !clustered {
		state.lost, state.stopped = among(silent, state.lost), among(silent, state.stopped)
		// While sensors come back one by one, a cluster can break up and form again.
		if w.mayHaveForgotten(sub) {
			state.clustered = now
		} else if now.Sub(state.clustered) >= watched.UpAfter {
			w.office.End(sub, api.Silence, alarm.SingledOut)
			w.office.EndAfter(sub, api.Silence, "", max(watched.UpAfter, w.silenceHold(sub)))
		}
		return
	}
	if w.host.Condition(sub.Index) == availability.LogUnread {
		state.clustered = now
		return // what the log holds is judged once it has been read
	}
	path := w.passages(date, sub.Index)
	audible := w.audible(sub) || w.detoured(sub) || w.states.of(sub).audibility.loopedLong(w.plan)
	// The living need two slots to be heard again. Where most are silent, too few are left to show that relays have recovered.
	if state.clustered = now; !audible || w.crowdedOut(sub) || !path.clear() {
		state.clearFrom = now.Add(2 * w.plan.Period)
		if 2*len(silent) > w.density().In(sub.Index) && !path.clear() {
			state.clearFrom = now.Add(relayRecovery)
		}
	}
	absent := w.absentAmong(sub, silent)
	for _, s := range absent {
		if listed(s, state.lost) {
			continue
		}
		if state.lost = append(state.lost, s); !listed(s, state.absent) {
			state.absent = append(state.absent, s)
		}
	}
	singled := w.watchSingledOut(sub, silent, absent, path)
	state.lost = w.lostAmong(sub, silent, path)
	hearing := w.hearing(sub.Index)
	state.stopped = slices.DeleteFunc(slices.Clone(state.lost), func(s api.Sensor) bool { return !w.hasStopped(sub, path, hearing, s) && !listed(s, state.stopped) })
	if len(state.dead) == 0 {
		state.dead = recordedDead(sub, silent)
	}
	if w.audible(sub) {
		state.dead = hearing.addDead(state.dead, state.lost)
	}
	state.dead = slices.DeleteFunc(state.dead, func(s api.Sensor) bool { return path.alive[roster.SensorID(s.Sensor)] })
	makeCluster := func(of func(*silence) []api.Sensor) bool {
		return alarm.Clustered(w.density(), date, sub.Index, of(state), w.beside(sub.Index, func(s int) []api.Sensor { return of(w.silenceBeside(sub, s, path)) }))
	}
	if !audible && len(absent) == 0 || !makeCluster(func(s *silence) []api.Sensor { return s.lost }) {
		return
	}
	// Sensors report in turn, so of those lost at one moment most have missed only one slot yet.
	missedOne := w.lostAmong(sub, w.ledger.SilentIn(sub.Index, w.plan.WatermarkAt(date)), path)
	count, stopped := len(missedOne), 0
	if makeCluster(func(s *silence) []api.Sensor { return s.stopped }) {
		stopped = len(state.stopped)
		if stopped == len(state.lost) && path.clear() {
			stopped = count
		}
	}
	f := alarm.SilenceFinding(w.density(), sub.Index, count, stopped, w.stayedClear(sub))
	if stopped == 0 && (w.crowdedOut(sub) || sub.Primary().Down() && !path.ownClear) {
		f = alarm.CrowdedOutFinding(sub.Index, count)
	}
	if stopped == 0 && len(state.absent) > 0 {
		f = alarm.AbsentFinding(sub.Index, count)
	}
	if stopped == 0 && singled != nil {
		f.Reason = singled.Reason
	}
	f.KM = w.placeOf(sub, missedOne)
	w.locate(&f, sub, w.settledAmong(sub, missedOne, path))
	var dead []api.Sensor
	if w.audible(sub) {
		dead = hearing.addDead(state.dead, missedOne)
	}
	if w.knowsLess(sub, hearing, silent, f) {
		last := sub.Alarms.Standing(api.Silence, "").LastRaise("")
		if f.Level <= last.Level && !f.Cells.Passes(sub.Alarms.Standing(api.Silence, "").OpenCells("", 0)) {
			return
		}
		// What is graver is told at once, and keeps the standing count and place.
		found := f
		f = alarm.SilenceFinding(w.density(), sub.Index, last.Size, stopped, w.stayedClear(sub))
		f.KM, f.Cells, f.Along = found.KM.Join(last.KM), found.Cells, found.Along
	}
	w.recordSilence(sub, sub.Alarms.Raise(date, f), dead)
}

// locate gives a finding the cells of some sensors.
func (w *Watcher) locate(f *alarm.Finding, sub *watched.Subregion, counted []api.Sensor) {
	placed := slices.DeleteFunc(slices.Clone(counted), w.strayed)
	f.Locate(w.plan, sub.Index, placed, len(counted)-len(placed))
}

// settledAmong returns those of a subregion's lost sensors that count towards its cells. Behind a failing path the living come and
// go all the time, so there an open alarm counts only those that stay unheard for longer than relays take to recover.
// The absent count at once, and so does a loss that is far larger than its cells have shown.
func (w *Watcher) settledAmong(sub *watched.Subregion, lost []api.Sensor, path *passages) []api.Sensor {
	if open := sub.Alarms.Standing(api.Silence, ""); path.ownClear || open == nil || open.FarOutnumberedBy(len(lost)) {
		return lost
	}
	until := w.plan.WatermarkAt(w.clock.Date()).Add(-relayRecovery).Stamp()
	return slices.DeleteFunc(slices.Clone(lost), func(s api.Sensor) bool {
		return s.LastHeard != nil && *s.LastHeard > until && !listed(s, w.states.of(sub).silence.absent)
	})
}

// placeOf returns where a subregion's lost sensors were last heard. It takes in those that have missed only one slot, if they are a cluster elsewhere.
func (w *Watcher) placeOf(sub *watched.Subregion, missedOne []api.Sensor) api.KMRange {
	km := alarm.LastHeardAt(w.states.of(sub).silence.lost)
	elsewhere := slices.DeleteFunc(slices.Clone(missedOne), func(s api.Sensor) bool { return 1000*km.From-w.plan.Range <= s.X && s.X <= 1000*km.To+w.plan.Range })
	if len(elsewhere) > 0 && alarm.Clustered(w.density(), w.clock.Date(), sub.Index, elsewhere, nil) {
		return km.Join(alarm.LastHeardAt(elsewhere))
	}
	return km
}

// recordedDead returns those of some silent sensors that a subregion's latest silence gave as dead, and that have not been heard since.
// A process that starts in an outage has no other way to know them.
func recordedDead(sub *watched.Subregion, silent []api.Sensor) []api.Sensor {
	if last := sub.Alarms.Latest(api.Silence); last != nil {
		for _, ev := range slices.Backward(last.Events) {
			if ev.Dead != nil {
				return slices.DeleteFunc(slices.Clone(silent), func(s api.Sensor) bool {
					return !slices.Contains(ev.Dead, s.Sensor) || s.LastHeard != nil && *s.LastHeard > ev.At.Stamp()
				})
			}
		}
	}
	return nil
}

// silenceHold goes by the sensors in service when the alarm opened, so that to retire its own does not prolong it.
func (w *Watcher) silenceHold(sub *watched.Subregion) time.Duration {
	open := sub.Alarms.Standing(api.Silence, "")
	then := func(s int) int { return w.ledger.InService(s, w.plan.PeriodAt(open.Opened)).All() }
	return alarm.SilenceHold(roster.Density{Plan: w.plan, In: then}, open)
}

// knowsLess reports whether a finding would take back some of the standing one, only because an
// outage now keeps this process from judging those sensors for itself. That is so after a start.
func (w *Watcher) knowsLess(sub *watched.Subregion, h *hearing, silent []api.Sensor, f alarm.Finding) bool {
	open := sub.Alarms.Standing(api.Silence, "")
	if open == nil {
		return false
	}
	last := open.LastRaise("")
	less := f.Size < last.Size && len(silent) >= last.Size || f.Level < last.Level && 4*f.Size < 5*last.Size
	return less && slices.ContainsFunc(silent, func(s api.Sensor) bool {
		c := h.judge(s)
		return (c == unheard || c == missing) && h.lastHeard(s) < last.At && !listed(s, w.states.of(sub).silence.stopped)
	})
}

// recordSilence takes nil for nothing to record.
func (w *Watcher) recordSilence(sub *watched.Subregion, ev *alarm.Event, dead []api.Sensor) {
	if ev == nil {
		return
	}
	for _, s := range dead {
		ev.Dead = append(ev.Dead, s.Sensor)
	}
	if sub.Alarms.Standing(api.Silence, "") == nil && w.host.Facts(sub.Index).UnreadUntil == 0 {
		ev.Bystanders = w.bystanders(sub, ev.At)
	}
	w.office.RecordEvent(sub, ev)
}

// stayedClear reports whether the path has been clear for long enough that the living have been heard again.
func (w *Watcher) stayedClear(sub *watched.Subregion) bool {
	now := w.clock.Now()
	return now >= w.states.of(sub).silence.clearFrom && (!w.audible(sub) || now.Sub(w.states.of(sub).audibility.regained) >= 2*w.plan.Period)
}

// silenceBeside returns a neighbour's. One in another shard is not watched here, so it is judged as of now.
func (w *Watcher) silenceBeside(sub *watched.Subregion, s int, path *passages) *silence {
	if w.layout.Owned.Contains(s) {
		other := w.layout.Subregion(s)
		// Those that were lost behind a crowded detour may all be alive, so they make no cluster here until they have had time to be heard.
		if detourLoad(w.density(), s) > patientLoad && w.clock.Date().Sub(w.states.of(other).audibility.regained) < 2*w.plan.Period+w.plan.Lag {
			return &silence{lost: w.states.of(other).silence.stopped, stopped: w.states.of(other).silence.stopped}
		}
		return &w.states.of(other).silence
	}
	hearing, beside := w.hearing(sub.Index), new(silence)
	beside.lost = slices.DeleteFunc(w.ledger.SilentIn(s, w.twoSlotsAgo(hearing.now)), func(sensor api.Sensor) bool { return !unexcused(hearing.judge(sensor), w.hasPath(sub, path, sensor)) })
	beside.stopped = slices.DeleteFunc(slices.Clone(beside.lost), func(sensor api.Sensor) bool { return !w.hasStopped(sub, path, hearing, sensor) })
	return beside
}

// hasPath reports whether a sensor in or beside a subregion would be heard if it lived.
func (w *Watcher) hasPath(sub *watched.Subregion, path *passages, sensor api.Sensor) bool {
	return w.stayedClear(sub) && path.reaches(sensor)
}

// hasStopped reports whether a silent sensor's neighbours show that its silence is its own.
func (w *Watcher) hasStopped(sub *watched.Subregion, path *passages, h *hearing, sensor api.Sensor) bool {
	return w.stayedClear(sub) && !w.mayBeStarvedOut(sub, sensor) && path.surrounds(w.plan, sensor) && h.judge(sensor) != missing
}

// unexcused reports whether neither an outage nor worn relays account for a silence.
func unexcused(c certainty, hasPath bool) bool { return c >= missing || c == doubtful && hasPath }

// among returns the sensors that are also in an earlier list, and have not been heard since.
func among(sensors, earlier []api.Sensor) []api.Sensor {
	return slices.DeleteFunc(slices.Clone(sensors), func(s api.Sensor) bool { return !listed(s, earlier) })
}

func listed(sensor api.Sensor, earlier []api.Sensor) bool {
	return slices.ContainsFunc(earlier, func(o api.Sensor) bool {
		return o.Sensor == sensor.Sensor && reflect.DeepEqual(o.LastHeard, sensor.LastHeard)
	})
}

// lostAmong returns those of a subregion's silent sensors for which no outage accounts. Worn relays account for
// none once the path is clear. Until then they account for a third at most, or two thirds if they have little budget to spare.
func (w *Watcher) lostAmong(sub *watched.Subregion, silent []api.Sensor, path *passages) []api.Sensor {
	silent = slices.DeleteFunc(slices.Clone(silent), func(s api.Sensor) bool { return path.alive[roster.SensorID(s.Sensor)] })
	hearing := w.hearing(sub.Index)
	if w.detoured(sub) && w.detourFallsShort(sub, hearing, silent, path) {
		return silent
	}
	var lost, doubted []api.Sensor
	var enclosed map[int]bool
	if len(silent) > 0 && w.detourIsClear(sub, hearing, path) {
		// A run may lie across a border.
		beside := w.beside(sub.Index, func(s int) []api.Sensor { return w.ledger.SilentIn(s, w.plan.WatermarkAt(hearing.now)) })
		enclosed = path.enclosed(w.plan, slices.Concat(silent, beside))
	}
	for _, sensor := range silent {
		switch c := hearing.judge(sensor); {
		case unexcused(c, w.hasPath(sub, path, sensor)) || listed(sensor, w.states.of(sub).silence.lost) || enclosed[sensor.Sensor]:
			lost = append(lost, sensor)
		case c == doubtful:
			doubted = append(doubted, sensor)
		}
	}
	thirds := 1
	if detourLoad(w.density(), sub.Index) > promptLoad {
		thirds = 2
	}
	if 3*(len(lost)+len(doubted)) >= thirds*w.density().In(sub.Index) {
		return append(lost, doubted...)
	}
	return lost
}

// twoSlotsAgo returns since when a sensor must have owed a slot to have missed two in a row: one may still be on its way.
// With very short periods both may be, in the open batch of a node that has just been cut off.
func (w *Watcher) twoSlotsAgo(now roster.Time) roster.Time {
	return min(w.plan.WatermarkAt(now).Add(-w.plan.Period), now.Add(-w.replyLasts()-roster.BatchWait-2*steady.Moment))
}

// SilentIn returns those that were last heard in an owned subregion.
func (w *Watcher) SilentIn(now roster.Time, s int) (silent []api.Sensor, clustered bool) {
	since := w.twoSlotsAgo(now)
	silent = w.ledger.SilentIn(s, since)
	if len(silent) == 0 {
		return nil, false
	} else if alarm.Clustered(w.density(), now, s, silent, nil) { // in an outage, which spares listing the neighbours' hundreds
		return silent, true
	}
	beside := w.beside(s, func(other int) []api.Sensor { return w.ledger.SilentIn(other, since) })
	return silent, alarm.Clustered(w.density(), now, s, silent, beside)
}

// beside joins some sensors of each neighbour of subregion s.
func (w *Watcher) beside(s int, in func(subregion int) []api.Sensor) (beside []api.Sensor) {
	for other := range w.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		if other != s {
			beside = append(beside, in(other)...)
		}
	}
	return beside
}
