package sensor_test

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// Only a genuine answer, from the node that a report was meant for, takes a
// reading out of the next report's pack.
func TestNextReportCarriesTheReadingUnlessItWasAnswered(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id = roster.SensorID(5)
	authority := keys.Authority{}
	pair := func(node int) *keys.MAC { return authority.Storage(node).Ring().For(id) }
	for name, c := range map[string]struct {
		answer func(report.ID) routing.Stub
		rides  bool
	}{
		"first backup":       {func(r report.ID) routing.Stub { return routing.Stub{Tag: r.Share(pair(0)) ^ r.Share(pair(1))} }, false},
		"second backup":      {func(r report.ID) routing.Stub { return routing.Stub{Tag: r.Share(pair(0)) ^ r.Share(pair(2))} }, false},
		"primary alone":      {func(r report.ID) routing.Stub { return routing.Stub{Tag: r.Share(pair(0))} }, true},
		"primary twice":      {func(report.ID) routing.Stub { return routing.Stub{} }, true},
		"backups alone":      {func(r report.ID) routing.Stub { return routing.Stub{Tag: r.Share(pair(1)) ^ r.Share(pair(2))} }, true},
		"not a backup":       {func(r report.ID) routing.Stub { return routing.Stub{Tag: r.Share(pair(0)) ^ r.Share(pair(3))} }, true},
		"unsought custodian": {func(r report.ID) routing.Stub { return routing.Stub{Custody: true, Tag: r.CustodyTag(pair(1))} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := &bench{}
			s := sensor.New(plan, id, authority.Sensor(plan, id), b, b, flash.NewMemory(flash.Size), 1)
			s.Wake(start)
			// send runs up to a period's reading, and returns its report.
			send := func(period roster.Period) carried {
				for b.wake <= plan.TimeOf(roster.Slot{Sensor: id, Period: period}) {
					s.Wake(b.wake)
				}
				return opened(plan, b.sent[len(b.sent)-1])
			}
			first := send(0).Members[0]
			stub := c.answer(first)
			stub.Ref = routing.RefOf(first)
			s.Hear(plan.TimeOf(roster.Slot{Sensor: id}), transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})

			next := send(1).reports
			if len(next) == 0 || next[0].Period != 1 {
				t.Fatalf("sent %+v", next)
			}
			rides := slices.ContainsFunc(next, func(r *report.Report) bool { return r.Period == 0 && r.Value == ordinary })
			if rides != c.rides || len(next[0].Earlier) > 0 {
				t.Errorf("it sent %d readings, and listed %v", len(next), next[0].Earlier)
			}
		})
	}
}
