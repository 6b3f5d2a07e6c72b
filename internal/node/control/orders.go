package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// PromptWithin is less than a client waits before it asks another replica, so
// no action can have followed one that is carried out so soon.
const PromptWithin = time.Second

// given returns the time by which an action counts among others: now, unless
// it has waited since the control center took it.
func (t *timekeeping) given(a api.Action) roster.Time {
	if taken := roster.TimeOf(a.At.UTC()); a.At != 0 && t.Date().Sub(taken) > PromptWithin {
		return taken
	}
	return t.Date()
}

var verbs = map[string]ledger.Verb{api.VerbRetire: ledger.Retire, api.VerbEnroll: ledger.Enroll}

// ErrNoTime refuses an order while the clock is not known to be in step. The
// process's time may then be late, and an order dated by it would change the past.
var ErrNoTime = errors.New("this control process cannot tell the time, so it takes no order: ask again, or ask another")

// ErrOrderWaits refuses the repeat of an order that is one of many still on their way to storage. Each repeat is
// filed again, so on a narrow link they would queue behind each other until none was confirmed in time.
var ErrOrderWaits = errors.New("the same order is filed already, and waits among many to be confirmed: ask again")

// manyWaiting is more unconfirmed records than an operator causes who gives one order at a time.
const manyWaiting = 64

// ReadOrders calls done, under the lock, once the holders of a sensor's home have been read afresh, as far as they answer. An order
// follows those that are known, so it must come after that: another replica may just have confirmed one, by a clock that is a little ahead.
func (n *Node) ReadOrders(now roster.Time, home int, done func()) {
	n.lock(now)
	defer n.mu.Unlock()
	n.beginLocked(&PendingQuery{query: query.Query{Subregions: []int{home}}, arrived: now, everyHolder: true, ready: done})
}

// ActOnSensor retires or enrolls a sensor. It calls confirmed once the action is on two disks,
// and an enrolment on enough of those of every subregion where the sensor can be: see pendingRecord.safe.
func (n *Node) ActOnSensor(now roster.Time, id roster.SensorID, a api.Action, by *revision.Bearer, confirmed func()) error {
	return n.ActOnSensorInTurn(now, id, &a, by, confirmed)
}

// ActOnSensorInTurn is ActOnSensor, and leaves the action with the date that it has in the log.
func (n *Node) ActOnSensorInTurn(now roster.Time, id roster.SensorID, a *api.Action, by *revision.Bearer, confirmed func()) error {
	verb, known := verbs[a.What]
	if !known {
		return fmt.Errorf("cannot %q a sensor: use retire or enroll", a.What)
	}
	if !n.Plan.Exists(id) {
		return fmt.Errorf("sensor %d is not in the roster", id)
	}
	home, _ := n.Plan.Home(id)
	if !n.layout.owned.Contains(home) {
		return fmt.Errorf("sensor %d belongs to another control shard", id)
	}
	n.lock(now)
	defer n.mu.Unlock()
	if n.ledger.Revoked(id) {
		return fmt.Errorf("sensor %d has been revoked, and nothing brings it back: enroll a spare in its place", id)
	}
	if n.clock.Verdict() != clock.InStep {
		return ErrNoTime
	}
	order := n.ledger.NewOrder(n.clock.given(*a), n.clock.Date(), id, verb)
	if n.ledger.Overtaken(order) {
		return fmt.Errorf("sensor %d has had another order while this one waited, so this one is dropped", id)
	}
	if undoneSince(*a, n.layout.subregion(home).actions) {
		return fmt.Errorf("this request_id has been carried out, and sensor %d has had another order since: give a new one to undo that", id)
	}
	if first, ordered, repeated := n.layout.subregion(home).firstTry(*a); !repeated {
		a.At = dateInTurn(*a, n.layout.subregion(home).actions)
	} else if *a, order = first, ordered; verb == ledger.Retire && !n.ledger.Excuses(order) {
		return fmt.Errorf("this request_id has been carried out, and that retirement of sensor %d no longer stands: give a new one to retire it again", id)
	}
	if n.office.waitsAmongMany(order) {
		return ErrOrderWaits
	}
	r := record{Action: new(*a), Order: &order}
	if verb == ledger.Retire {
		r.Asker = n.withdrawer.asker(by)
	}
	n.office.recordOrder(r, confirmed)
	return nil
}

func (sub *subregion) noteAction(a api.Action, order *ledger.Order) {
	sub.actions = append(sub.actions, a)
	if order != nil && a.RequestID != "" {
		if sub.ordered == nil {
			sub.ordered = map[api.Action]ledger.Order{}
		}
		sub.ordered[a] = *order
	}
}

// firstTry returns what an earlier try of a request has ordered. A repeat files just that again, so as to have it confirmed.
func (sub *subregion) firstTry(a api.Action) (first api.Action, order ledger.Order, found bool) {
	if i := slices.IndexFunc(sub.actions, a.Repeats); i >= 0 {
		first = sub.actions[i]
		order, found = sub.ordered[first]
	}
	return first, order, found
}

// dateInTurn dates an action after those that it countermands. Two clocks that are both in step may differ by more than the time between them.
func dateInTurn(a api.Action, log []api.Action) api.Time {
	at := a.At
	for _, earlier := range log {
		if earlier.Subject == a.Subject && earlier.What != a.What && earlier.At.UTC().Sub(a.At.UTC()) <= 2*clock.Tolerance {
			at = max(at, earlier.At+1)
		}
	}
	return at
}

// waitsAmongMany reports whether many records are unconfirmed, and one of them orders the same and has not been countermanded.
func (o *office) waitsAmongMany(order ledger.Order) bool {
	return len(o.unconfirmed) >= manyWaiting && slices.ContainsFunc(o.unconfirmed, func(f *pendingRecord) bool {
		return f.order != nil && f.order.Sensor == order.Sensor && f.order.Verb == order.Verb && !o.ledger.Overtaken(*f.order)
	})
}

// recordOrder files an order at its sensor's home. A query waits only for its own subregion's
// logs, so an order that ends an excuse goes in that of every subregion where the sensor can be.
// It is confirmed once each of them has confirmed it.
func (o *office) recordOrder(r record, confirmed func()) {
	home, _ := o.plan.Home(r.Order.Sensor)
	logs := o.plan.Around(home)
	if r.Order.Verb == ledger.Retire {
		logs = roster.Span{First: home, Last: home}
	}
	var each func()
	if awaited := logs.Len(); confirmed != nil {
		each = func() {
			if awaited--; awaited == 0 {
				confirmed()
			}
		}
	}
	for s := range logs.All {
		if s != home {
			o.record(o.layout.subregion(s), record{Order: r.Order}, each)
		}
	}
	o.record(o.layout.subregion(home), r, each)
}

// undoneSince reports whether an order repeats a request that an operator has since countermanded.
func undoneSince(a api.Action, log []api.Action) bool {
	i := slices.IndexFunc(log, a.Repeats)
	return i >= 0 && slices.ContainsFunc(log, func(o api.Action) bool {
		return o.Subject == a.Subject && o.What != a.What && verbs[o.What] != 0 && o.At >= log[i].At
	})
}
