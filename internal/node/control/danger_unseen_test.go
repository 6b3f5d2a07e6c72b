package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

func TestADangerAsksAgainOnceAfterALongTimeOfWhichNothingIsKnown(t *testing.T) {
	stop := func(lasts time.Duration) func(*bench) {
		return func(b *bench) {
			b.work, b.unacknowledged, b.now = nil, nil, b.now.Add(lasts)
			for _, who := range b.order {
				b.start(who, b.afterPowerCut(who))
			}
		}
	}
	for name, tc := range map[string]struct {
		pause func(*bench)
		asks  bool
	}{
		"the network stops for hours": {stop(5 * time.Hour), true},
		"it stops for a few minutes":  {stop(4 * time.Minute), false},
		"it stops for 15 minutes":     {stop(15 * time.Minute), true},
		"only the sensors stop": {func(b *bench) {
			for id := range roster.SensorID(b.plan.Enrolled()) {
				b.mute[id] = true
			}
			b.run(15 * time.Minute)
			clear(b.mute)
		}, true},
		"a backlog shows that the flood went on": {func(b *bench) {
			b.killControls()
			b.flooding(15 * time.Minute)
			b.crawl()
			b.restartControls()
			b.flooding(90 * time.Second)
			b.heal()
		}, false},
		"a replica is rebuilt slowly": {func(b *bench) {
			b.flooding(15 * time.Minute)
			b.killControls()
			b.flooding(time.Minute)
			b.crawl()
			b.start(center(0), disk.NewMemory())
			b.flooding(90 * time.Second)
			b.heal()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			b.flooding(2 * time.Minute)
			b.acknowledgeDanger()
			b.flooding(30 * time.Second)
			tc.pause(b)
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("after the pause", !tc.asks)

			b.acknowledgeDanger()
			b.restartControls()
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("once it has been seen", true)
		})
	}
}
