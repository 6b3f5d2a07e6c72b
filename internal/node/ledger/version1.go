package ledger

import "example.com/levee/internal/proto/roster"

// OrderV1 is an order as office logs of format 1 and proofs of version 1 hold it.
type OrderV1 struct {
	Sensor roster.SensorID
	At     roster.Time
	Retire bool
	// Heard is the sensor's newest period when it was retired, or -1.
	Heard roster.Period
}

// Upgrade returns what a stored order means now. A retirement no longer excuses
// the silence before it. An enrolment that no operator gave stood for a sign of life.
func (o OrderV1) Upgrade(plan *roster.Plan, byOperator bool) Order {
	upgraded, next := Order{Sensor: o.Sensor, Verb: Void, At: o.At}, plan.LastDue(o.Sensor, o.At)+1
	switch {
	case o.Retire:
		upgraded.Verb, upgraded.First = Retire, max(next, o.Heard+1)
	case byOperator:
		upgraded.Verb, upgraded.First = Enroll, next
	}
	return upgraded
}

// UseVersion1 has the ledger list silences as it did for a proof of version 1,
// under that proof's orders. They are in order of time for each sensor.
func (l *Ledger) UseVersion1(orders []OrderV1) {
	l.version1 = map[roster.SensorID][]OrderV1{}
	for _, o := range orders {
		l.version1[o.Sensor] = append(l.version1[o.Sensor], o)
		if !o.Retire {
			l.Obey(o.Upgrade(l.plan, true)) // or queries would pass over a spare
		}
	}
}

// silencesV1 appends what version 1 charged of a silence. It went no further
// than one subregion from where the sensor was last heard, and a retirement
// excused all of the silence in which it was ordered.
func (l *Ledger) silencesV1(found []silence, id roster.SensorID, q silentRun, s int, charged run) []silence {
	origin, _ := l.plan.Home(id)
	if q.before != nil {
		origin = int(q.before.Subregion)
	}
	if q.after == nil && (s < origin-1 || s > origin+1) {
		return found
	}
	excused := run{roster.MaxPeriods, roster.MaxPeriods}
	if l.plan.Spare(id) && q.First == 0 {
		excused.First = 0
	}
	for _, o := range l.version1[id] {
		if o.Retire && q.First <= o.Heard+1 && o.Heard < q.Last {
			excused = run{o.Heard + 1, roster.MaxPeriods}
		} else if !o.Retire && excused.First < roster.MaxPeriods {
			excused.Last = min(excused.Last, max(excused.First-1, l.plan.LastDue(id, o.At)))
		}
	}
	(&orderBook{excused: []run{excused}}).owed(charged, func(r run) { found = append(found, silence{id, r}) })
	return found
}
