package office

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

// PromptWithin is less than a client waits before it asks another replica, so
// no action can have followed one that is carried out so soon.
const PromptWithin = time.Second

// given returns the time by which an action counts among others: now, unless
// it has waited since the control center took it.
func (o *Office) given(a api.Action) roster.Time {
	if taken := roster.TimeOf(a.At.UTC()); a.At != 0 && o.clock.Date().Sub(taken) > PromptWithin {
		return taken
	}
	return o.clock.Date()
}

var verbs = map[string]ledger.Verb{api.VerbRetire: ledger.Retire, api.VerbEnroll: ledger.Enroll}

// ErrNoTime refuses an order while the clock is not known to be in step. The
// process's time may then be late, and an order dated by it would change the past.
var ErrNoTime = errors.New("this control process cannot tell the time, so it takes no order: ask again, or ask another")

// operatorLog is what operators have done in one subregion.
type operatorLog struct {
	actions []api.Action
	// ordered has the order of each action that gave one, and has a request id.
	ordered map[api.Action]ledger.Order
}

func (l *operatorLog) noteAction(a api.Action, order *ledger.Order) {
	l.actions = append(l.actions, a)
	if order != nil && a.RequestID != "" {
		if l.ordered == nil {
			l.ordered = map[api.Action]ledger.Order{}
		}
		l.ordered[a] = *order
	}
}

// firstTry returns what an earlier try of a request has ordered. A repeat files just that again, so as to have it confirmed.
func (l *operatorLog) firstTry(a api.Action) (first api.Action, order ledger.Order, found bool) {
	if i := slices.IndexFunc(l.actions, a.Repeats); i >= 0 {
		first = l.actions[i]
		order, found = l.ordered[first]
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

// recordOrder files an order at its sensor's home. A query waits only for its own subregion's
// logs, so an order that ends an excuse goes in that of every subregion where the sensor can be.
// It is confirmed once each of them has confirmed it.
func (o *Office) recordOrder(r Record, confirmed func()) {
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
			o.Record(o.layout.Subregion(s), Record{Order: r.Order}, each)
		}
	}
	o.Record(o.layout.Subregion(home), r, each)
}

// undoneSince reports whether an order repeats a request that an operator has since countermanded.
func undoneSince(a api.Action, log []api.Action) bool {
	i := slices.IndexFunc(log, a.Repeats)
	return i >= 0 && slices.ContainsFunc(log, func(o api.Action) bool {
		return o.Subject == a.Subject && o.What != a.What && verbs[o.What] != 0 && o.At >= log[i].At
	})
}

// ActOnSensor retires or enrolls a sensor, and leaves the action with the date that it has in the log.
func (o *Office) ActOnSensor(id roster.SensorID, a *api.Action, by *revision.Bearer, confirmed func()) error {
	verb, known := verbs[a.What]
	if !known {
		return fmt.Errorf("cannot %q a sensor: use retire or enroll", a.What)
	}
	if !o.plan.Exists(id) {
		return fmt.Errorf("sensor %d is not in the roster", id)
	}
	home, _ := o.plan.Home(id)
	if !o.layout.Owned.Contains(home) {
		return fmt.Errorf("sensor %d belongs to another control shard", id)
	}
	if o.ledger.Revoked(id) {
		return fmt.Errorf("sensor %d has been revoked, and nothing brings it back: enroll a spare in its place", id)
	}
	if o.clock.Verdict() != clock.InStep {
		return ErrNoTime
	}
	order := o.ledger.NewOrder(o.given(*a), o.clock.Date(), id, verb)
	if o.ledger.Overtaken(order) {
		return fmt.Errorf("sensor %d has had another order while this one waited, so this one is dropped", id)
	}
	log := o.logs.Of(o.layout.Subregion(home))
	if undoneSince(*a, log.actions) {
		return fmt.Errorf("this request_id has been carried out, and sensor %d has had another order since: give a new one to undo that", id)
	}
	if first, ordered, repeated := log.firstTry(*a); !repeated {
		a.At = dateInTurn(*a, log.actions)
	} else if *a, order = first, ordered; verb == ledger.Retire && !o.ledger.Excuses(order) {
		return fmt.Errorf("this request_id has been carried out, and that retirement of sensor %d no longer stands: give a new one to retire it again", id)
	}
	if o.orderWaits(order) {
		return ErrOrderWaits
	}
	r := Record{Action: new(*a), Order: &order}
	if verb == ledger.Retire {
		r.Asker = o.withdrawer.asker(by)
	}
	o.recordOrder(r, confirmed)
	return nil
}

// RecordOrder files an order that no operator has given.
func (o *Office) RecordOrder(order ledger.Order) { o.recordOrder(Record{Order: &order}, nil) }
