package attack

import (
	"cmp"
	"slices"
	"sync"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/chance"
)

// What attackers do to the digests that are carried along the levee. No budget holds them back there.

// robsTrains are the kinds of relay that drop every wagon.
var robsTrains = []Kind{Masking, MaskAndLie, MaskQuietly, DropAlarming, DropInTurns, DropAndVouch, DropBlind, AttractRoutes, SpoofReceipts, Flood}

func (m *capturedSensor) hearWagon(f transceiver.Frame) {
	if m.doing(robsTrains...) != nil {
		return
	}
	if m.doing(AlterDigests) != nil {
		f.Payload = slices.Clone(f.Payload)
		const ticketSize = report.CarriedSize + keys.StampSize
		for end := len(f.Payload); end > ticketSize; end -= ticketSize {
			f.Payload[end-keys.StampSize-keys.TagSize-1] ^= 1 << 7 // the lowest bit of the band
		}
	}
	m.inner.Hear(m.now, f)
}

// floodTrain sends a neighbour a wagon of junk that would outrank every true digest.
// It fills each train through one neighbour, and the next through another, so as to keep within its allowances.
func (m *capturedSensor) floodTrain() {
	if len(m.heard) == 0 {
		return
	}
	x := m.Locate(m.id, m.now).X
	here, back := m.Plan.SubregionAt(x), 1
	w := routing.Wagon{Train: routing.TimetableOf(m.Plan).Next(m.now, m.draw()%2 == 0, x), Itinerary: routing.Itinerary{Stop: here}, Insists: true}
	if w.Train.Eastward {
		back = -1
	}
	for range routing.WagonLoad {
		s := max(0, min(m.Plan.Subregions()-1, here+back*int(m.draw()%roster.CarryReach)))
		w.Load = append(w.Load, m.forgeTicket(w.Train, s))
	}
	turn := chance.From(uint64(w.Train.Number), "turn").With(uint64(back)).With(uint64(m.id))
	to := slices.MaxFunc(m.heard, func(a, b overheard) int { return cmp.Compare(turn.With(uint64(a.Sensor)), turn.With(uint64(b.Sensor))) })
	m.send(transceiver.OfSensor(to.Sensor), w.Encode())
}

// loot is the keys for stamps of all the captured sensors in a process, which they share.
type loot struct {
	sync.Mutex
	all []looted
}

type looted struct {
	id      roster.SensorID
	since   roster.Time
	stamper keys.Stamper
}

func (l *loot) add(m *capturedSensor, own keys.Sensor) {
	l.Lock()
	defer l.Unlock()
	if !slices.ContainsFunc(l.all, func(k looted) bool { return k.id == m.id }) {
		l.all = append(l.all, looted{m.id, m.nextCapture(), own.Stamper(m.id)})
	}
}

// forgeTicket returns junk from subregion s, with as much of its stamp right as the pooled keys allow.
// One in eight is in a captured sensor's own name instead, and has all of it right.
func (m *capturedSensor) forgeTicket(train routing.Train, s int) routing.Ticket {
	m.loot.Lock()
	defer m.loot.Unlock()
	luck := m.draw()
	if k := &m.loot.all[int(luck>>8)%len(m.loot.all)]; luck%8 == 0 && k.since <= m.now {
		home, _ := m.Plan.Home(k.id)
		c := junkOf(m.Plan, m.now, k.id, home, luck)
		return routing.Ticket{Carried: c, Stamp: k.stamper.Stamp(train.Stamped(c))}
	}
	t := routing.Ticket{Carried: junkDigest(m.Plan, m.now, s, luck), Stamp: keys.Stamp(m.draw())}
	d, _ := t.Digest(m.Plan, m.now)
	for i := range m.loot.all {
		if k := &m.loot.all[i]; k.since <= m.now {
			t.Stamp = k.stamper.Mend(t.Stamp, d.Sensor, train.Stamped(t.Carried))
		}
	}
	return t
}

// junkDigest returns a forged one of a subregion's newest and highest reading.
func junkDigest(plan *roster.Plan, now roster.Time, s int, luck chance.Draw) report.Carried {
	members := plan.Members(s)
	id := members[int(luck>>1)%len(members)] | 1 // odd ones measure pressure
	if !plan.CanBeIn(id, s) {
		id = members[0]
	}
	return junkOf(plan, now, id, s, luck)
}

func junkOf(plan *roster.Plan, now roster.Time, id roster.SensorID, s int, luck chance.Draw) report.Carried {
	claim := report.Claim{Slot: roster.Slot{Sensor: id, Period: max(0, plan.LastDue(id, now))}, Band: roster.Band(plan.Scale(id).Bands() - 1), Subregion: s}
	return report.Digest{Claim: claim, Tag: keys.Tag(luck)}.Carried(plan)
}
