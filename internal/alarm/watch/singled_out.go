package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
)

// A flood can silence a whole subregion whose node is out, and its alarm's cells then count every sensor, dead or alive. A drowning passes none of
// those steps. But rolls often still come, or come again, and name all but the drowned. So those that they single out have
// a row of their own. It only adds, as all rolls do. See journal/roll-call.md.

// watchSingledOut raises that row beside a far larger silence, even one that was cleared. It returns its finding, or nil.
// The row ends with the outage if the other then stands, since that has its sensors too.
func (w *Watcher) watchSingledOut(sub *watched.Subregion, silent, absent []api.Sensor, path *passages) *alarm.Finding {
	if !w.outOfTouch(sub) {
		if sub.Alarms.Standing(api.Silence, "") != nil {
			w.office.End(sub, api.Silence, alarm.SingledOut)
		}
		return nil
	}
	call := &w.states.of(sub).rollCall
	// Only a roll that names one takes it off the list: while none come, nobody is absent.
	call.told = slices.DeleteFunc(call.told, func(s api.Sensor) bool {
		return w.clock.Date().Sub(w.host.Rolls().Answered(roster.SensorID(s.Sensor))) < w.betweenAnswers()
	})
	singled, fewest := w.singledOut(sub, silent, absent, path), alarm.FewestSingledOut(w.density(), sub.Index)
	if len(singled) < fewest || !w.lostInCrowd(sub, len(singled)) {
		return nil
	}
	f := alarm.SingledOutFinding(sub.Index, len(singled))
	f.KM = alarm.LastHeardAt(singled)
	w.locate(&f, sub, singled)
	w.tellSingledOut(sub, f, singled, fewest)
	return &f
}

// tellSingledOut opens the row, and opens it anew once enough are singled out that it has not told of. It goes by
// who they are, since a group that was only cut off for a while must not hide a drowning of its own size.
func (w *Watcher) tellSingledOut(sub *watched.Subregion, f alarm.Finding, singled []api.Sensor, fewest int) {
	call, open := &w.states.of(sub).rollCall, sub.Alarms.Standing(api.Silence, alarm.SingledOut)
	if open != nil {
		last := open.LastRaise(alarm.SingledOut)
		// A replica has just told of the same ones, or an earlier start has of as many.
		if w.clock.Date().Sub(last.At).Abs() < rollSlack || call.told == nil && f.Size < last.Size+fewest {
			call.told = slices.Clone(singled)
		}
		if len(singled)-len(among(singled, call.told)) < fewest {
			return
		}
		w.office.End(sub, api.Silence, alarm.SingledOut)
	}
	call.told = slices.Clone(singled)
	w.office.Raise(sub, f)
}

// lostInCrowd reports whether a silence that has not ended has counted half of its subregion, and far more than so many sensors.
func (w *Watcher) lostInCrowd(sub *watched.Subregion, count int) bool {
	if sub.Alarms.Unended(api.Silence, "") == 0 {
		return false
	}
	for _, e := range slices.Backward(sub.Alarms.OfKind(api.Silence)) {
		if e.LastRaise("") != nil {
			return e.FarOutnumbers(max(count, w.density().In(sub.Index)/3))
		}
	}
	return false
}

// singledOut returns those of the absent that have missed three rolls while there was word of most others.
// A radio that is failing or recovering leaves groups of the living out for a roll or two.
func (w *Watcher) singledOut(sub *watched.Subregion, silent, absent []api.Sensor, path *passages) []api.Sensor {
	date, call := w.clock.Date(), &w.states.of(sub).rollCall
	carried := func(s api.Sensor) bool { return path.alive[roster.SensorID(s.Sensor)] }
	unnamed := 0
	for _, s := range silent {
		if !carried(s) && date.Sub(w.host.Rolls().Answered(roster.SensorID(s.Sensor))) > 3*w.betweenAnswers()/2 {
			unnamed++
		}
	}
	if 2*unnamed > w.density().In(sub.Index) || call.faint > date {
		call.faint = date
	}
	// This counts from the first sound roll, so two more make three.
	if date.Sub(call.faint) < 2*w.betweenAnswers() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(absent), carried)
}
