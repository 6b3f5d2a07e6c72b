package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

func TestADangerStaysOpenThroughATimeOfWhichNothingIsKnownAndRemindsOnce(t *testing.T) {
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
		"it stops for a few minutes":  {stop(4 * time.Minute), false},
		"it stops for 15 minutes":     {stop(15 * time.Minute), false},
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
		}, false},
		"a backlog is still being read": {func(b *bench) {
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

// Nothing can close a cell in an outage, so a second flood there is the first one until its reminder. See docs/known-issues.md.
func TestKnownIssueASecondFloodInOneOutageWaitsForTheReminder(t *testing.T) {
	t.Parallel()
	b := running(t, func(c *roster.Config) { c.Remind = 15 * time.Minute })
	b.kill(store(2))
	for _, id := range b.plan.Members(2) {
		b.mute[id] = true
	}
	b.carrying(3 * time.Minute)
	b.acknowledgeDanger()
	b.run(6 * time.Minute)
	b.restartControls()
	b.carrying(150 * time.Second)
	unasked := b.alarmsOfKind(api.Danger)[0].Acknowledged != nil
	b.carrying(4 * time.Minute)
	b.requireDangerAcknowledged("at the reminder", false)
	known.IssueIf(t, unasked, "a flood has come back after six minutes of quiet, and nobody is asked again")
}
