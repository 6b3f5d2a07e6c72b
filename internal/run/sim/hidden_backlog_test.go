package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// What a primary logs while no control process listens is on no backup, so only the primary can give it.
func TestACheatsBacklogAfterAPauseOfAllReplicas(t *testing.T) {
	const resumed = 130 * time.Second
	const pause = "faults: [{what: pause, who: control 0, at: 60s, for: 70s}, {what: pause, who: control 1, at: 60s, for: 70s}]"
	cheat := func(t *testing.T, attacker string) story {
		s := tell(t, fmt.Sprintf("attackers: [{kind: %s, subregions: 1, at: 20s}]\n", attacker)+pause)
		s.expect(55*time.Second, struck, api.Suspect)
		return s
	}
	t.Run("one that gives it is suspect again", func(t *testing.T) {
		s := cheat(t, "two-faced")
		a := s.expect(resumed+time.Minute, struck, api.Suspect)
		if !slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Cause == api.Withheld && a.To-g.From < 50_000 }) {
			t.Errorf("nothing new is withheld: %+v", a.Gaps)
		}
	})
	t.Run("one that keeps it back is unavailable until it gives it", func(t *testing.T) {
		s := cheat(t, "hide, for: 200s")
		a := s.expect(resumed+80*time.Second, struck, api.Unavailable)
		if !slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return strings.Contains(p.Reason, "storage 1 is accused of cheating") }) {
			t.Errorf("no part says why: %+v", a.Subregions)
		}
		s.expect(resumed+3*time.Minute, struck, api.Suspect)
	})
	t.Run("one that keeps back only the backlog is named", func(t *testing.T) {
		s := tell(t, "attackers: [{kind: hide, subregions: 1, at: 70s}]\n"+pause)
		s.expect(resumed+30*time.Second, struck, api.Unavailable)
		if alarms := s.troubles(0); !slices.ContainsFunc(alarms, func(a api.Alarm) bool { return strings.Contains(a.Reason, "Storage 1 is keeping readings back") }) {
			t.Errorf("no alarm names it: %+v", alarms)
		}
	})
}
