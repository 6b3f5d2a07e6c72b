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
	"example.com/levee/internal/world/radiosim"
)

// One reading at a time, the pace alone would take eight minutes.
func TestTheBacklogOfAnOutageDrainsBesideFreshReadings(t *testing.T) {
	t.Parallel()
	const repair, drained = 20 * time.Minute, 27 * time.Minute
	s := storm(2)
	s.Sensors, s.Length, s.mobility.Roam = []int{100, 100}, 250, 200
	l := newLevee(t, s)
	cut := func(c radiosim.Cut) {
		for n := range 2 {
			l.air.SetCut(transceiver.OfStorage(n), c)
		}
	}
	cut(radiosim.Severed)
	l.run(repair)
	cut(0)
	l.run(drained)
	atLeast(t, "old readings logged", l.share(0, repair, nil, func(_ roster.Time, f *fate) bool { return f.arrived != roster.Never }), 0.99)
	atLeast(t, "fresh readings by the watermark", l.share(repair+time.Minute, drained-lag, nil, arrivesWithin(lag)), 0.999)
}

// A primary that is cut off notes every alarming reading but one. When it is back, that one goes first.
func TestAlarmingReadingsThatThePrimaryHasLoggedMakeWay(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id, lost, repair = roster.SensorID(5), roster.Period(6), roster.Period(30)
	authority, b := keys.Authority{}, &bench{}
	pair := func(node int) *keys.MAC { return authority.Storage(node).Ring().For(id) }
	s := sensor.New(plan, id, authority.Sensor(plan, id), b, measuring{b, alarming}, flash.NewMemory(flash.Size), 1)
	var resent []roster.Period
	sendings := map[roster.Period]int{}
	for s.Wake(start); b.wake < plan.PeriodStart(repair+4); {
		now := b.wake
		for s.Wake(now); len(b.sent) > 0; b.sent = b.sent[1:] {
			sent := opened(plan, b.sent[0])
			if sent.reports == nil {
				continue
			}
			s.Sent(now, b.sent[0], true)
			sendings[sent.reports[0].Period]++
			stub := routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(pair(0))}
			if plan.LastDue(id, now) >= repair {
				stub.Custody, stub.Tag = false, sent.Share(pair(0))^sent.Share(pair(1))
				for _, r := range sent.reports {
					if r.Period < repair && r.Period > 2 {
						resent = append(resent, r.Period)
					}
				}
			} else if slices.ContainsFunc(sent.reports, func(r *report.Report) bool { return r.Period == lost }) {
				continue
			}
			s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
		}
	}
	if !slices.Equal(resent, []roster.Period{lost}) {
		t.Errorf("in two minutes after the repair it resent %v", resent)
	}
	if sendings[repair-1] < 2 {
		t.Error("a primary's note ended an alarming reading's quick attempts")
	}
}
