package sensor_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/field"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/medium"
	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
	"example.com/levee/internal/sensor"
)

const start = network.Time(1_800_000_000 * time.Second)

func at(d time.Duration) network.Time { return start.Add(d) }

// setup is what a test may vary.
type setup struct {
	network.Config
	radio    medium.Config
	mobility field.Mobility
	seed     uint64
	value    func(network.Slot) network.Value
	// wrap, if set, stands between each sensor and the air.
	wrap   func(id network.SensorID, s air.Station) air.Station
	exempt []air.Addr
}

const ordinary, alarming network.Value = 400, 900

// eachMAC runs a test in a storm, with radios that are always on and with ones that sleep.
func eachMAC(t *testing.T, subregions int, test func(t *testing.T, s setup)) {
	t.Parallel()
	for _, mac := range []network.MAC{network.AlwaysOn, network.LowPower} {
		t.Run(string(mac), func(t *testing.T) {
			t.Parallel()
			s := storm(subregions)
			s.MAC = mac
			test(t, s)
		})
	}
}

// ifAsleep picks between the bounds of the two kinds of radio, where their targets differ.
func ifAsleep[T any](s setup, asleep, alwaysOn T) T {
	if s.MAC == network.AlwaysOn {
		return alwaysOn
	}
	return asleep
}

func storm(subregions int) setup {
	s := setup{
		Config: network.DefaultConfig(start, subregions), radio: medium.DefaultConfig(), mobility: field.DefaultMobility(), seed: 1,
		value: func(network.Slot) network.Value { return ordinary },
	}
	s.radio.Loss = 0.12
	return s
}

// fate is when storage first had a reading, when its primary did, and when
// each witness's record of it came.
type fate struct {
	arrived, stored network.Time
	witnesses       []network.SensorID
	witnessed       []network.Time
	subregion       int
	sendings        int
}

// known returns when any storage node first knew the reading's band.
func (f *fate) known() network.Time {
	return slices.Min(append([]network.Time{f.arrived}, f.witnessed...))
}

// levee is real sensors and gateways on the real medium. Its storage nodes
// only check tags and hand out receipts.
type levee struct {
	plan   *network.Plan
	air    *medium.Medium
	own    *keys.Ring
	stores []*store
	fates  map[network.Slot]*fate
	now    network.Time
}

type store struct {
	gateway *mesh.Gateway
	pairs   *keys.Ring
	// mute makes the node take frames and do nothing with them.
	mute bool
	// cheat makes it answer without a backup's share.
	cheat bool
	batch []report.Receipt
	due   network.Time
}

func newLevee(t testing.TB, s setup) *levee {
	t.Helper()
	plan, err := network.NewPlan(s.Config)
	if err != nil {
		t.Fatal(err)
	}
	ground, err := field.New(plan, s.seed, s.mobility, func(slot network.Slot, _, _ float64) (network.Value, bool) { return s.value(slot), true })
	if err != nil {
		t.Fatal(err)
	}
	authority := keys.Authority{Secret: keys.Secret{1}}
	l := &levee{plan: plan, own: authority.Ring(), fates: map[network.Slot]*fate{}, now: at(-2 * time.Second)}
	l.air, err = medium.New(l.now, medium.Options{Field: ground, Seed: s.seed, Config: s.radio, Identify: mesh.Identify, Exempt: s.exempt})
	if err != nil {
		t.Fatal(err)
	}
	for n := range plan.Subregions() {
		addr := air.OfStorage(n)
		gateway := mesh.NewGateway(plan, n, l.air.Port(addr), func(now network.Time, sealed []byte) { l.hear(now, n, sealed) })
		l.stores = append(l.stores, &store{gateway: gateway, pairs: authority.Storage(n).Ring(), due: network.Never})
		l.air.Attach(l.now, addr, gateway)
	}
	for id := range network.SensorID(plan.Enrolled()) {
		addr := air.OfSensor(id)
		var station air.Station = sensor.New(plan, id, authority.Sensor(plan, id), l.air.Port(addr), ground.Sensor(id), s.seed)
		if s.wrap != nil {
			station = s.wrap(id, station)
		}
		l.air.Attach(l.now, addr, station)
	}
	return l
}

func (l *levee) fate(slot network.Slot) *fate {
	if l.fates[slot] == nil {
		l.fates[slot] = &fate{arrived: network.Never, stored: network.Never}
	}
	return l.fates[slot]
}

func (l *levee) hear(now network.Time, node int, sealed []byte) {
	s := l.stores[node]
	r, err := report.Parse(l.plan, sealed)
	if s.mute || err != nil || !report.Authentic(sealed, l.own.For(r.Sensor)) {
		return
	}
	witnessed, _ := r.Block.Verify(l.plan, l.own)
	for _, c := range witnessed {
		if f := l.fate(c.Slot); !slices.Contains(f.witnesses, r.Sensor) {
			f.witnesses, f.witnessed = append(f.witnesses, r.Sensor), append(f.witnessed, now)
		}
	}
	if r.HasReading {
		f := l.fate(r.Slot)
		f.arrived, f.subregion = min(f.arrived, now), r.Subregion
		if f.sendings++; node == r.Subregion {
			f.stored = min(f.stored, now)
		}
	}
	receipt := report.Receipt{Report: report.IDOf(sealed), Slot: r.Slot, Custody: node != r.Subregion}
	if receipt.Custody {
		receipt.Tag = receipt.Report.CustodyTag(s.pairs.For(r.Sensor))
	} else if receipt.Tag = receipt.Report.Share(s.pairs.For(r.Sensor)); !s.cheat {
		backups := l.plan.Backups(node)
		receipt.Tag ^= receipt.Report.Share(l.stores[backups[int(r.Period)%len(backups)]].pairs.For(r.Sensor))
	}
	wait := time.Second
	if r.Alarming(l.plan) || !r.HasReading {
		wait = 200 * time.Millisecond
	}
	s.batch, s.due = append(s.batch, receipt), min(s.due, now.Add(wait))
}

// run goes on until the given time after the start.
func (l *levee) run(until time.Duration) {
	for l.now < at(until) {
		l.now = l.now.Add(20 * time.Millisecond)
		l.air.Run(l.now)
		for _, s := range l.stores {
			if s.due <= l.now {
				s.gateway.Acknowledge(l.now, s.batch)
				s.batch, s.due = nil, network.Never
			}
		}
	}
}

// share returns how many of the readings taken between two times pass a test,
// among those that the filter, if any, lets through.
func (l *levee) share(from, to time.Duration, filter func(network.Slot) bool, pass func(taken network.Time, f *fate) bool) float64 {
	passed, all := 0, 0
	for id := range network.SensorID(l.plan.Enrolled()) {
		for p := l.plan.LastDue(id, at(from)-1) + 1; p <= l.plan.LastDue(id, at(to)); p++ {
			if slot := (network.Slot{Sensor: id, Period: p}); filter == nil || filter(slot) {
				if all++; pass(l.plan.TimeOf(slot), l.fate(slot)) {
					passed++
				}
			}
		}
	}
	return float64(passed) / float64(all)
}

func arrivesWithin(d time.Duration) func(network.Time, *fate) bool {
	return func(taken network.Time, f *fate) bool { return f.arrived <= taken.Add(d) }
}

func knownWithin(d time.Duration) func(network.Time, *fate) bool {
	return func(taken network.Time, f *fate) bool { return f.known() <= taken.Add(d) }
}

func twiceWitnessed(taken network.Time, f *fate) bool {
	return len(f.witnessed) >= 2 && f.witnessed[1] <= taken.Add(time.Minute)
}
