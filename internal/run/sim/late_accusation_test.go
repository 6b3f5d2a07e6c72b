package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

// The only control process restarts in an outage while its clock creeps back, so its date follows the backlog that it then reads.
func TestASensorThatIsFoundOutInABacklogIsDoubtedUntilThen(t *testing.T) {
	t.Parallel()
	faults := "  - {what: cut, who: storage 0-2, from: backhaul, at: 40s, for: 214s}\n  - {what: restart, who: control 0, at: 105527ms}\n" +
		"  - {what: corrupt, who: control 0, at: 105629ms, for: 50ms, file: '*.log', harm: truncate}\n"
	for i := range 69 {
		faults += fmt.Sprintf("  - {what: skew-clock, who: control 0, offset: %v, at: %v%s}\n",
			time.Duration(i+1)*-400*time.Millisecond, 96500*time.Millisecond+time.Duration(i)*1500*time.Millisecond, map[bool]string{true: ", for: 1500ms"}[i == 68])
	}
	s := calmStory(t, `layout: {subregions: 3, sensors: 60, length: 150}
deployment: {replicas: 1}
queries: {rate: 0.5}
attackers: [{kind: contradict, subregions: 0, sensors: 3, share: 1, at: 121s, for: 51s}]
faults:
`+faults)
	s.runUntil(7 * time.Minute)
	from := s.Plan.Start.Add(3*time.Minute + 50*time.Second).Stamp()
	if a := s.mustAsk(api.Query{Kind: "pressure", Subregions: []int{0}, From: from, To: from + 10_000}); a.Label != api.Suspect {
		t.Errorf("before the sensor was found out, the part is %+v", a.Subregions[0])
	}
}
