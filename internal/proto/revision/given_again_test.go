package revision

import (
	"testing"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// No disk that knows of the growth or the revocation outlives the lost network.
func TestKnownIssueGrowthAfterARestoreGivesOutARevokedSensorsKey(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	growth := Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 10, From: 10}}}
	id, lost := roster.SensorID(plan.IDs()), newSide(t)
	restored := lost.restored(minute)
	lost.do(2*minute, nil, growth)
	lost.do(3*minute, nil, Change{RevokeSensor: &Revocation{Sensor: id}})
	restored.do(4*minute, nil, growth)
	keyIn := func(s side) keys.Secret {
		return keys.Authority{Secret: keys.Secret{1}}.Sensor(plan.Under(s.State().Amendments), id).Own
	}
	found := ""
	if keyIn(lost) == keyIn(restored) {
		found = "the new sensor has the captured one's key"
	}
	known.Issue(t, found)
}
