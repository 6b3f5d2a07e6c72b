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
		"it stops for a minute":       {stop(time.Minute), false},
		"it stops for a few minutes":  {stop(4 * time.Minute), true},
		"it stops for 15 minutes":     {stop(15 * time.Minute), true},
		"a backlog shows at once that the flood went on": {func(b *bench) {
			b.killControls()
			b.flooding(15 * time.Minute)
			b.restartControls()
		}, false},
		"only the sensors stop": {func(b *bench) {
			for id := range roster.SensorID(b.plan.Enrolled()) {
				b.mute[id] = true
			}
			b.run(15 * time.Minute)
			clear(b.mute)
		}, true},
		// The present is judged before the readings that would show it to be the same flood.
		"a backlog is still being read": {func(b *bench) {
			b.killControls()
			b.flooding(15 * time.Minute)
			b.crawl()
			b.restartControls()
			b.flooding(90 * time.Second)
			b.heal()
		}, true},
		"a replica is rebuilt slowly": {func(b *bench) {
			b.flooding(15 * time.Minute)
			b.killControls()
			b.flooding(time.Minute)
			b.crawl()
			b.start(center(0), disk.NewMemory())
			b.flooding(90 * time.Second)
			b.heal()
		}, true},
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

// carrying runs with every pressure sensor of subregion 2 reading high, and only its digest arriving.
func (b *bench) carrying(lasts time.Duration) {
	for end := b.now.Add(lasts); b.now < end; {
		before := b.now
		b.run(time.Second)
		for _, id := range b.plan.Members(2)[:b.plan.Sensors[2]] {
			if p := b.plan.LastDue(id, b.now); b.plan.Kind(id) == roster.Pressure && p > b.plan.LastDue(id, before) {
				b.carryTo(4, b.reading(id, p, alarming))
			}
		}
	}
}

func TestARestartForgetsNoQuietBetweenTwoCarriedFloods(t *testing.T) {
	quiet := func(b *bench) { b.run(6 * time.Minute) }
	flood := func(b *bench) { b.carrying(time.Minute) }
	for name, tc := range map[string]struct {
		story []func(*bench)
		asks  bool
	}{
		"no restart":             {[]func(*bench){quiet}, true},
		"late in the quiet":      {[]func(*bench){quiet, (*bench).restartControls, func(b *bench) { b.run(30 * time.Second) }}, true},
		"as the second begins":   {[]func(*bench){quiet, (*bench).restartControls}, true},
		"during one that lasts":  {[]func(*bench){flood, flood, flood, flood, flood, flood, (*bench).restartControls}, false},
		"after too short a lull": {[]func(*bench){func(b *bench) { b.run(2 * time.Minute) }, (*bench).restartControls}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			b.kill(store(2))
			for _, id := range b.plan.Members(2) {
				b.mute[id] = true
			}
			b.carrying(3 * time.Minute)
			b.acknowledgeDanger()
			b.carrying(30 * time.Second)
			b.requireDangerAcknowledged("during the first flood", true)
			for _, part := range tc.story {
				part(b)
			}
			b.carrying(150 * time.Second)
			b.requireDangerAcknowledged("in the end", !tc.asks)

			b.acknowledgeDanger()
			b.restartControls()
			b.carrying(2 * time.Minute)
			b.requireDangerAcknowledged("once it has been seen", true)
		})
	}
}
