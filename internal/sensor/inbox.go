package sensor

import (
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// inbox is the beacons that have been heard and not yet read. Some thirty
// sensors hear each one and few need it at once, so a sensor only copies it
// here, and reads the lot before it next decides anything. The outcome is the
// same, and a process with many sensors touches each one's tables a sixth as often.
type inbox struct {
	count   int
	beacons [16]unread
}

type unread struct {
	at      roster.Time
	from    transceiver.Addr
	size    uint8
	payload [routing.MaxBeaconSize]byte
}

// keep stores a beacon to be read later, unless it needs an answer at once or there is no
// room.
func (in *inbox) keep(now roster.Time, f transceiver.Frame) bool {
	if in.count == len(in.beacons) || !routing.CanWait(f) {
		return false
	}
	u := &in.beacons[in.count]
	u.at, u.from, u.size = now, f.From, uint8(len(f.Payload))
	copy(u.payload[:], f.Payload)
	in.count++
	return true
}

func (s *Sensor) readInbox() {
	for i := range s.inbox.count {
		u := &s.inbox.beacons[i]
		s.readBeacon(u.at, transceiver.Frame{From: u.from, To: transceiver.Broadcast, Payload: u.payload[:u.size]})
	}
	s.inbox.count = 0
}

func (s *Sensor) readBeacon(at roster.Time, f transceiver.Frame) {
	var b routing.Beacon
	if !b.Read(s.plan, at, f.From, f.Payload) || f.From == transceiver.OfSensor(s.id) {
		if id, ok := f.From.Sensor(); ok {
			s.router.Stranger(at, f.From, id)
		}
		return
	}
	s.router.Learn(at, f.From, &b)
	switch {
	case !b.HasDigest:
	case f.To == transceiver.Broadcast:
		s.witness(at, &b)
	default:
		s.sendAsCourier(at, &b)
	}
}
