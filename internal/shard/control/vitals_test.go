package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func TestADiskWarnsBeforeItIsFullAndAfterDamage(t *testing.T) {
	const gib = 1 << 30
	for _, who := range []message.Addr{store(2), center(0)} {
		b := running(t)
		for _, step := range []struct {
			free          int64
			damaged, open int
		}{{50, 0, 0}, {9, 0, 1}, {11, 0, 1}, {13, 0, 0}, {50, 1, 1}, {50, 0, 0}} {
			b.control(0).TakeVitals(b.now, who, api.Vitals{Version: "v1\x1b[2J", DiskFree: step.free * gib, DiskSize: 100 * gib, DamagedStores: step.damaged})
			b.run(6 * time.Second)
			open := 0
			for _, e := range b.control(1).Episodes() {
				if e.Kind == api.Disk && e.Open() {
					open++
				}
			}
			if v := b.control(0).Vitals(who); open != step.open || v.DiskFree != step.free*gib || v.Version != "unknown" {
				t.Fatalf("%s at %+v: %d disk alarms are open, and its vitals are %+v", who, step, open, v)
			}
		}
	}
}

func TestANodeThatIsUpHasNoReason(t *testing.T) {
	b := running(t)
	for _, n := range b.control(0).Nodes(b.now) {
		if n.State != "up" || n.Reason != "" {
			t.Errorf("%+v", n)
		}
	}
}
