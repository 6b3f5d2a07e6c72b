package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// The second drowning is less than a quarter of the first, and some of the living are known only by their digests throughout.
// failingPath returns a function that mutes the first sensors of a subregion whose path loses reports, and tells when its silence has last asked some time later.
func failingPath(t *testing.T) (askedAfter func(d time.Duration, muted int) api.Time) {
	b := newBench(t, func(c *roster.Config) {
		c.Period, c.Length, c.Sensors = 30*time.Second, 120, slices.Repeat([]int{60}, 3)
	})
	members := b.plan.Members(1)
	b.run(2 * time.Minute)
	return func(d time.Duration, muted int) api.Time {
		for _, id := range members[:muted] {
			b.mute[id] = true
		}
		for range d / b.plan.Period {
			b.run(b.plan.Period)
			for _, id := range members[:10] {
				b.witness(b.reading(id, b.plan.LastDue(id, b.now), ordinary), members[59])
			}
		}
		alarms := b.alarmsOfKind(api.Silence)
		if len(alarms) != 1 {
			t.Fatalf("got %+v", alarms)
		}
		return alarms[0].Raised
	}
}

func TestSensorsThatDrownBehindAFailingPathAskAgain(t *testing.T) {
	for _, more := range []int{0, 3} {
		askedAfter := failingPath(t)
		first := askedAfter(4*time.Minute, 46)
		second := askedAfter(6*time.Minute, 46+more)
		if third := askedAfter(7*time.Minute, 0); second > first != (more > 0) || third != second {
			t.Errorf("with %d more, it last asked at %v, %v and %v", more, first, second, third)
		}
	}
}

func TestAFarLargerLossBehindAFailingPathAsksAtOnce(t *testing.T) {
	askedAfter := failingPath(t)
	if first, second := askedAfter(7*time.Minute, 22), askedAfter(90*time.Second, 56); second == first {
		t.Errorf("it last asked at %v", first)
	}
}
