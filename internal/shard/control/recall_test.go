package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestAReplicaGetsTheCarriedDigestsThatItMissed(t *testing.T) {
	for name, returnsWith := range map[string]func(*bench) *disk.Memory{
		"after a power cut": func(b *bench) *disk.Memory { return b.afterPowerCut(center(1)) },
		"on an empty disk":  func(*bench) *disk.Memory { return disk.NewMemory() },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t, func(c *roster.Config) { c.Sensors[2] = 400 })
			var flooded []roster.SensorID
			for _, id := range b.plan.Members(2)[:400] {
				if b.mute[id] = true; b.plan.Kind(id) == roster.Pressure {
					flooded = append(flooded, id)
				}
			}
			// More than a page of them come, and the first before the replica dies.
			const periods = 12
			for i := range periods {
				b.run(b.plan.Period)
				for _, id := range flooded {
					b.carryTo(4, b.reading(id, b.plan.LastDue(id, b.now), alarming))
				}
				if i == 0 {
					b.kill(center(1))
				}
			}
			b.start(center(1), returnsWith(b))
			b.run(b.plan.Lag + 10*time.Second)
			for c := range 2 {
				if bands := bandsIn(b.askAt(c, b.above80(2))); bands != periods*len(flooded) {
					t.Errorf("control %d lists %d of %d bands", c, bands, periods*len(flooded))
				}
			}
		})
	}
}

func TestCarriedDigestsOutliveAPowerCutOfEveryReplica(t *testing.T) {
	b := running(t)
	readings := 0
	for range 5 { // some starts come before the next checkpoint, and some after it
		readings += b.floodFrom(2, 1)
		for c := range 2 {
			b.kill(center(c))
		}
		for c := range 2 {
			b.start(center(c), b.afterPowerCut(center(c)))
		}
		b.run(time.Duration(readings) * 2 * time.Second)
	}
	b.run(b.plan.Lag + 10*time.Second)
	for c := range 2 {
		if bands := bandsIn(b.askAt(c, b.everything())); bands != readings {
			t.Errorf("control %d lists %d of %d bands", c, bands, readings)
		}
	}
}

// floodFrom has a subregion's pressure sensors heard only along the levee, at a node of the first shard, and counts their readings.
func (b *bench) floodFrom(s, periods int) (readings int) {
	members := b.plan.Members(s)[:b.plan.Sensors[s]]
	for _, id := range members {
		b.mute[id] = true
	}
	for range periods {
		b.run(b.plan.Period)
		for _, id := range members {
			if b.plan.Kind(id) == roster.Pressure {
				b.carryTo(1, b.reading(id, b.plan.LastDue(id, b.now), alarming))
				readings++
			}
		}
	}
	return readings
}

func TestAShardGetsTheCarriedDigestsThatCameOutInAnother(t *testing.T) {
	restart := func(b *bench, c int) { b.start(center(c), b.afterPowerCut(center(c))) }
	for name, tc := range map[string]struct {
		shards, replicas, sensors int
		fault, repair             func(*bench)
	}{
		"it was down, and missed more than a page": {2, 1, 400, func(b *bench) { b.kill(center(1)) }, func(b *bench) { restart(b, 1) }},
		"it was cut off from that one":             {2, 1, 10, func(b *bench) { b.tamper = apart(0, 1) }, (*bench).heal},
		"it has lost its disk":                     {2, 1, 10, func(*bench) {}, func(b *bench) { b.start(center(1), disk.NewMemory()) }},
		"that one has restarted too": {2, 1, 10, func(b *bench) { b.kill(center(1)) }, func(b *bench) {
			b.run(40 * time.Second)
			restart(b, 0)
			restart(b, 1)
		}},
		"a shard between them was down":                {3, 1, 10, func(b *bench) { b.kill(center(1)) }, func(b *bench) { restart(b, 1) }},
		"a shard between them is still down":           {3, 1, 10, func(b *bench) { b.kill(center(1)) }, func(*bench) {}},
		"both replicas between them are still down":    {3, 2, 10, func(b *bench) { b.kill(center(2)); b.kill(center(3)) }, func(*bench) {}},
		"it was down, and the shard between still is":  {3, 1, 10, func(b *bench) { b.kill(center(1)); b.kill(center(2)) }, func(b *bench) { restart(b, 2) }},
		"it is cut off from all but the shard between": {3, 1, 10, func(b *bench) { b.tamper = apart(0, 2) }, func(*bench) {}},
		"one replica is still cut off":                 {2, 2, 10, func(b *bench) { b.tamper = apart(0, 3) }, func(*bench) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, flooded := longLevee(t, tc.shards, tc.replicas, tc.sensors)
			tc.fault(b)
			want := b.floodFrom(flooded, 12)
			tc.repair(b)
			b.run(b.plan.Lag + 10*time.Second)
			last := b.plan.Controls() - 1
			if got := bandsIn(b.askAt(last, b.above80(flooded))); got != want || want == 0 {
				t.Errorf("it lists %d of %d bands", got, want)
			}
			if !slices.ContainsFunc(b.alarms(last), func(a api.Alarm) bool { return a.Kind == api.Danger }) {
				t.Error("it has raised no danger alarm")
			}
		})
	}
}

func bandsIn(a *api.Answer) (bands int) {
	for _, gap := range a.Gaps {
		if gap.Band != nil {
			bands++
		}
	}
	return bands
}

// longLevee has shards that are peers only of the next, and so many sensors in a subregion near the far end.
func longLevee(t *testing.T, shards, replicas, sensors int) (b *bench, far int) {
	const shardSize = 12
	far = shards*shardSize - 2
	return running(t, func(c *roster.Config) {
		c.Sensors = slices.Repeat([]int{perSubregion}, shards*shardSize)
		c.ShardSize, c.Replicas, c.Sensors[far] = shardSize, replicas, sensors
	}), far
}

// apart returns a tampering that loses all messages between two control processes.
func apart(one, other int) func(from, to message.Addr, m *message.Message) *message.Message {
	return func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(one) && to == center(other) || from == center(other) && to == center(one) {
			return nil
		}
		return m
	}
}
