package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/revision"
)

// A part of the network that has missed a token's revocation still takes its actions. Those
// that hide something are withdrawn once the parts meet: an acknowledgement, a clear and a
// retirement. The withdrawal is a record too, so it stands wherever the action is known.

// asker is the token that asked for an action. It is a stored format.
type asker struct {
	revision.Bearer
	Era revision.Era
}

// withdrawer holds the actions of owned subregions against the revisions.
type withdrawer struct {
	book   *revision.Book
	office *office

	actions []askedAction
	// The first judged of the actions stand under the revisions in state.
	judged int
	state  *revision.State
}

type askedAction struct {
	sub *subregion
	record
}

// asker returns nil for an action that came with no token.
func (w *withdrawer) asker(by *revision.Bearer) *asker {
	if by == nil {
		return nil
	}
	return &asker{*by, w.book.State().Era}
}

func (w *withdrawer) note(sub *subregion, r record) {
	w.actions = append(w.actions, askedAction{sub, r})
}

// review judges what is new, or everything if the revisions have changed.
func (w *withdrawer) review() {
	if state := w.book.State(); state != w.state {
		w.state, w.judged = state, 0
	}
	for ; w.judged < len(w.actions); w.judged++ {
		if a := w.actions[w.judged]; a.Asker.Era == w.state.Era && w.state.Disowns(a.Asker.Bearer, a.Action.At) {
			w.withdraw(a)
		}
	}
}

// withdraw is the same at every replica, so the operator log shows it once.
func (w *withdrawer) withdraw(a askedAction) {
	entry := api.Action{At: a.Action.At + 1, What: api.VerbWithdraw, Subject: a.Action.Subject, By: "control center",
		Comment: fmt.Sprintf("the %s came from token %q, which had been revoked or replaced", a.Action.What, a.Asker.Name)}
	switch {
	case slices.Contains(a.sub.actions, entry):
	case a.Event != nil:
		undo := *a.Event
		undo.Step = alarm.Withdraw
		w.office.record(a.sub, record{Action: &entry, Event: &undo}, nil)
	default:
		undo := *a.Order
		undo.Verb = ledger.Void
		w.office.recordOrder(record{Action: &entry, Order: &undo}, nil)
	}
}
