package rig

import (
	"slices"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
	"example.com/levee/internal/truth"
)

const (
	// tapMemory is how long, at the least, the tap remembers a report that has no receipt.
	tapMemory = 2 * time.Minute
	// tapSlots is how many of a sensor's slots it remembers. Forgetting one only repeats an event.
	tapSlots = 4
)

// tap listens at the storage nodes' antennas and writes witnessed and
// acknowledged. It checks every tag with the Authority's keys, so no node's
// claim, honest or not, becomes truth.
type tap struct {
	plan      *network.Plan
	truth     truth.Sink
	authority keys.Authority
	own       *keys.Ring
	antennas  map[int]*antenna
	pairs     network.Table[*keys.Pairs]
	slots     network.Table[[tapSlots]progress]
}

// antenna is what the tap knows of one storage node.
type antenna struct {
	parts mesh.Assembler
	// heard has the authentic readings that may yet get a receipt from here.
	heard fading[mesh.Ref, []heardReport]
}

type heardReport struct {
	id        report.ID
	slot      network.Slot
	subregion int
}

// progress is what has been written about a slot.
type progress struct {
	period       network.Period
	firstCarrier network.SensorID
	witnesses    uint8
	acknowledged bool
}

func newTap(plan *network.Plan, authority keys.Authority, sink truth.Sink) *tap {
	return &tap{plan: plan, truth: sink, authority: authority, own: authority.Ring(), antennas: map[int]*antenna{}}
}

func (t *tap) antenna(n int) *antenna {
	a := t.antennas[n]
	if a == nil {
		a = new(antenna)
		t.antennas[n] = a
	}
	return a
}

func (t *tap) progress(slot network.Slot) *progress {
	p := &t.slots.At(slot.Sensor)[slot.Period%tapSlots]
	if p.period != slot.Period {
		*p = progress{period: slot.Period}
	}
	return p
}

// frame takes a frame that the storage radio at hears or sends.
func (t *tap) frame(now network.Time, at air.Addr, f air.Frame, sent bool) {
	n, _ := at.Storage()
	switch kind := mesh.KindOf(f.Payload); {
	case kind == mesh.KindReport && !sent:
		a := t.antenna(n)
		if parcel, whole := a.parts.Add(now, f); whole {
			t.heard(now, a, parcel.Sealed)
		}
	case kind == mesh.KindReceipts && sent:
		var buf [mesh.MaxStubs]mesh.Stub
		if receipts, err := mesh.ParseReceipts(f.Payload, buf[:0]); err == nil {
			for _, stub := range receipts.Stubs {
				t.sent(now, t.antenna(n), stub)
			}
		}
	}
}

func (t *tap) heard(now network.Time, a *antenna, sealed []byte) {
	r, err := report.Parse(t.plan, sealed)
	if err != nil || !report.Authentic(sealed, t.own.For(r.Sensor)) {
		return
	}
	if r.HasReading {
		h := heardReport{report.IDOf(sealed), r.Slot, r.Subregion}
		if known := a.heard.get(mesh.RefOf(h.id)); !slices.Contains(known, h) {
			a.heard.set(now, mesh.RefOf(h.id), append(known, h))
		}
	}
	records, _ := r.Block.Verify(t.plan, t.own)
	for _, claim := range records {
		p := t.progress(claim.Slot)
		if claim.Sensor == r.Sensor || p.witnesses == 2 || p.witnesses == 1 && p.firstCarrier == r.Sensor {
			continue
		}
		p.firstCarrier, p.witnesses = r.Sensor, p.witnesses+1
		t.record(truth.Event{Event: truth.Witnessed, Carrier: int(r.Sensor)}, now, claim.Slot)
	}
}

func (t *tap) sent(now network.Time, a *antenna, stub mesh.Stub) {
	if stub.Custody {
		return
	}
	settled := true
	for _, h := range a.heard.get(stub.Ref) {
		p := t.progress(h.slot)
		if !p.acknowledged && t.genuine(h, stub.Tag) {
			p.acknowledged = true
			t.record(truth.Event{Event: truth.Acknowledged}, now, h.slot)
		}
		settled = settled && p.acknowledged
	}
	if settled {
		a.heard.delete(stub.Ref)
	}
}

// genuine reports whether the tag is one that the sensor would take as its receipt.
func (t *tap) genuine(h heardReport, tag keys.Tag) bool {
	pairs := t.pairs.At(h.slot.Sensor)
	if *pairs == nil {
		*pairs = new(keys.NewPairs(t.authority.Sensor(t.plan, h.slot.Sensor)))
	}
	return (*pairs).Joint(tag, h.subregion, t.plan.Backups(h.subregion), h.id.Share)
}

func (t *tap) record(e truth.Event, now network.Time, slot network.Slot) {
	e.Sensor, e.Time, e.At = int(slot.Sensor), t.plan.TimeOf(slot).Stamp(), now.Stamp()
	t.truth.Record(e)
}

// fading is a map that keeps an entry for one to two times tapMemory after it
// was last set. Its zero value is ready for use.
type fading[K comparable, V any] struct {
	fresh, stale map[K]V
	turned       network.Time
}

func (f *fading[K, V]) get(key K) V {
	if v, ok := f.fresh[key]; ok {
		return v
	}
	return f.stale[key]
}

func (f *fading[K, V]) set(now network.Time, key K, v V) {
	if f.fresh == nil || now.Sub(f.turned) > tapMemory {
		f.fresh, f.stale, f.turned = map[K]V{}, f.fresh, now
	}
	f.fresh[key] = v
}

func (f *fading[K, V]) delete(key K) {
	delete(f.fresh, key)
	delete(f.stale, key)
}
