package ledger

import "example.com/levee/internal/proto/roster"

// Overrides replace some of the ledger's rules, so that the offline verifier can
// recompute an answer that was given under older ones. A control process has none.
type Overrides struct {
	// AnyDistance has Verify keep what a batch says of subregions beyond its log's hearing.
	AnyDistance bool
	// AnyDate has Verify keep a band however far ahead of its report it is dated, and has
	// bands and second versions count for a sensor's slots after its revocation.
	AnyDate bool
	// AnyTerritory charges a silence to subregions that were added after its sensor.
	AnyTerritory bool
	// WithheldByKM leaves out the withheld gaps that are outside a query's km.
	WithheldByKM bool
	// FirstStands keeps the first versions of a slot that arrive, and places its sensor by the first.
	FirstStands bool
	// BeyondFrom replaces what the method of that name gives.
	BeyondFrom *roster.Period
	// Far has all the far fixes beyond each end of a silence, if BeyondFrom is set.
	Far map[roster.Slot][]fix
	// Disputed, unless it is nil, has all the slots whose two versions leave their sensor's place open.
	Disputed map[roster.Slot]bool
	// Excused returns the periods of a silence that are not owed in subregion s. It replaces the orders.
	Excused func(q Silence, s int) (first, last roster.Period)
}

// Silence is a sensor's periods between two in which it was heard.
type Silence struct {
	Sensor      roster.SensorID
	First, Last roster.Period
	// Origin is the subregion where the sensor was heard before, or else its home.
	Origin int
	// Ended is set if the sensor has been heard since.
	Ended bool
}

// Override must be called before anything is entered.
func (l *Ledger) Override(o Overrides) { l.overrides = o }

// book returns orders that excuse just what Excused does.
func (o Overrides) book(plan *roster.Plan, id roster.SensorID, q silentRun, s int) *orderBook {
	origin, _ := plan.Home(id)
	if q.before != nil {
		origin = int(q.before.Subregion)
	}
	first, last := o.Excused(Silence{id, q.First, q.Last, origin, q.after != nil}, s)
	return &orderBook{excused: []run{{first, last}}}
}
