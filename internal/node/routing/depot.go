package routing

import (
	"math/rand/v2"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// depot relays from node to node. A storage node that has power takes each train over at its stop: it drops the
// copies, ranks the digests, and sends them on in full wagons at no sensor's cost. Sensors go round one that has none.
type depot struct {
	// Owner is nil: a depot sends no reports.
	Owner
	router  *Router
	fix     transceiver.Fix
	stamper keys.Stamper
	// connectedUntil is a period after the node's last receipt.
	connectedUntil roster.Time
}

func newDepot(plan *roster.Plan, subregion int, port transceiver.Port) *depot {
	d := &depot{}
	d.fix.X, d.fix.Y = plan.StorageAt(subregion)
	d.router = NewRouter(plan, 0, port, d, rand.New(rand.NewPCG(1, uint64(subregion))))
	d.router.self = transceiver.OfStorage(subregion)
	return d
}

func (d *depot) Locate(roster.Time) transceiver.Fix { return d.fix }
func (d *depot) Stamper() *keys.Stamper             { return &d.stamper }

func (d *depot) take(now roster.Time, f transceiver.Frame) {
	if w, ok := d.router.timetable.parse(now, d.fix.X, f.Payload); ok && len(w.Load) == 0 {
		d.router.takeBack(now, f.From, w.Train)
	} else if ok {
		w.Stop, w.Deliveries = w.Stop+w.Train.step(), w.Deliveries+flag(1, now < d.connectedUntil)
		d.router.admit(now, f.From, &w)
	}
	d.arm()
}

func (d *depot) arm() { d.router.port.WakeAt(d.router.carrier.due()) }

// isStorage is for allowances, which do not apply to a node: every train comes to it and from it.
func isStorage(a transceiver.Addr) bool {
	_, is := a.Storage()
	return is
}
