package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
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
				bands := 0
				for _, gap := range b.askAt(c, b.above80(2)).Gaps {
					if gap.Band != nil {
						bands++
					}
				}
				if bands != periods*len(flooded) {
					t.Errorf("control %d lists %d of %d bands", c, bands, periods*len(flooded))
				}
			}
		})
	}
}
