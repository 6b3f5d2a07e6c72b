package attack

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// heldParcel is one that a captured relay will pass on late.
type heldParcel struct {
	routing.Parcel
	from  transceiver.Addr
	until roster.Time
	// noted says that the honest sensor believes that it has passed the parcel on already.
	noted bool
}

func (m *capturedSensor) hold(p *activeAttack, from transceiver.Addr, parcel routing.Parcel) {
	parcel.Encoded = slices.Clone(parcel.Encoded)
	m.held = append(m.held, heldParcel{parcel, from, m.now.Add(cmp.Or(p.Hold, defaultHold)), p.Kind == HoldAndLie})
	slices.SortStableFunc(m.held, func(a, b heldParcel) int { return cmp.Compare(a.until, b.until) })
	m.WakeAt(m.innerDue)
}

func (m *capturedSensor) releaseDue() roster.Time {
	if len(m.held) == 0 {
		return roster.Never
	}
	return m.held[0].until
}

// release passes on the parcels that have been held for long enough.
func (m *capturedSensor) release() {
	for m.releaseDue() <= m.now {
		h := m.held[0]
		m.held = m.held[1:]
		if h.noted {
			m.sendUp(h.Parcel)
		} else {
			m.forward(h.from, h.Parcel)
		}
	}
}
