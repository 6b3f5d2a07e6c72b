package sensor_test

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// A sensor comes out of an outage in subregion 0, whose node is then dead.
func TestABacklogBehindADeadEndNodeIsNotStarved(t *testing.T) {
	t.Parallel()
	const id, repair, ends = roster.SensorID(5), 12, 72
	for name, tc := range map[string]struct {
		// from is the sensor's subregion in the outage, and noted says that its primary logged the readings.
		from  int
		noted bool
		// passes says what the relays take afterwards.
		passes func(*report.Report) bool
	}{
		"by relays that are always busy": {from: 1, passes: func(r *report.Report) bool {
			return r.Attempt < report.Recalled || r.Attempt >= report.Overdue
		}},
		"by ever new packs": {noted: true, passes: func(r *report.Report) bool {
			return r.Attempt >= report.Recalled || r.Period%2 == 0
		}},
	} {
		config := roster.DefaultConfig(start, 4)
		config.Range = 3000 // so that it needs no relay
		plan, err := roster.NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		authority := keys.Authority{}
		m := &moving{from: (float64(tc.from) + 0.4) * plan.Length, to: 0.4 * plan.Length, at: plan.PeriodStart(repair)}
		s := sensor.New(plan, id, authority.Sensor(plan, id), m, measuring{m, alarming}, flash.NewMemory(flash.Size), 1)
		arrived := map[roster.Period]bool{}
		for s.Wake(start); m.wake < plan.PeriodStart(ends); {
			now := m.wake
			for s.Wake(now); len(m.sent) > 0; m.sent = m.sent[1:] {
				frame, sent := m.sent[0], opened(plan, m.sent[0])
				if sent.reports == nil {
					continue
				}
				s.Sent(now, frame, true)
				node, _ := frame.To.Storage()
				notes, answers := tc.noted && node == tc.from && now < m.at, now >= m.at && node != 0 && tc.passes(sent.reports[0])
				if !notes && !answers {
					continue
				}
				for _, r := range sent.reports {
					if answers && r.Period < repair {
						arrived[r.Period] = true
					}
				}
				stub := routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(authority.Storage(node).Ring().For(id))}
				if answers && node == sent.reports[0].Subregion {
					stub.Custody, stub.Tag = false, sent.Share(authority.Storage(node).Ring().For(id))^sent.Share(authority.Storage(node+1).Ring().For(id))
				}
				s.Hear(now, transceiver.Frame{From: frame.To, To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
			}
		}
		if len(arrived) != repair {
			t.Errorf("%s: %d of the outage's %d readings arrived in half an hour", name, len(arrived), repair)
		}
	}
}
