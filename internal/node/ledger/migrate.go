package ledger

import (
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// Discard returns the changes that delete a saved ledger, but for its floor.
// Reading the logs again then rebuilds it.
func Discard() (changes []disk.Change) {
	for _, table := range []byte{tablePage, tableSubregion, tableRuns} {
		changes = append(changes, disk.Change{Key: []byte{table}, End: []byte{table + 1}})
	}
	return changes
}

// dropOldIndex deletes the summaries and totals that releases up to 0.4.0 kept. Queries make the present index as they need it.
func (h *history) dropOldIndex(s int) {
	for _, table := range []byte("UVWX") {
		disk.Clear(h.disk, key(table, s), disk.End(key(table, s)))
	}
}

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
