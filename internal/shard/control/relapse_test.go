package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
)

func TestVitalsThatFlapGetFewRecordsAndTheirAlarmStillEnds(t *testing.T) {
	b := running(t)
	say := func(damaged int) {
		b.nodes[center(0)].Receive(b.now, store(2), &message.Message{Vitals: &api.Vitals{Version: "0.3.0", DiskSize: 1 << 40, DiskFree: 1 << 39, DamagedStores: damaged}})
		b.run(time.Second)
	}
	open := func() bool {
		return slices.ContainsFunc(b.control(0).Episodes(), func(e alarm.Episode) bool { return e.Kind == api.Disk && e.Open() })
	}
	for second := range 300 {
		say(second % 2)
	}
	records := 0
	for _, e := range b.control(0).Episodes() {
		records += len(e.Events)
	}
	if records > 24 || !open() {
		t.Errorf("in 5 minutes there are %d records, and whether an alarm is open is %t", records, open())
	}
	say(0)
	if b.run(10 * time.Minute); open() {
		t.Error("the alarm outlasts the trouble")
	}
}
