package routing

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Hailer is a storage node's Gateway that also finds out whether its radio
// works both ways. The proof is a link ack: of receipts, or else of a hail,
// which is a frame of receipts with none in it.
type Hailer struct {
	*Gateway
	reached func(roster.Time)
	// heard are the sensors to hail, the next one last.
	heard []transceiver.Addr
	// hails counts those since the last link ack.
	hails    int
	lastSent roster.Time
}

const maxHailed = 16

// NewHailer returns a Hailer that calls reached on each link ack.
func NewHailer(g *Gateway, reached func(now roster.Time)) *Hailer {
	return &Hailer{Gateway: g, reached: reached}
}

// Hail calls the sensor that was heard last, or if it has been called since, the one before.
// Where sensors are few, most of those have long gone. So every other call passes over those that seem out of range.
func (h *Hailer) Hail() {
	if len(h.heard) == 0 {
		return
	}
	next := len(h.heard) - 1
	if h.hails++; h.hails%2 == 0 {
		for i, addr := range h.heard {
			if n := h.neighbours.find(addr); n != nil && n.at(h.lastSent).distance(h.here) < h.plan.Range {
				next = i
			}
		}
	}
	to := h.heard[next]
	h.heard = slices.Insert(slices.Delete(h.heard, next, next+1), 0, to)
	h.port.Transmit(transceiver.Frame{From: h.self, To: to, Payload: Receipts{}.Encode()})
}

// Hear implements transceiver.Station.
func (h *Hailer) Hear(now roster.Time, f transceiver.Frame) {
	if _, fromSensor := f.From.Sensor(); fromSensor {
		h.prefer(f.From)
	}
	h.Gateway.Hear(now, f)
}

// Sent implements transceiver.Station.
func (h *Hailer) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if h.lastSent = now; acknowledged {
		h.hails = 0
		h.prefer(f.To)
		h.reached(now)
	}
	if hail := len(f.Payload) == 1; !hail {
		h.Gateway.Sent(now, f, acknowledged)
	}
}

func (h *Hailer) prefer(sensor transceiver.Addr) {
	if i := slices.Index(h.heard, sensor); i >= 0 {
		h.heard = slices.Delete(h.heard, i, i+1)
	} else if len(h.heard) == maxHailed {
		h.heard = slices.Delete(h.heard, 0, 1)
	}
	h.heard = append(h.heard, sensor)
}
