package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Most of the subregion's sensors are dead. The few that its node hears are all flooded, and so are two more, which only the levee's trains carry out.
func TestCarriedReadingsUndoNoShareWhileTheNodeWorks(t *testing.T) {
	t.Parallel()
	b := running(t, func(c *roster.Config) {
		c.Sensors[2] = 40
		c.Danger = []api.Rule{{Name: "flood", Threshold: api.Threshold{Kind: "pressure", Above: new(80.0), Count: 6, Share: 0.5, Over: api.Duration(30 * time.Second), Level: api.LevelAction}}}
	})
	var wet []roster.SensorID
	for _, id := range b.plan.Members(2)[:b.plan.Sensors[2]] {
		if b.mute[id] = b.plan.Kind(id) == roster.Pressure; b.mute[id] && len(wet) < 5 {
			wet = append(wet, id)
		}
	}
	for second := range 180 {
		before := b.now
		b.run(time.Second)
		for i, id := range wet {
			switch p := b.plan.LastDue(id, b.now); {
			case p == b.plan.LastDue(id, before):
			case i < 2:
				b.carryTo(4, b.reading(id, p, alarming))
			case second >= 60:
				b.hear(2, b.reading(id, p, alarming))
			}
		}
	}
	b.requireDangerAcknowledged("after two minutes", false)
}
