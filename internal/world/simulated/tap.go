package simulated

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/truth"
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
	plan      *roster.Plan
	truth     truth.Sink
	authority keys.Authority
	own       *keys.Ring
	antennas  map[int]*antenna
	pairs     roster.Table[*keys.Pairs]
	slots     roster.Table[[tapSlots]progress]
}

// antenna is what the tap knows of one storage node.
type antenna struct {
	parts routing.Assembler
	// heard has the authentic readings that may yet get a receipt from here.
	heard fading[routing.Ref, []heardReport]
}

// heardReport is an authentic reading, with all the reports that its receipt must be for.
type heardReport struct {
	members   report.Members
	slot      roster.Slot
	subregion int
}

// progress is what has been written about a slot.
type progress struct {
	period       roster.Period
	firstCarrier roster.SensorID
	witnesses    uint8
	acknowledged bool
}

func newTap(plan *roster.Plan, authority keys.Authority, sink truth.Sink) *tap {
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

func (t *tap) progress(slot roster.Slot) *progress {
	p := &t.slots.At(slot.Sensor)[slot.Period%tapSlots]
	if p.period != slot.Period {
		*p = progress{period: slot.Period}
	}
	return p
}

// frame takes a frame that the storage radio at hears or sends.
func (t *tap) frame(now roster.Time, at transceiver.Addr, f transceiver.Frame, sent bool) {
	n, _ := at.Storage()
	switch kind := routing.KindOf(f.Payload); {
	case kind == routing.KindReport && !sent:
		a := t.antenna(n)
		if parcel, whole := a.parts.Add(now, f); whole {
			t.heardParcel(now, a, parcel.Encoded)
		}
	case kind == routing.KindReceipts && sent:
		var buf [routing.MaxStubs]routing.Stub
		if receipts, err := routing.ParseReceipts(f.Payload, buf[:0]); err == nil {
			for _, stub := range receipts.Stubs {
				t.sent(now, t.antenna(n), stub)
			}
		}
	}
}

func (t *tap) heardParcel(now roster.Time, a *antenna, parcel []byte) {
	ref, reports := routing.RefOf(report.IDOf(parcel)), report.Unpack(t.plan, parcel)
	members := make(report.Members, len(reports))
	for i, encoded := range reports {
		members[i] = report.IDOf(encoded)
	}
	for _, encoded := range reports {
		t.heard(now, a, encoded, ref, members)
	}
}

func (t *tap) heard(now roster.Time, a *antenna, encoded []byte, ref routing.Ref, members report.Members) {
	r, err := report.Parse(t.plan, encoded)
	if err != nil || !report.Authentic(encoded, t.own.For(r.Sensor)) {
		return
	}
	if r.HasReading {
		same := func(h heardReport) bool { return h.slot == r.Slot && slices.Equal(h.members, members) }
		if known := a.heard.get(ref); !slices.ContainsFunc(known, same) {
			a.heard.set(now, ref, append(known, heardReport{members, r.Slot, r.Subregion}))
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

func (t *tap) sent(now roster.Time, a *antenna, stub routing.Stub) {
	if stub.Custody || stub.Wait {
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
		*pairs = new(keys.NewPairs(t.authority.Sparse(t.plan, h.slot.Sensor)))
	}
	return (*pairs).Joint(tag, h.subregion, t.plan.Backups(h.subregion), h.members.Share)
}

func (t *tap) record(e truth.Event, now roster.Time, slot roster.Slot) {
	e.Sensor, e.Time, e.At = int(slot.Sensor), t.plan.TimeOf(slot).Stamp(), now.Stamp()
	t.truth.Record(e)
}

// fading is a map that keeps an entry for one to two times tapMemory after it
// was last set. Its zero value is ready for use.
type fading[K comparable, V any] struct {
	fresh, stale map[K]V
	turned       roster.Time
}

func (f *fading[K, V]) get(key K) V {
	if v, ok := f.fresh[key]; ok {
		return v
	}
	return f.stale[key]
}

func (f *fading[K, V]) set(now roster.Time, key K, v V) {
	if f.fresh == nil || now.Sub(f.turned) > tapMemory {
		f.fresh, f.stale, f.turned = map[K]V{}, f.fresh, now
	}
	f.fresh[key] = v
}

func (f *fading[K, V]) delete(key K) {
	delete(f.fresh, key)
	delete(f.stale, key)
}
