package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

// The checker holds every answer's window and watermark against the true time.
func TestATimeServerThatAllServersShareShiftsNoAnswer(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -30 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			faults := "faults:"
			for _, who := range []string{"control 0", "control 1", "storage 0-3"} {
				faults += fmt.Sprintf("\n  - {what: skew-clock, who: %s, offset: %v, at: 1m, for: 45s}", who, offset)
			}
			s := tell(t, faults)
			s.expect(2*time.Minute, 1, api.Complete, api.GapsExplained)
			if troubles := s.troubles(0); len(troubles) == 0 || troubles[0].Kind != api.Clock {
				t.Errorf("the alarms are %+v", troubles)
			}
		})
	}
}

// The one replica of shard 0 hears no storage node, so only the other shard can find that its clock creeps.
func TestAClockThatCreepsOutOfStoragesReachDatesNoOtherShardsParts(t *testing.T) {
	t.Parallel()
	settings := "deployment: {shard_size: 2, replicas: 1}\nfaults:\n  - {what: cut, who: control 0, at: 50s, for: 1m}"
	for step := 1; step <= 20; step++ {
		settings += fmt.Sprintf("\n  - {what: skew-clock, who: control 0, offset: -%dms, at: %ds}", 400*step, 60+step)
	}
	s := tell(t, settings)
	s.runUntil(85 * time.Second)
	labels := map[api.Label]int{}
	for range 4 { // the processes take turns
		labels[s.ask(s.Elapsed()+time.Second, 3).Label]++
	}
	if labels[api.Unavailable] == 0 || labels[api.Unavailable] == 4 {
		t.Errorf("only the process with the wrong clock should get no part: %v", labels)
	}
}
