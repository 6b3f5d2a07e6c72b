package sensor_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/radiosim"
)

const start = roster.Time(1_800_000_000 * time.Second)

func at(d time.Duration) roster.Time { return start.Add(d) }

// setup is what a test may vary.
type setup struct {
	roster.Config
	radio    radiosim.Config
	mobility field.Mobility
	seed     uint64
	value    func(roster.Slot) roster.Value
	// wrap, if set, stands between each sensor and the air.
	wrap   func(id roster.SensorID, s transceiver.Station) transceiver.Station
	exempt []transceiver.Addr
}

const ordinary, alarming roster.Value = 400, 900

// eachMAC runs a test in a storm, with radios that are always on and with ones that sleep.
func eachMAC(t *testing.T, subregions int, test func(t *testing.T, s setup)) {
	t.Parallel()
	for _, mac := range []roster.MAC{roster.AlwaysOn, roster.LowPower} {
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
	if s.MAC == roster.AlwaysOn {
		return alwaysOn
	}
	return asleep
}

func storm(subregions int) setup {
	s := setup{
		Config: roster.DefaultConfig(start, subregions), radio: radiosim.DefaultConfig(), mobility: field.DefaultMobility(), seed: 1,
		value: func(roster.Slot) roster.Value { return ordinary },
	}
	s.radio.Loss = 0.12
	return s
}

// fate is when storage first had a reading, when its primary did, and when
// each witness's record of it came.
type fate struct {
	arrived, stored roster.Time
	witnesses       []roster.SensorID
	witnessed       []roster.Time
	subregion       int
	sendings        int
}

// known returns when any storage node first knew the reading's band.
func (f *fate) known() roster.Time {
	return slices.Min(append([]roster.Time{f.arrived}, f.witnessed...))
}

// levee is real sensors and gateways on the real medium. Its storage nodes
// only check tags and hand out receipts.
type levee struct {
	plan   *roster.Plan
	air    *radiosim.Medium
	own    *keys.Ring
	stores []*store
	fates  map[roster.Slot]*fate
	now    roster.Time
	// boot starts every sensor afresh.
	boot func()
	// logged, if set, sees each report that a storage node takes.
	logged func(node int, r *report.Report, witnessed []report.Claim)
}

type store struct {
	gateway *routing.Gateway
	pairs   *keys.Ring
	// mute makes the node take frames and do nothing with them.
	mute bool
	// cheat makes it answer without a backup's share.
	cheat bool
	// head is the period of the last report that was no rider. It picks the backup.
	head  roster.Period
	batch []report.Receipt
	due   roster.Time
}

func newLevee(t testing.TB, s setup) *levee {
	t.Helper()
	plan, err := roster.NewPlan(s.Config)
	if err != nil {
		t.Fatal(err)
	}
	ground, err := field.New(plan, s.seed, s.mobility, func(slot roster.Slot, _, _ float64) (roster.Value, bool) { return s.value(slot), true })
	if err != nil {
		t.Fatal(err)
	}
	authority := keys.Authority{Secret: keys.Secret{1}}
	l := &levee{plan: plan, own: authority.Ring(), fates: map[roster.Slot]*fate{}, now: at(-2 * time.Second)}
	l.air, err = radiosim.New(l.now, radiosim.Options{Field: ground, Seed: s.seed, Config: s.radio, Identify: routing.Identify, Exempt: s.exempt})
	if err != nil {
		t.Fatal(err)
	}
	for n := range plan.Subregions() {
		addr := transceiver.OfStorage(n)
		gateway := routing.NewGateway(plan, n, l.air.Port(addr), func(now roster.Time, encoded []byte) { l.hear(now, n, encoded) })
		l.stores = append(l.stores, &store{gateway: gateway, pairs: authority.Storage(n).Ring(), due: roster.Never})
		l.air.Attach(l.now, addr, gateway)
	}
	l.boot = func() {
		for id := range roster.SensorID(plan.Enrolled()) {
			addr := transceiver.OfSensor(id)
			var station transceiver.Station = sensor.New(plan, id, authority.Sensor(plan, id), l.air.Port(addr), ground.Sensor(id), flash.NewMemory(flash.Size), s.seed)
			if s.wrap != nil {
				station = s.wrap(id, station)
			}
			l.air.Attach(l.now, addr, station)
		}
	}
	l.boot()
	return l
}

func (l *levee) fate(slot roster.Slot) *fate {
	if l.fates[slot] == nil {
		l.fates[slot] = &fate{arrived: roster.Never, stored: roster.Never}
	}
	return l.fates[slot]
}

func (l *levee) hear(now roster.Time, node int, encoded []byte) {
	s := l.stores[node]
	r, err := report.Parse(l.plan, encoded)
	if s.mute || err != nil || !report.Authentic(encoded, l.own.For(r.Sensor)) {
		return
	}
	witnessed, _ := r.Block.Verify(l.plan, l.own)
	if l.logged != nil {
		l.logged(node, r, witnessed)
	}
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
	if !r.Rider() {
		s.head = r.Period
	}
	receipt := report.Receipt{Report: report.IDOf(encoded), Slot: r.Slot, Custody: node != r.Subregion}
	if receipt.Custody {
		receipt.Tag = receipt.Report.CustodyTag(s.pairs.For(r.Sensor))
	} else if receipt.Tag = receipt.Report.Share(s.pairs.For(r.Sensor)); !s.cheat {
		backups := l.plan.Backups(node)
		receipt.Tag ^= receipt.Report.Share(l.stores[backups[int(s.head)%len(backups)]].pairs.For(r.Sensor))
	}
	wait := roster.BatchWait
	switch {
	case r.Rider():
	case r.Alarming(l.plan) || !r.HasReading:
		wait = 200 * time.Millisecond
	case r.Attempt > 0:
		wait = roster.ResendWait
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
				s.batch, s.due = nil, roster.Never
			}
		}
	}
}

// share returns how many of the readings taken between two times pass a test,
// among those that the filter, if any, lets through.
func (l *levee) share(from, to time.Duration, filter func(roster.Slot) bool, pass func(taken roster.Time, f *fate) bool) float64 {
	passed, all := 0, 0
	for id := range roster.SensorID(l.plan.Enrolled()) {
		for p := l.plan.LastDue(id, at(from)-1) + 1; p <= l.plan.LastDue(id, at(to)); p++ {
			if slot := (roster.Slot{Sensor: id, Period: p}); filter == nil || filter(slot) {
				if all++; pass(l.plan.TimeOf(slot), l.fate(slot)) {
					passed++
				}
			}
		}
	}
	return float64(passed) / float64(all)
}

func arrivesWithin(d time.Duration) func(roster.Time, *fate) bool {
	return func(taken roster.Time, f *fate) bool { return f.arrived <= taken.Add(d) }
}

func knownWithin(d time.Duration) func(roster.Time, *fate) bool {
	return func(taken roster.Time, f *fate) bool { return f.known() <= taken.Add(d) }
}

func twiceWitnessed(taken roster.Time, f *fate) bool {
	return len(f.witnessed) >= 2 && f.witnessed[1] <= taken.Add(time.Minute)
}
