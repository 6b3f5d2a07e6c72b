package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// No order changes the past. A retirement excuses the slots from its order to
// the next enrolment, and only if the sensor is heard in none of them: one that
// is heard was measuring all along, and what else it measured is missing.

// Verb is what an order does. It is a stored format.
type Verb uint8

// The verbs. Of two orders given at the same instant, the later verb counts.
const (
	Retire Verb = iota + 1
	Enroll
	// Void ends the retirements that stand at its time, as if they had never
	// been ordered. The control center gives it when it hears the sensor, so that
	// the excuse stays void once that report has expired. One at time 0 likewise
	// ends a spare's excuse: see HeardSpares.
	Void
	// Revoke excuses every slot from its first, whatever is ordered or heard.
	Revoke
)

// Order changes which slots a sensor owes. It is a stored format.
type Order struct {
	Sensor roster.SensorID
	Verb   Verb
	// At is when it was given. Orders count in this sequence, however they arrive.
	At roster.Time
	// First is the first slot that it governs. In a Void it is the one by which the sensor had been heard.
	First roster.Period
}

// orderBook is the orders about one sensor, and what follows from them.
type orderBook struct {
	member int
	// orders are distinct, and sorted by At, Verb and First. The fields below are derived from
	// them.
	orders []Order
	// enrolled is the first slot of the first enrolment, or MaxPeriods.
	enrolled roster.Period
	// heard is a slot in which a spare was heard before any enrolment, or MaxPeriods.
	heard roster.Period
	// revoked is the first slot of a revocation, or MaxPeriods.
	revoked roster.Period
	// retirements are those that no order has made void, earliest first.
	retirements []retirement
	// excused is the slots that are not owed: those of each retirement during which the sensor
	// was never heard, and all from a revocation on.
	excused []run
}

type retirement struct {
	run
	ordered roster.Time
}

func (b *orderBook) add(o Order) {
	if slices.Contains(b.orders, o) {
		return
	}
	b.orders = append(b.orders, o)
	slices.SortFunc(b.orders, func(x, y Order) int {
		return cmp.Or(cmp.Compare(x.At, y.At), cmp.Compare(x.Verb, y.Verb), cmp.Compare(x.First, y.First))
	})
	// Walk from the newest order back, so that the enrolment or Void that ends a retirement is
	// seen before the retirement is.
	b.retirements, b.enrolled = nil, roster.MaxPeriods
	first, void := roster.Period(roster.MaxPeriods), false
	b.revoked, b.heard = roster.MaxPeriods, roster.MaxPeriods
	for _, o := range b.orders {
		if o.Verb == Revoke {
			b.revoked = min(b.revoked, o.First)
		} else if o.Verb == Void && o.At == 0 {
			b.heard = min(b.heard, o.First)
		}
	}
	for _, o := range slices.Backward(b.orders) {
		if o.Verb == Revoke {
			continue
		}
		if o.Verb == Void {
			// Its author may not have known of the order that had ended the retirement by then.
			void = void || o.First < min(b.enrolled, b.revoked)
			continue
		}
		// An order that was delayed on its way takes effect no later than any that was given
		// after it.
		first = min(first, o.First)
		if o.Verb == Enroll {
			b.enrolled, void = first, false
			continue
		}
		r := retirement{run{first, roster.MaxPeriods}, o.At}
		if end := min(b.enrolled, b.revoked); end < roster.MaxPeriods {
			r.Last = end - 1
		}
		if !void && !r.empty() {
			b.retirements = append(b.retirements, r)
		}
	}
	slices.Reverse(b.retirements)
}

// retiredIn reports whether a period lies in a retirement that is not void. The book may be nil.
func (b *orderBook) retiredIn(p roster.Period) bool {
	return b != nil && slices.ContainsFunc(b.retirements, func(r retirement) bool { return r.First <= p && p <= r.Last })
}

// review works out which retirements the sensor's track leaves standing.
func (b *orderBook) review(t track) {
	b.excused = b.excused[:0]
	for _, r := range b.retirements {
		if !t.heardIn(r.run) {
			b.excused = append(b.excused, r.run)
		}
	}
	if b.revoked < roster.MaxPeriods {
		b.excused = append(b.excused, run{b.revoked, roster.MaxPeriods})
	}
}

// NewOrder makes an order that was given at one time and is carried out now.
func (l *Ledger) NewOrder(given, now roster.Time, id roster.SensorID, verb Verb) Order {
	home, member := l.plan.Home(id)
	sub := l.subregion(home)
	if book := sub.orders[id]; book != nil && given == now {
		// It has not waited, so it follows every order known, whichever clock dated that.
		given = max(given, book.orders[len(book.orders)-1].At+1)
	}
	due := l.plan.LastDue(id, max(now, l.Reported()))
	if last := sub.Tracks[member].last(); verb == Retire && last != nil && last.Period > due {
		due++ // the sensor's clock is a little ahead of this one
	}
	return Order{Sensor: id, Verb: verb, At: given, First: due + 1}
}

// Overtaken reports whether an operator is known to have ordered otherwise since.
func (l *Ledger) Overtaken(o Order) bool {
	home, _ := l.plan.Home(o.Sensor)
	book := l.subregion(home).orders[o.Sensor]
	return book != nil && slices.ContainsFunc(book.orders, func(later Order) bool {
		return later.At > o.At && later.Verb != o.Verb && later.Verb != Void
	})
}

// Excuses reports whether a retirement stands: it is not void, and its sensor has not been heard since.
func (l *Ledger) Excuses(o Order) bool {
	home, _ := l.plan.Home(o.Sensor)
	book := l.subregion(home).orders[o.Sensor]
	return book != nil && slices.ContainsFunc(book.retirements, func(r retirement) bool { return r.ordered == o.At && slices.Contains(book.excused, r.run) })
}

// Obey applies an order. Orders are not checkpointed: the caller keeps them.
func (l *Ledger) Obey(o Order) {
	if !l.plan.Exists(o.Sensor) {
		return // it is of a later plan, and is obeyed once the process has reopened
	}
	home, member := l.plan.Home(o.Sensor)
	if !l.homes.Contains(home) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	sub := l.subregion(home)
	if sub.orders[o.Sensor] == nil {
		sub.orders[o.Sensor] = &orderBook{member: member}
	}
	sub.orders[o.Sensor].add(o)
	if o.Verb == Retire {
		for s := range l.plan.Around(home).All {
			l.weighAgain(s, o.First)
		}
	}
	l.reindex(sub, o.Sensor, member)
}

// Voids returns a Void order for each retirement that the verified reports
// contradicts, if the sensor's home is owned.
func (l *Ledger) Voids(all []Verified) (orders []Order) {
	check := func(slot roster.Slot, until roster.Period) {
		home, _ := l.plan.Home(slot.Sensor)
		if !l.owned.Contains(home) || l.subregion(home).orders[slot.Sensor] == nil {
			return
		}
		for _, r := range l.subregion(home).orders[slot.Sensor].retirements {
			if slot.Period < r.First || until > r.Last {
				continue
			}
			if i := slices.IndexFunc(orders, func(o Order) bool { return o.Sensor == slot.Sensor && o.At == r.ordered }); i >= 0 {
				orders[i].First = min(orders[i].First, until)
			} else {
				orders = append(orders, Order{Sensor: slot.Sensor, Verb: Void, At: r.ordered, First: until})
			}
		}
	}
	for _, t := range all {
		if t.HasReading {
			check(t.Slot, t.Period)
		} else if !t.Revoked {
			// It was made between this slot and the next, so perhaps after an enrolment.
			check(t.Slot, t.Period+1)
		}
		for _, claims := range [...][]report.Claim{t.Earlier, t.Witnessed} {
			for _, c := range claims {
				check(c.Slot, c.Period)
			}
		}
	}
	return orders
}

// UnfiledVoids is Voids for all that the tracks hold, however that came: in a sealed segment, or before the retirement was known.
func (l *Ledger) UnfiledVoids() (orders []Order) {
	for s := range l.owned.All {
		sub := l.subregion(s)
		for id, book := range sub.orders {
			t := sub.Tracks[book.member]
			for _, r := range book.retirements {
				if t.heardIn(r.run) {
					orders = append(orders, Order{Sensor: id, Verb: Void, At: r.ordered, First: max(r.First, t[t.from(r.First)].First.Period)})
				}
			}
		}
	}
	slices.SortFunc(orders, func(a, b Order) int { return cmp.Or(cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.At, b.At)) })
	return orders
}

// inService returns a whole run of silence without the time before the sensor was added,
// or in which a spare had been neither enrolled nor heard.
func (l *Ledger) inService(book *orderBook, id roster.SensorID, quiet run) run {
	if l.plan.Spare(id) && quiet.First == 0 {
		quiet.First = roster.MaxPeriods
		if book != nil {
			quiet.First = min(book.enrolled, book.heard)
		}
	}
	quiet.First = max(quiet.First, l.plan.FirstPeriod(id))
	return quiet
}

// owed yields, in order, the parts of a run that no retirement excuses.
func (b *orderBook) owed(r run, yield func(run)) {
	if b != nil {
		for _, excused := range b.excused {
			if before := r.within(run{0, excused.First - 1}); !before.empty() {
				yield(before)
			}
			r.First = max(r.First, excused.Last+1)
		}
	}
	if !r.empty() {
		yield(r)
	}
}
