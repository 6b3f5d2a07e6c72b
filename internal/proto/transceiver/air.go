// Package transceiver is the boundary between a node and its IEEE 802.15.4 radio.
// Nodes see frames, timers and the schedule of sleep here; position, loss
// and airtime belong to the medium on the other side.
package transceiver

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// Sizes in bytes, and the time that one byte takes at 250 kbit/s.
const (
	PHYHeader  = 6
	MACHeader  = 11
	MaxPayload = 127 - MACHeader
	LinkAck    = PHYHeader + 5
	ByteTime   = 32 * time.Microsecond
)

// Addr is a link address. On the air it is a 16-bit short address, which is
// unique within radio range.
type Addr uint32

// Broadcast reaches everyone in range, once, with no link acknowledgement.
const Broadcast Addr = 1<<32 - 1

const firstStorage = roster.MaxSensors

// OfSensor returns a sensor's address.
func OfSensor(id roster.SensorID) Addr { return Addr(id) }

// OfStorage returns the address of subregion s's storage node.
func OfStorage(s int) Addr { return Addr(firstStorage + s) }

// Sensor returns the sensor at this address, if it is one.
func (a Addr) Sensor() (roster.SensorID, bool) { return roster.SensorID(a), a < firstStorage }

// Storage returns the storage node at this address, if it is one.
func (a Addr) Storage() (int, bool) {
	return int(a) - firstStorage, a >= firstStorage && a != Broadcast
}

// Frame is one transmission. Payload has at most MaxPayload bytes and is
// never changed once sent, so hearers may keep it. From is the sender's claim.
type Frame struct {
	From, To Addr
	Payload  []byte
	// Brief tells the radio not to wait for a sleeping addressee's next wake-up
	// if the first fails, since the sender has other next hops. It is not on the air.
	Brief bool
	// Airtime is set by the radio for Station.Sent: how long it transmitted, in all attempts.
	Airtime time.Duration
	// Used is set with it: the 255ths of the transmit budget that are spent, by the count with which the radio
	// enforces that. The count outlasts a reboot. Zero says nothing.
	Used uint8
}

// Port is a station's radio and timer. Neither method calls back into the station.
type Port interface {
	// Transmit queues a frame until the Schedule has its hearers awake. Frames
	// for one addressee leave in order. The radio retries a unicast a few times
	// until it is acknowledged, and then reports the outcome to Station.Sent.
	Transmit(Frame)
	// WakeAt asks for one call of Station.Wake, and replaces the last request.
	WakeAt(roster.Time)
}

// Congestible is a Port that can tell when it has more frames than it can send in good time.
type Congestible interface{ Congested() bool }

// Station is a state machine on the air: a sensor, or a storage node's gateway.
type Station interface {
	// Wake is called once at power-on and then as WakeAt asked.
	Wake(now roster.Time)
	// Hear delivers a broadcast, or a unicast addressed to this station.
	Hear(now roster.Time, f Frame)
	// Sent reports whether a unicast was acknowledged by its next hop.
	Sent(now roster.Time, f Frame, acknowledged bool)
}

// Fix is a position and velocity, in metres and seconds. X runs along the levee.
type Fix struct{ X, Y, VX, VY float64 }

// Instruments is a sensor's GNSS receiver and its probe.
type Instruments interface {
	Locate(now roster.Time) Fix
	// Measure takes the period's reading. A probe that gives none leaves the slot silent.
	Measure(roster.Period) (v roster.Value, ok bool)
}
