package routing

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Beacon is a sensor's broadcast: where it is heading, and usually the digest
// of the reading that it has just taken. Addressed to one neighbour, it asks that
// one to be a courier: to send the digest at once, in a report of its own.
type Beacon struct {
	Fix transceiver.Fix
	// Load is the share of recent time that the sender spent sending: 255 is 1%.
	Load uint8
	// Pressure says which repeats the sender refuses.
	Pressure Pressure
	// Fringe is the sender's own measure of the further loss at the edge of range:
	// 1 for none, up to 255 for all. It is 0 while the sender cannot tell.
	Fringe uint8
	// Solicit asks neighbours for their beacons: most of all those to the east,
	// if Eastward is set, and otherwise those to the west.
	Solicit, Eastward bool

	// HasDigest says whether the rest is set. The digest is the sender's own,
	// at most MaxDigestAge periods old and from within 3 subregions of Fix.
	HasDigest bool
	Digest    report.Digest
	// Window asks those whose next report is due this soon to carry the digest.
	// It is rounded up to a 32nd of the period.
	Window time.Duration
	// Plea says that the reading has had no receipt.
	Plea bool
}

// MaxDigestAge is what the three bits of a digest's period can span, less a
// period at each end for the time between sending and hearing.
const MaxDigestAge = 5

const (
	beaconSolicits = 1 << 0
	beaconPleads   = 1 << 1
	beaconEastward = 1 << 2
	pressureShift  = 3

	beaconSize = 8
	digestSize = 2 + keys.TagSize

	// X goes in 1,024ths of a subregion, modulo 64 subregions. The sender's
	// home settles the rest.
	xSteps      = 1024
	windowSteps = 32
)

// MaxBeaconSize is the length of a beacon with a digest.
const MaxBeaconSize = beaconSize + digestSize

// CanWait reports whether the frame is a beacon that asks nothing of its hearers at once.
func CanWait(f transceiver.Frame) bool {
	return f.To == transceiver.Broadcast && KindOf(f.Payload) == KindBeacon && len(f.Payload) <= MaxBeaconSize && f.Payload[0]&beaconSolicits == 0
}

// Encode returns the beacon's payload.
func (b *Beacon) Encode(plan *roster.Plan) []byte {
	out := make([]byte, 0, MaxBeaconSize)
	out = append(out, KindBeacon.lead()|flag(beaconSolicits, b.Solicit)|flag(beaconPleads, b.Plea)|flag(beaconEastward, b.Eastward)|byte(b.Pressure&7)<<pressureShift)
	x := int(math.Round(b.Fix.X / plan.Length * xSteps))
	out = binary.BigEndian.AppendUint16(out, uint16(x))
	out = append(out, byte(max(0, min(255, math.Round(b.Fix.Y/plan.Width*255)))),
		packSpeed(plan, b.Fix.VX), packSpeed(plan, b.Fix.VY), b.Load, b.Fringe)
	if !b.HasDigest {
		return out
	}
	window := max(1, min(windowSteps, (b.Window*windowSteps+plan.Period-1)/plan.Period))
	out = append(out, byte(b.Digest.Period)<<5|byte(window-1), byte(b.Digest.Subregion-x/xSteps)<<5|byte(b.Digest.Band))
	return binary.BigEndian.AppendUint64(out, uint64(b.Digest.Tag))
}

func packSpeed(plan *roster.Plan, v float64) byte {
	if plan.TopSpeed == 0 {
		return 0
	}
	return byte(int8(max(-127, min(127, math.Round(v/plan.TopSpeed*127)))))
}

// ParseBeacon reads a beacon heard at the given time. Its sender is in the
// roster, and its digest, whose tag only the control center can check, is one
// that the roster allows.
func ParseBeacon(plan *roster.Plan, now roster.Time, f transceiver.Frame) (b Beacon, err error) {
	if !b.Read(plan, now, f.From, f.Payload) {
		return Beacon{}, ErrMalformed
	}
	return b, nil
}

// Read is ParseBeacon into a zero Beacon, which is of no use unless it reports true.
func (b *Beacon) Read(plan *roster.Plan, now roster.Time, from transceiver.Addr, in []byte) bool {
	sender, ok := from.Sensor()
	if !ok || len(in) < beaconSize || KindOf(in) != KindBeacon || !plan.Exists(sender) {
		return false
	}
	home, _ := plan.Home(sender)
	x := home*xSteps + int(int16(binary.BigEndian.Uint16(in[1:])-uint16(home*xSteps)))
	speed := plan.TopSpeed * (1.0 / 127)
	b.Fix.X, b.Fix.Y = float64(x)*plan.Length*(1.0/xSteps), float64(in[3])*plan.Width*(1.0/255)
	b.Fix.VX, b.Fix.VY = float64(int8(in[4]))*speed, float64(int8(in[5]))*speed
	b.Load, b.Fringe, b.Solicit, b.Eastward = in[6], in[7], in[0]&beaconSolicits != 0, in[0]&beaconEastward != 0
	b.Pressure = min(maxPressure, Pressure(in[0]>>pressureShift&7))
	rest := in[beaconSize:]
	if len(rest) == 0 {
		return true
	}
	if len(rest) != digestSize {
		return false
	}
	// The sender's clock may be a little ahead, and so in the next period.
	latest := plan.PeriodAt(now) + 1
	b.HasDigest, b.Plea = true, in[0]&beaconPleads != 0
	b.Window = plan.Period * time.Duration(rest[0]&31+1) / windowSteps
	b.Digest.Slot = roster.Slot{Sensor: sender, Period: latest - (latest-roster.Period(rest[0]>>5))&7}
	b.Digest.Band, b.Digest.Subregion = roster.Band(rest[1]&31), x/xSteps+int(int8(rest[1])>>5)
	b.Digest.Tag = keys.Tag(binary.BigEndian.Uint64(rest[2:]))
	return b.Digest.Possible(plan)
}
