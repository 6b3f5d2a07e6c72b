package radiohost

import (
	"context"
	"errors"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A real spare is switched on by the crew that the operator sends out. Here
// word of the enrolment goes from the control center to the radio process, and
// on to the spare's own. Nothing comes back, so the system learns no truth.

// spares is a radio's list of the spares in its zone.
type spares struct {
	enrolled map[transceiver.Addr]bool
	// shelves says which caller would run each.
	shelves map[transceiver.Addr]*caller
}

func newSpares() spares { return spares{map[transceiver.Addr]bool{}, map[transceiver.Addr]*caller{}} }

func (s spares) enrol(spare transceiver.Addr) {
	s.enrolled[spare] = true
	s.pass(spare)
}

func (s spares) shelve(spare transceiver.Addr, c *caller) {
	s.shelves[spare] = c
	s.pass(spare)
}

func (s spares) pass(spare transceiver.Addr) {
	if c := s.shelves[spare]; c != nil && s.enrolled[spare] {
		delete(s.shelves, spare)
		c.send(&record{kind: enrolled, station: spare})
	}
}

// Enrolled has these spares switched on, now or when their process next starts.
// A radio process that restarts forgets them.
func (c Client) Enrolled(ctx context.Context, ids []roster.SensorID) error {
	news := map[int][]record{}
	for _, id := range ids {
		home, _ := c.Plan.Home(id)
		news[c.ZoneOf(home)] = append(news[c.ZoneOf(home)], record{kind: enrolled, station: transceiver.OfSensor(id)})
	}
	var failures error
	for zone, records := range news {
		failures = errors.Join(failures, c.ask(ctx, zone, new(bool), append(records, record{kind: askDone})...))
	}
	return failures
}
