package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

func TestTheRecordOfDeliveriesBeginsAgainOnANewOrCopiedDisk(t *testing.T) {
	b := running(t)
	expect := func(what string, again bool) {
		t.Helper()
		started := b.now
		b.run(10 * time.Second)
		if began := b.control(0).Deliveries().Began(10 * time.Second); (began >= started.Add(-time.Second)) != again || began > started {
			t.Errorf("%s at %v, the record begins at %v", what, started, began)
		}
		b.run(time.Second)
	}
	earlier := disk.NewMemory()
	earlier.Write(disk.Change{Key: []byte("Webhook/since"), Value: []byte{0}})
	b.start(center(0), earlier)
	expect("on a disk of an earlier release", false)
	b.start(center(0), disk.NewMemory())
	expect("on a new disk", true)
	b.start(center(0), b.afterPowerCut(center(0)))
	expect("after a power cut", false)
	b.putBack(center(0), b.afterPowerCut(center(0)))
	expect("on a copy", true)
}
