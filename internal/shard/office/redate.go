package office

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// While the replicas' clocks differ and storage is out, an acknowledgement gets the earliest date. That may be
// before its token's end, though it came after. So each replica that sees it taken notes the moment,
// and files the true date once its clock has been checked. If they have all restarted by then, the latest date counts:
// an alarm that asks again does less harm than one that a thief has silenced.

// trueDate is when an action was taken, or else the latest that it can have been, if its date was in doubt. It is a stored format.
type trueDate struct {
	Action api.Action
	At     api.Time
}

// timedAction is one whose date is in doubt, with the moment at which it was taken.
type timedAction struct {
	askedAction
	view.Moment
}

// undatedAction is an acknowledgement whose true date has been awaited since a given time.
type undatedAction struct {
	askedAction
	since steady.Time
}

// doubtDate gives an asker the latest that the time can be, if that is well after its action's date.
func (w *withdrawer) doubtDate(by *asker, a api.Action) *asker {
	if latest := w.clock.Latest(); by != nil && latest.Sub(roster.TimeOf(a.At.UTC())) > clock.Tolerance {
		by.Latest = latest.Stamp()
	}
	return by
}

// noteMoment keeps the present as an action's, if its date is in doubt and it has only just been taken.
func (w *withdrawer) noteMoment(a askedAction) {
	if a.Asker.Latest != 0 && a.Action.What == api.VerbAck { // other actions have checked dates
		w.undated = append(w.undated, undatedAction{a, w.clock.Steady()})
	}
	if a.Asker.Latest != 0 && w.process.Ready() && w.clock.Latest().Sub(roster.TimeOf(a.Asker.Latest.UTC())).Abs() <= clock.Tolerance {
		w.timed = append(w.timed, timedAction{a, w.clock.Moment()})
	}
}

// redate files the true dates, once they can be told.
func (w *withdrawer) redate() {
	w.timed = slices.DeleteFunc(w.timed, func(a timedAction) bool {
		if !w.clock.Seconded() || !w.clock.MayDate(a.Now) {
			return false
		}
		at := min(w.clock.DateOf(a.Moment).Stamp(), a.Asker.Latest)
		if _, filed := w.trueDates[*a.Action]; !filed || at.UTC().Sub(w.takenAt(*a.Action).UTC()) > clock.Tolerance {
			w.office.Record(a.sub, Record{TrueDate: &trueDate{*a.Action, at}}, nil)
		}
		return true
	})
}

// giveUpDating files the latest dates for those whose true ones no replica has filed, though storage has been back for a while.
func (w *withdrawer) giveUpDating() {
	now := w.clock.Steady()
	if !w.clock.Seconded() || !w.process.Ready() {
		w.uncheckedAt = now
	}
	w.undated = slices.DeleteFunc(w.undated, func(a undatedAction) bool {
		if _, filed := w.trueDates[*a.Action]; filed {
			return true
		}
		if now.Sub(max(a.since, w.uncheckedAt)) < view.SettleAfter {
			return false
		}
		held := w.clock.Date().Add(-now.Sub(a.since)) // it cannot have been taken after its record was read
		w.office.Record(a.sub, Record{TrueDate: &trueDate{*a.Action, min(a.Asker.Latest, held.Stamp())}}, nil)
		return true
	})
}

// takenAt returns the date by which an action is judged.
func (w *withdrawer) takenAt(a api.Action) api.Time { return max(a.At, w.trueDates[a]) }
