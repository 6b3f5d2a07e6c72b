package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// The only replica has restarted in an outage, an hour fast. One digest then takes its date half an hour past the present.
func TestAReplicaThatIsLedAheadStillAlarmsForACarriedFlood(t *testing.T) {
	t.Parallel()
	b := newBench(t, func(c *roster.Config) { c.Period, c.Sensors = 30*time.Second, slices.Repeat([]int{40}, 5) })
	b.run(3 * time.Minute)
	kept := b.afterPowerCut(center(1))
	clear(b.nodes)
	replica := b.restartSkewed(kept, time.Hour)
	carry := func(id roster.SensorID, p roster.Period) {
		digest := b.reading(id, p, 1200).Claim(b.plan).Digest(b.ring.For(id))
		replica.Receive(b.now, store(4), &message.Message{Carried: []report.Carried{digest.Carried(b.plan)}})
	}
	b.run(time.Minute)
	carry(b.plan.Members(0)[1], b.plan.PeriodAt(b.now.Add(30*time.Minute)))
	b.run(time.Minute)
	for range 60 {
		before := b.now
		b.run(time.Second)
		for _, id := range b.plan.Members(2)[:40] {
			if p := b.plan.LastDue(id, b.now); p > b.plan.LastDue(id, before) && b.plan.Kind(id) == roster.Pressure {
				carry(id, p)
			}
		}
		if slices.ContainsFunc(alarm.Group(replica.Episodes()), func(a api.Alarm) bool { return a.Kind == api.Danger && a.Closed == nil }) {
			return
		}
	}
	t.Error("no danger alarm opens")
}
