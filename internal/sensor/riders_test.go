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
)

// alone is one pressure sensor beside its primary, which has backups 1 and 2. The test answers for them.
type alone struct {
	bench
	*sensor.Sensor
	plan  *roster.Plan
	chip  flash.Chip
	now   roster.Time
	value roster.Value
}

const loner = roster.SensorID(5)

func newAlone(t *testing.T, kept ...flash.Reading) *alone {
	config := roster.DefaultConfig(start, 4)
	config.Range = 2000 // so that it needs no relay
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	a := &alone{plan: plan, chip: flash.NewMemory(flash.Size), value: ordinary, now: plan.PeriodStart(100)}
	backlog := flash.Open(a.chip)
	for _, r := range kept {
		backlog.Mark(backlog.Add(r), r.Marks)
	}
	a.Sensor = sensor.New(plan, loner, keys.Authority{}.Sensor(plan, loner), &a.bench, a, a.chip, 1)
	a.Wake(a.now)
	return a
}

func (a *alone) Measure(roster.Period) (roster.Value, bool) { return a.value, true }

// run goes on for some periods, and shows each report or pack that the sensor sends, with the node that it is for.
func (a *alone) run(periods time.Duration, see func(to int, c carried)) {
	var parts routing.Assembler
	for end := a.now.Add(periods * a.plan.Period); ; a.Wake(a.now) {
		for ; len(a.sent) > 0; a.sent = a.sent[1:] {
			f := a.sent[0]
			if to, ok := f.To.Storage(); ok {
				a.Sent(a.now, f, true)
				if p, whole := parts.Add(a.now, f); whole {
					see(to, unpacked(a.plan, p))
				}
			}
		}
		if a.now = min(end, a.wake); a.now == end {
			return
		}
	}
}

func share(node int, of report.Members) keys.Tag {
	return of.Share(keys.Authority{}.Storage(node).Ring().For(loner))
}

func (a *alone) hear(stub routing.Stub) {
	a.Hear(a.now, transceiver.Frame{From: transceiver.OfStorage(3), To: transceiver.OfSensor(loner), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
}

func (a *alone) acknowledge(_ int, c carried) {
	a.hear(routing.Stub{Ref: c.ref, Tag: share(0, c.Members) ^ share(1, c.Members)})
}

func (a *alone) held() int { return flash.Open(a.chip).Len() }

func oldReadings(n int) (kept []flash.Reading) {
	for p := range roster.Period(n) {
		kept = append(kept, flash.Reading{Period: p, Value: ordinary})
	}
	return kept
}

func TestOnlyAReceiptForAllOfAPackReleasesAnyOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		tag      func(report.Members) keys.Tag
		releases bool
	}{
		"whole":                {func(m report.Members) keys.Tag { return share(0, m) ^ share(2, m) }, true},
		"the primary alone":    {func(m report.Members) keys.Tag { return share(0, m) }, false},
		"a rider on one disk":  {func(m report.Members) keys.Tag { return share(0, m) ^ share(1, m[:len(m)-1]) }, false},
		"a rider cut off":      {func(m report.Members) keys.Tag { return share(0, m[:len(m)-1]) ^ share(1, m[:len(m)-1]) }, false},
		"a rider spoiled":      {func(m report.Members) keys.Tag { m[1][0]++; return share(0, m) ^ share(1, m) }, false},
		"two backups, by half": {func(m report.Members) keys.Tag { return share(0, m) ^ share(1, m[:1]) ^ share(2, m[1:]) }, false},
	} {
		a, packs := newAlone(t, oldReadings(20)...), 0
		a.run(4, func(to int, sent carried) {
			if len(sent.reports) > 1 && to == 0 {
				packs++
				a.hear(routing.Stub{Ref: sent.ref, Tag: c.tag(sent.Members)})
			}
		})
		if held := a.held(); packs == 0 || c.releases && held > 2 || !c.releases && held != 24 {
			t.Errorf("%s: it holds %d readings after %d packs", name, held, packs)
		}
	}
}

func TestAFreshAlarmingReadingGoesAloneAndAtOnce(t *testing.T) {
	a, fresh := newAlone(t, oldReadings(100)...), 0
	a.value = alarming
	a.run(4, func(to int, c carried) {
		if head := c.reports[0]; head.Value == alarming {
			if fresh++; len(c.reports) > 1 || a.now != a.plan.TimeOf(head.Slot) {
				t.Errorf("it went %v late, with %d riders", a.now.Sub(a.plan.TimeOf(head.Slot)), len(c.reports)-1)
			}
		}
		a.acknowledge(to, c)
	})
	if fresh != 4 || a.held() > 80 {
		t.Errorf("%d fresh readings went, and %d old ones are left", fresh, a.held())
	}
}

// Flash has a slot twice, one that is yet to come, and one from where the sensor cannot have been.
func TestAReadingThatStorageWouldRefuseHoldsUpNoOther(t *testing.T) {
	a := newAlone(t, append(oldReadings(30), flash.Reading{Period: 29}, flash.Reading{Period: 1e6}, flash.Reading{Period: 7, Subregion: 3})...)
	a.run(8, func(to int, c carried) {
		if len(c.reports) == 0 || c.reports[0].Period > 200 {
			t.Fatalf("it sent %+v", c)
		}
		a.acknowledge(to, c)
	})
	if a.held() != 2 {
		t.Errorf("%d readings are left", a.held())
	}
}

func TestWantedRecordsOutlastTheReportsThatHadThem(t *testing.T) {
	a := newAlone(t)
	var wanted []report.Claim
	for i := range 30 {
		neighbour := roster.SensorID(7 + 2*i)
		h := report.Header{Slot: roster.Slot{Sensor: neighbour, Period: a.plan.LastDue(neighbour, a.now)}, Value: []roster.Value{ordinary, alarming}[i%2]}
		b := routing.Beacon{HasDigest: true, Digest: h.Claim(a.plan).Digest(keys.Authority{}.Ring().For(neighbour)), Window: a.plan.Period, Plea: i%2 == 0}
		a.Hear(a.now, transceiver.Frame{From: transceiver.OfSensor(neighbour), To: transceiver.Broadcast, Payload: b.Encode(a.plan)})
		wanted = append(wanted, b.Digest.Claim)
		a.run(1, func(int, carried) {})
	}
	a.run(20, func(to int, c carried) {
		arrived, _ := c.reports[0].Block.Verify(a.plan, keys.Authority{}.Ring())
		wanted = slices.DeleteFunc(wanted, func(w report.Claim) bool { return slices.Contains(arrived, w) })
		a.acknowledge(to, c)
	})
	if len(wanted) > 0 || a.held() > 0 {
		t.Errorf("%d readings are left, and these records never came: %v", a.held(), wanted)
	}
}

func TestADaysSilenceCostsLittleMoreThanItsProbes(t *testing.T) {
	const periods = 2880
	a, sendings, readings := newAlone(t), 0.0, 0.0
	a.run(periods, func(_ int, c carried) { sendings, readings = sendings+1, readings+float64(len(c.reports)) })
	atMost(t, "sendings a period", sendings/periods, 1.25)
	atMost(t, "readings sent a period", readings/periods, 1.75)
}

func TestBehindATiredRelayAnOrdinaryReadingWaitsToRide(t *testing.T) {
	a := newAlone(t)
	a.run(1, func(_ int, c carried) {
		a.hear(routing.Stub{Ref: c.ref, Tag: share(0, c.Members) ^ share(1, c.Members), Tired: true})
	})
	failover := func(periods time.Duration, value roster.Value) (did bool) {
		a.value = value
		a.run(periods, func(to int, c carried) { did = did || to != 0 && c.reports[0].Attempt < report.Recalled })
		return did
	}
	if failover(1, ordinary) || !failover(1, alarming) {
		t.Error("only an alarming reading should have gone to a backup")
	}
	if !failover(10, ordinary) {
		t.Error("the primary may be dead by now, and no backup was asked")
	}
}

func TestPacksFromAnotherSubregionFallOverdueOnlyWhileFreshReadingsGetThrough(t *testing.T) {
	for _, answered := range []bool{true, false} {
		a := newAlone(t, flash.Reading{Period: 7, Subregion: 1, Value: ordinary})
		var overdue []bool
		a.run(30, func(to int, c carried) {
			if c.reports[0].Period == 7 {
				overdue = append(overdue, c.reports[0].Attempt >= report.Overdue)
			} else if answered {
				a.acknowledge(to, c)
			}
		})
		if len(overdue) < 5 || slices.Contains(overdue[:3], true) || slices.Contains(overdue[3:], !answered) {
			t.Errorf("fresh readings are answered: %v; its packs are overdue: %v", answered, overdue)
		}
	}
}
