package attack

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// badSpell is how long after a failed frame a captured sensor takes its link to be bad.
const badSpell = 10 * time.Second

// passes decides the fate of a report or pack that the captured sensor was asked to relay, and
// may change it. Its radio has already acknowledged the frames. A pack goes the way of the first report in it that an attack is after.
func (m *capturedSensor) passes(from transceiver.Addr, parcel *routing.Parcel) bool {
	for _, encoded := range report.Unpack(m.Plan, parcel.Encoded) {
		r, err := report.Parse(m.Plan, encoded)
		if err != nil {
			return true
		}
		for _, p := range m.attacks {
			if !p.active(m.now) || r.Subregion != p.Subregion || !p.wants(r.Slot) || !p.onDuty(m.now, m.id) {
				continue
			}
			if reserve, wanted := m.target(p, r); wanted && p.spend(m.now, reserve) {
				return m.strike(p, from, parcel, r, encoded)
			}
		}
	}
	return true
}

// strike is passes for a parcel with a report that the attack is after.
func (m *capturedSensor) strike(p *activeAttack, from transceiver.Addr, parcel *routing.Parcel, r *report.Report, encoded []byte) bool {
	if r.HasReading {
		m.attacked(r.Slot)
	}
	switch p.Kind {
	case MaskQuietly:
		p.cover.dropped(p, r)
		fallthrough
	case MaskAndLie:
		m.alibi.doom(*parcel)
		return true
	case MaskByHolding:
		m.hold(p, from, *parcel)
	case HoldAndLie:
		m.hold(p, from, *parcel)
		m.alibi.doom(*parcel)
		return true
	case AlterDigests:
		parcel.Encoded = m.tamper(r, encoded, parcel.Encoded)
		return true
	case SpoofReceipts:
		m.forgeReceipts(from, report.IDOf(parcel.Encoded))
	}
	return false
}

// target reports whether the attack is after this report, and what share of its
// savings it would rather keep for a better one.
func (m *capturedSensor) target(p *activeAttack, r *report.Report) (reserve float64, wanted bool) {
	alarming := r.Alarming(m.Plan)
	switch p.Kind {
	case MaskQuietly:
		return p.cover.target(p, r)
	case Masking, MaskAndLie, MaskByHolding, HoldAndLie, AlterDigests:
		if alarming {
			return 0, true
		}
		// A report without a reading exists to hurry a digest.
		if r.HasReading {
			reserve = 0.5
		}
		return reserve, r.TellsOfAlarm(m.Plan)
	case DropAlarming, DropInTurns, DropAndVouch, AttractRoutes, SpoofReceipts:
		return 0, alarming
	case DropInBadWeather:
		return 0, alarming && m.now.Sub(m.linkFailed) < badSpell
	case DropVictim:
		return 0, r.Sensor == p.victim()
	case DropBlind:
		return 0, true
	}
	return 0, false
}

func alarmingClaim(plan *roster.Plan, c report.Claim) bool {
	return c.Possible(plan) && plan.Scale(c.Sensor).Alarming(c.Band)
}

// harmless returns a value that alarms nobody.
func harmless(plan *roster.Plan, id roster.SensorID) roster.Value {
	normal := plan.Scale(id).Normal
	return max(normal.Min, min(normal.Max, 400))
}

// tamper calms the reading of one report in a parcel and strips its witness records, under the old tag.
func (m *capturedSensor) tamper(r *report.Report, encoded, parcel []byte) []byte {
	r.Value, r.Earlier, r.Block = harmless(m.Plan, r.Sensor), nil, report.Block{}
	tag := bytes.Index(parcel, encoded[len(encoded)-keys.TagSize:])
	if !bytes.HasPrefix(parcel, encoded) { // a rider's value comes just before its tag
		return slices.Concat(parcel[:tag-2], binary.BigEndian.AppendUint16(nil, uint16(r.Value)), parcel[tag:])
	}
	altered := r.Encode(m.Plan, m.own)
	return append(altered[:len(altered)-keys.TagSize], parcel[tag:]...)
}

// forgeReceipts guesses at a receipt and a custody note. They satisfy the
// relays on the way back, which cannot check them.
func (m *capturedSensor) forgeReceipts(to transceiver.Addr, id report.ID) {
	m.send(to, routing.Receipts{Stubs: []routing.Stub{
		{Ref: routing.RefOf(id), Tag: id.Share(m.own)},
		{Ref: routing.RefOf(id), Tag: keys.Tag(m.draw()), Custody: true},
	}}.Encode())
}

// lure moves a beacon's sender towards storage, by enough to beat its honest
// neighbours and not so far that it seems out of their range.
func (m *capturedSensor) lure(p *activeAttack, b *routing.Beacon) {
	x, y := m.Plan.StorageAt(p.Subregion)
	gain := max(0, min(0.4*m.Plan.Range, math.Abs(x-b.Fix.X)-0.7*m.Plan.Range))
	b.Fix.X += math.Copysign(gain, x-b.Fix.X)
	b.Fix.Y, b.Load = y, 0
}
