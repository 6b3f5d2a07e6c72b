package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
)

// raisesFloodAlone reports whether the one replica that is left, with two nodes of five, raises an alarm for a
// flood of two minutes. Its clock is as far ahead as skew says for the time since the flood began.
func raisesFloodAlone(t *testing.T, skew func(since time.Duration) time.Duration) bool {
	b := running(t, func(c *roster.Config) {
		c.Danger = []api.Rule{{Name: "severe", Threshold: api.Threshold{Level: api.LevelAction, Above: new(80.0), Share: 0.2, Count: 2}}}
	})
	s := b.restartSkewed(disk.NewMemory(), 0)
	b.run(30 * time.Second)
	for _, who := range []int{0, 1, 4} {
		b.kill(store(who))
	}
	b.kill(center(0))
	b.run(20 * time.Second)
	for began := b.now; b.now.Sub(began) < 2*time.Minute; {
		before := b.now
		s.by = skew(b.now.Sub(began) + step)
		b.run(step)
		for _, id := range []roster.SensorID{21, 23, 25} {
			if p := b.plan.LastDue(id, b.now); b.mute[id] && p > b.plan.LastDue(id, before) {
				b.hear(2, b.reading(id, p, 1200))
			}
			b.mute[id] = true
		}
	}
	return slices.ContainsFunc(alarm.Group(s.Episodes()), func(a api.Alarm) bool { return a.Kind == api.Danger && !a.Late })
}

// So does that of a process which is held up again and again.
func TestAClockThatKeepsJumpingInAnOutageHoldsNoAlarmBack(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			t.Parallel()
			if !raisesFloodAlone(t, func(since time.Duration) time.Duration { return by * (since / time.Second % 2) }) {
				t.Error("the flood has no alarm")
			}
		})
	}
}

func TestAProcessWhoseClockStandsStillJudges(t *testing.T) {
	for name, shows := range map[string]func(time.Duration) time.Duration{
		"stands": func(time.Duration) time.Duration { return 0 },
		"crawls": func(d time.Duration) time.Duration { return d / 100 },
		"loops":  func(d time.Duration) time.Duration { return d % time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var elapsed time.Duration
			read := clock.KeepGoing(func() roster.Time { return roster.Time(shows(elapsed)) }, func() steady.Time { return steady.Start.Add(elapsed) })
			if !raisesFloodAlone(t, func(since time.Duration) time.Duration {
				elapsed = since
				return time.Duration(read()) - since
			}) {
				t.Error("the flood has no alarm")
			}
		})
	}
}
