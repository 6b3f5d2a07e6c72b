package office

import (
	"errors"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
)

// ErrOrderWaits refuses the repeat of an action that is one of many still on their way to storage. Each repeat is filed again. On a narrow
// link they would queue behind each other until none was confirmed in time, and those of a long outage would be a backlog for every holder.
var ErrOrderWaits = errors.New("the same order is filed already, and waits among many to be confirmed: ask again")

// manyWaiting is more unconfirmed records than an operator causes who gives one order at a time.
const manyWaiting = 64

// orderWaits reports whether many records are unconfirmed or pending, and one of them orders the same and still stands.
func (o *Office) orderWaits(order ledger.Order) bool {
	same := func(filed *ledger.Order) bool {
		return filed != nil && filed.Sensor == order.Sensor && filed.Verb == order.Verb && !o.ledger.Overtaken(*filed)
	}
	return len(o.unconfirmed) >= manyWaiting && slices.ContainsFunc(o.unconfirmed, func(f *pendingRecord) bool { return same(f.order) }) ||
		o.pending.amongMany(func(_ int, r Record) bool {
			return same(r.Order) && (order.Verb == ledger.Enroll || o.ledger.Excuses(*r.Order))
		})
}

// answerWaits reports whether many actions are pending, and one of them says all that an acknowledgement or a clear does.
func (o *Office) answerWaits(subregion int, answer *alarm.Event) bool {
	return o.pending.amongMany(func(in int, r Record) bool {
		return in == subregion && r.Event != nil && sameAnswer(r.Event, answer) &&
			slices.ContainsFunc(o.layout.Subregion(in).Alarms.OfKind(answer.Kind), func(e alarm.Episode) bool { return noNewsSince(e, *r.Action) })
	})
}

func sameAnswer(a, b *alarm.Event) bool {
	return a.Step == b.Step && a.Kind == b.Kind && a.Of == b.Of && a.Action.By == b.Action.By && a.Action.Comment == b.Action.Comment &&
		slices.Equal(a.Shown, b.Shown)
}

// noNewsSince reports whether an episode has an action, and after it only other answers.
func noNewsSince(e alarm.Episode, a api.Action) bool {
	for _, event := range slices.Backward(e.Events) {
		if event.Step != alarm.Acknowledge && event.Step != alarm.Clear {
			break
		}
		if event.Action != nil && *event.Action == a {
			return true
		}
	}
	return false
}

// amongMany reports whether many actions are pending, with such a record among them.
func (p *pendingActions) amongMany(such func(subregion int, r Record) bool) bool {
	if len(p.all) < manyWaiting {
		return false
	}
	for a, r := range p.all {
		if such(a.Subregion, r) {
			return true
		}
	}
	return false
}
