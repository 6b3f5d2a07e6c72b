package attack

import (
	"slices"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
)

// What attackers do to the digests that are carried along the levee. No budget holds them back there.

// robsTrains are the kinds of relay that drop every wagon.
var robsTrains = []Kind{Masking, MaskAndLie, MaskQuietly, DropAlarming, DropInTurns, DropAndVouch, DropBlind, AttractRoutes, SpoofReceipts}

func (m *capturedSensor) hearWagon(f transceiver.Frame) {
	if m.doing(robsTrains...) != nil {
		return
	}
	if m.doing(AlterDigests) != nil {
		f.Payload = slices.Clone(f.Payload)
		for end := len(f.Payload); end > report.CarriedSize; end -= report.CarriedSize {
			f.Payload[end-keys.TagSize-1] ^= 1 << 7 // the lowest bit of the band
		}
	}
	m.inner.Hear(m.now, f)
}

// floodTrain sends a neighbour a wagon of junk that would outrank every true digest.
func (m *capturedSensor) floodTrain() {
	if len(m.heard) == 0 {
		return
	}
	x := m.Locate(m.id, m.now).X
	here, back := m.Plan.SubregionAt(x), 1
	w := routing.Wagon{Train: routing.TimetableOf(m.Plan).Next(m.now, m.draw()%2 == 0, x), Itinerary: routing.Itinerary{Stop: here}}
	if w.Train.Eastward {
		back = -1
	}
	for range routing.WagonLoad {
		s := max(0, min(m.Plan.Subregions()-1, here+back*int(m.draw()%report.CarryReach)))
		w.Load = append(w.Load, junkDigest(m.Plan, m.now, s, m.draw()))
	}
	m.send(transceiver.OfSensor(m.heard[int(m.draw()>>1)%len(m.heard)].Sensor), w.Encode())
}

// junkDigest returns a forged one of a subregion's newest and highest reading.
func junkDigest(plan *roster.Plan, now roster.Time, s int, luck chance.Draw) report.Carried {
	members := plan.Members(s)
	id := members[int(luck>>1)%len(members)] | 1 // odd ones measure pressure
	if !plan.CanBeIn(id, s) {
		id = members[0]
	}
	claim := report.Claim{Slot: roster.Slot{Sensor: id, Period: max(0, plan.LastDue(id, now))}, Band: roster.Band(plan.Scale(id).Bands() - 1), Subregion: s}
	return report.Digest{Claim: claim, Tag: keys.Tag(luck)}.Carried(plan)
}
