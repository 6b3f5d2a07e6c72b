package attack

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// alibi drops a report behind the honest sensor's back. That sensor picks a next
// hop as usual and is told that the hop took it, so the captured sensor's notes are just
// what an honest relay's would be, and point at an innocent neighbour.
type alibi struct {
	// doomed is the latest reports to drop, by routing.Identify.
	doomed []uint32
	// unanswered is the frames that the honest sensor awaits word of.
	unanswered []transceiver.Frame
}

const maxDoomed = 16

func (a *alibi) doom(p routing.Parcel) {
	_, sending, _ := routing.Identify(p.Frames(0)[0])
	a.doomed = append(a.doomed[max(0, len(a.doomed)+1-maxDoomed):], sending)
}

// covers reports whether the frame is the first of a doomed report, which is lost with it.
func (a *alibi) covers(f transceiver.Frame) bool {
	_, sending, ok := routing.Identify(f.Payload)
	return ok && slices.Contains(a.doomed, sending)
}

// swallow takes a frame in place of the radio.
func (a *alibi) swallow(f transceiver.Frame) { a.unanswered = append(a.unanswered, f) }

// acknowledge must end every call into the honest sensor.
func (a *alibi) acknowledge(now roster.Time, honest transceiver.Station) {
	for len(a.unanswered) > 0 {
		f := a.unanswered[0]
		a.unanswered = a.unanswered[1:]
		honest.Sent(now, f, true)
	}
}
