package office

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// A part of the network that has missed a token's revocation still takes its actions. Those
// that hide something are withdrawn once the parts meet: an acknowledgement, a clear and a
// retirement. The withdrawal is a record too, so it stands wherever the action is known.
// So are those of a lost network that a captured node has kept, unless the backup had them.

// asker is the token that asked for an action. It is a stored format.
type asker struct {
	revision.Bearer
	Era revision.Era
	// Latest is set if the action may have been taken after its date, up to this time.
	Latest api.Time `cbor:",omitempty"`
}

// withdrawer holds the actions of owned subregions against the revisions.
type withdrawer struct {
	book    *revision.Book
	office  *Office
	clock   view.Clock
	process view.Process

	actions []askedAction
	// timed has those whose true dates this process has yet to file, and trueDates those that any has.
	timed     []timedAction
	trueDates map[api.Action]api.Time
	// undated has the acknowledgements that await one. uncheckedAt is when the process could last not have told one itself.
	undated     []undatedAction
	uncheckedAt steady.Time
	// saved has each replica's word on how much of a subregion's office log an era's backup had.
	saved map[savedLog][]signedlog.Vector
	// The first judged of the actions stand under the revisions in state.
	judged int
	state  *revision.State
}

type askedAction struct {
	sub *view.Subregion
	in  signedlog.Head
	// These are its Record's.
	Action *api.Action
	Asker  *asker
	Event  *alarm.Event
	Order  *ledger.Order
}

// nobody is the asker in earlier releases, which named none and had no eras.
var nobody asker

type savedLog struct {
	subregion int
	era       revision.Era
}

// asker returns nil for an action that came with no token, before any restore.
func (w *withdrawer) asker(by *revision.Bearer) *asker {
	switch era := w.book.State().Era; {
	case by != nil:
		return &asker{Bearer: *by, Era: era}
	case era != 0:
		return &asker{Era: era}
	}
	return nil
}

// hides reports whether a record is an acknowledgement, a clear or a retirement.
func (r *Record) hides() bool {
	return r.Action != nil && (r.Event != nil && (r.Event.Step == alarm.Acknowledge || r.Event.Step == alarm.Clear) || r.Order != nil && r.Order.Verb == ledger.Retire)
}

// note takes every record of an owned subregion, with its batch.
func (w *withdrawer) note(sub *view.Subregion, in signedlog.Head, r Record) {
	if r.hides() {
		a := askedAction{sub, in, r.Action, cmp.Or(r.Asker, &nobody), r.Event, r.Order}
		w.actions = append(w.actions, a)
		w.noteMoment(a)
	}
	if d := r.TrueDate; d != nil {
		w.trueDates[d.Action], w.judged = max(w.trueDates[d.Action], d.At), 0
	}
	if r.Saved != nil {
		log := savedLog{sub.Index, r.Saved.Era}
		w.saved[log], w.judged = append(w.saved[log], r.Saved.Records), 0
	}
}

// lost reports whether an action was taken in a lost network, after its backup. If that had nothing of its subregion, any may have been.
func (w *withdrawer) lost(a askedAction) bool {
	words := w.saved[savedLog{a.sub.Index, w.state.Era}]
	if len(words) == 0 {
		return a.Asker.Era < w.state.Era && w.state.BackupLacks(w.state.Era, w.office.plan, a.sub.Index)
	}
	had := func(v signedlog.Vector) bool { return v.Covers(signedlog.Vector{a.in}) }
	return a.Asker.Era != w.state.Era && !slices.ContainsFunc(words, had)
}

// review judges what is new, or everything if the revisions have changed.
func (w *withdrawer) review() {
	w.redate()
	w.giveUpDating()
	if state := w.book.State(); state != w.state {
		w.state, w.judged = state, 0
	}
	for ; w.judged < len(w.actions); w.judged++ {
		if a := w.actions[w.judged]; a.Asker.Era == w.state.Era && w.state.Disowns(a.Asker.Bearer, w.takenAt(*a.Action)) {
			w.withdraw(a, fmt.Sprintf("came from token %q, which had been revoked or replaced", a.Asker.Name))
		} else if w.lost(a) {
			w.withdraw(a, "was made in the lost network, after the backup that this one was restored from")
		}
	}
}

// withdraw is the same at every replica, so the operator log shows it once.
func (w *withdrawer) withdraw(a askedAction, why string) {
	entry := api.Action{At: a.Action.At + 1, What: api.VerbWithdraw, Subject: a.Action.Subject, By: "control center",
		Comment: fmt.Sprintf("the %s %s", a.Action.What, why)}
	switch {
	case slices.Contains(w.office.logs.Of(a.sub).actions, entry):
	case a.Event != nil:
		undo := *a.Event
		undo.Step = alarm.Withdraw
		w.office.Record(a.sub, Record{Action: &entry, Event: &undo}, nil)
	default:
		undo := *a.Order
		undo.Verb = ledger.Void
		if r := (Record{Action: &entry, Order: &undo}); w.isHome(a.sub, undo.Sensor) {
			w.office.recordOrder(r, nil)
		} else {
			w.office.Record(a.sub, r, nil)
		}
	}
}

// isHome is false for a sensor that only a lost network had, even if its id has been given out again elsewhere.
func (w *withdrawer) isHome(sub *view.Subregion, id roster.SensorID) bool {
	if !w.office.plan.Exists(id) {
		return false
	}
	home, _ := w.office.plan.Home(id)
	return home == sub.Index
}
