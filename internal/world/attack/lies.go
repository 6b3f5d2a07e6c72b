package attack

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/truth"
)

// overheard is a neighbour's claim, and where the neighbour was.
type overheard struct {
	report.Claim
	x float64
}

const (
	maxHeard   = 32
	floodEvery = 20 * time.Millisecond
)

// overhear takes a neighbour's digest before the honest sensor does, and
// reports whether it changed the beacon.
func (m *capturedSensor) overhear(b *routing.Beacon) (changed bool) {
	c := b.Digest.Claim
	m.heard = append(m.heard[max(0, len(m.heard)+1-maxHeard):], overheard{c, b.Fix.X})
	alarming := alarmingClaim(m.Plan, c)

	if alarming && m.doing(Frame, DropAndVouch) != nil {
		m.follow(c.Slot, b.Plea)
	}
	if p := m.doing(SpoofReports); p != nil && p.wants(c.Slot) {
		// The next slot's spoof is sure to be there first.
		for _, period := range []roster.Period{c.Period, c.Period + 1} {
			m.inject(m.encode(roster.Slot{Sensor: c.Sensor, Period: period}, c.Subregion, m.opposite(c)))
		}
	}
	if p := m.doing(InventDigests); p != nil && p.wants(c.Slot) && m.draw().Unit() < 0.25 {
		invented := *b
		invented.Digest.Band = m.Plan.Scale(c.Sensor).Band(m.opposite(c))
		invented.Digest.Tag, invented.Window = keys.Tag(m.draw()), m.Plan.Period
		m.inner.Hear(m.now, transceiver.Frame{From: transceiver.OfSensor(c.Sensor), To: transceiver.Broadcast, Payload: invented.Encode(m.Plan)})
	}
	switch p := m.doing(Masking, MaskAndLie, MaskQuietly, MaskByHolding, HoldAndLie, AlterDigests); {
	case p == nil || !alarming || !p.wants(c.Slot) || p.capturedAt(m.id) > m.now:
		return false
	case p.Kind != AlterDigests:
		b.HasDigest = false
	default:
		b.Digest.Band, b.Window = m.Plan.Scale(c.Sensor).Band(harmless(m.Plan, c.Sensor)), m.Plan.Period
	}
	return true
}

// opposite returns a harmless value for an alarming claim, and an alarming one
// for any other if the sensor's kind has a high limit.
func (m *capturedSensor) opposite(c report.Claim) roster.Value {
	if alarmingClaim(m.Plan, c) {
		return harmless(m.Plan, c.Sensor)
	}
	return min(m.Plan.Scale(c.Sensor).Normal.Max, roster.ValueOf(89)) + roster.ValueOf(10)
}

// encode makes a report under the captured sensor's own key, whoever it claims to be from.
func (m *capturedSensor) encode(slot roster.Slot, subregion int, v roster.Value) []byte {
	r := report.Report{Header: report.Header{Slot: slot, Subregion: subregion, X: 128, Y: 128, HasReading: true, Value: v}}
	return r.Encode(m.Plan, m.own)
}

// announce takes a beacon from the honest sensor before it goes out, and
// reports whether it changed it. Lies that are told once a period start here.
func (m *capturedSensor) announce(b *routing.Beacon, to transceiver.Addr) (changed bool) {
	if p := m.doing(AttractRoutes); p != nil {
		m.lure(p, b)
		changed = true
	}
	if !b.HasDigest {
		return changed
	}
	if p := m.doing(SpoilAggregates); p != nil && p.wants(b.Digest.Slot) {
		// The widest window puts the bad tag in every neighbour's block.
		b.Digest.Tag, b.Window, changed = b.Digest.Tag^keys.Tag(m.draw()|1), m.Plan.Period, true
	}
	if b.Plea || to != transceiver.Broadcast {
		return changed
	}
	if p := m.doing(Contradict); p != nil && p.wants(b.Digest.Slot) {
		second := *b
		var v roster.Value
		second.Digest, v = m.secondVersion(b.Digest.Claim)
		m.send(transceiver.Broadcast, second.Encode(m.Plan))
		if b.Digest.Period%2 == 0 {
			m.inject(m.encode(b.Digest.Slot, b.Digest.Subregion, v))
		}
	}
	if p := m.doing(DigestOnly); p != nil && p.wants(b.Digest.Slot) {
		if !alarmingClaim(m.Plan, b.Digest.Claim) {
			// It tells this lie only once, so it asks every hearer to carry it.
			b.Digest, _ = m.secondVersion(b.Digest.Claim)
			b.Window = m.Plan.Period
		}
		m.attacked(b.Digest.Slot)
		changed = true
	}
	if p := m.doing(Frame); p != nil {
		m.accuse(p, b.Digest.Claim)
	} else if p := m.doing(DropAndVouch); p != nil {
		m.vouch(p, b.Digest.Claim)
	}
	return changed
}

// secondVersion vouches for another value of one of the captured sensor's own readings.
func (m *capturedSensor) secondVersion(c report.Claim) (report.Digest, roster.Value) {
	v := m.opposite(c)
	c.Band = m.Plan.Scale(m.id).Band(v)
	m.record(truth.Event{
		Event: truth.Produced, Sensor: int(m.id), Time: m.Plan.TimeOf(c.Slot).Stamp(),
		Kind: m.Plan.Kind(m.id).String(), Value: v.Float(), Subregion: c.Subregion,
	})
	return c.Digest(m.own), v
}

// keepsToItself reports whether the payload starts a report of the captured sensor's own
// that DigestOnly withholds.
func (m *capturedSensor) keepsToItself(payload []byte) bool {
	p := m.doing(DigestOnly)
	h, own := m.ownReading(payload)
	return p != nil && own && p.wants(h.Slot)
}

// ownReading returns the header of the report that the payload starts, if that has a reading of the captured sensor's own.
func (m *capturedSensor) ownReading(payload []byte) (report.Header, bool) {
	start, ok := routing.ReportStart(payload)
	if !ok {
		return report.Header{}, false
	}
	h, err := report.ParseHeader(m.Plan, start)
	return h, err == nil && h.Sensor == m.id && h.HasReading
}

// courierReport returns a report of the captured sensor's own, without a reading.
func (m *capturedSensor) courierReport(subregion int) report.Report {
	slot := roster.Slot{Sensor: m.id, Period: max(0, m.Plan.LastDue(m.id, m.now))}
	return report.Report{Header: report.Header{Slot: slot, Subregion: subregion, X: uint8(m.draw()), Y: uint8(m.draw()), Attempt: uint8(m.draw())}}
}

// flood sends the next burst if one is due: an authentic report, a spoofed
// one, a solicitation or noise. A wagon of junk goes with each.
func (m *capturedSensor) flood() {
	i := slices.IndexFunc(m.attacks, func(p *activeAttack) bool { return p.Kind == Flood && p.From <= m.now && m.now < p.Until })
	if i < 0 {
		m.floodDue = roster.Never
		return
	}
	p := m.attacks[i]
	if m.floodDue != roster.Never && m.now < m.floodDue {
		return
	}
	m.floodDue = m.now.Add(floodEvery)
	if !p.active(m.now) {
		return
	}
	m.floodTrain()
	switch pick := m.draw() % 4; {
	case pick == 0:
		r := m.courierReport(p.Subregion)
		m.inject(r.Encode(m.Plan, m.own))
	case pick == 1 && len(m.heard) > 0:
		c := m.heard[int(m.draw()>>1)%len(m.heard)]
		m.inject(m.encode(c.Slot, c.Subregion, m.opposite(c.Claim)+roster.Value(m.draw()%64)))
	case pick == 2:
		b := routing.Beacon{Fix: m.Locate(m.id, m.now), Solicit: true}
		m.send(transceiver.Broadcast, b.Encode(m.Plan))
	default:
		var noise []byte
		for range 1 + m.draw()%(transceiver.MaxPayload/8) {
			noise = binary.BigEndian.AppendUint64(noise, uint64(m.draw()))
		}
		m.send(m.uplink, noise)
	}
}
