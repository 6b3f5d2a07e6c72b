package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The bounds on a story.
const (
	surfaceP99, surfaceWorstMinute = 2 * time.Second, 5 * time.Second
	// Memory is level if it ends no more than memorySlack times its highest of the first half. Processes hold
	// up to four hours of readings, so a story of under memoryTakes cannot show that.
	memorySlack = 1.1
	memoryTakes = 8 * time.Hour
)

// Condition is one thing that is asked of a story.
type Condition struct {
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	Text    string  `json:"text"`
}

// Outcome says whether a Condition was met.
type Outcome string

// The outcomes.
const (
	Held     Outcome = "held"
	Missed   Outcome = "MISSED"
	Untested Outcome = "untested"
)

func condition(name string, held bool, format string, args ...any) Condition {
	if held {
		return Condition{name, Held, fmt.Sprintf(format, args...)}
	}
	return Condition{name, Missed, fmt.Sprintf(format, args...)}
}

func (c Condition) testedIf(tested bool) Condition {
	if !tested {
		c.Outcome = Untested
	}
	return c
}

// Conditions judges the Result's Story, which it must have.
func (r *Result) Conditions() []Condition {
	s, p99 := r.Story, r.Surface.All.Quantile(0.99)
	missed := slices.DeleteFunc(slices.Clone(r.Guards), func(g Guard) bool { return g.Held })
	guards := fmt.Sprintf("%d of %d hold", len(r.Guards)-len(missed), len(r.Guards))
	for _, g := range missed {
		guards += fmt.Sprintf("; %s: %v", g.Name, g.Share)
	}
	accused := r.FalseAlarms + r.Broken[noFalseProof]
	return []Condition{
		condition("promises", r.BrokenPromises == 0, "%d broken in %d answers", r.BrokenPromises, r.Answers),
		condition("guards", len(missed) == 0, "%s", guards),
		s.readings(),
		condition("time to surface", p99 <= surfaceP99 && s.WorstMinute <= Took(surfaceWorstMinute), "with a link, p99 %v (bound %v); %v in the worst minute, at %s (bound %v)",
			Took(p99), Took(surfaceP99), s.WorstMinute, clockTime(s.WorstMinuteAt), Took(surfaceWorstMinute)).testedIf(r.Surface.All.Count() > 0),
		s.floodsAlarmed(),
		condition("honest nodes", accused == 0, "%d accused", accused),
		s.memoryLevel(),
		s.asked(),
	}
}

func (s *Story) readings() Condition {
	c := s.RollCall
	if c == nil {
		return Condition{"readings", Untested, "the run ended before they were all asked for"}
	}
	text := fmt.Sprintf("%d of %d returned in the end; %d went with %d dead sensors; %d missing", c.Returned, c.Taken, c.Drowned, c.DeadSensors, c.Missing)
	if c.Stragglers > 0 {
		text += fmt.Sprintf("; the last %d took up to %.0f minutes more", c.Stragglers, time.Duration(c.LastCame).Minutes())
	}
	if c.Captured > 0 {
		text += fmt.Sprintf("; captured sensors kept %d", c.Captured)
	}
	if c.Wrong > 0 {
		text += fmt.Sprintf("; %d WRONG rows", c.Wrong)
	}
	return condition("readings", c.Missing+c.Wrong == 0, "%s", text)
}

func (s *Story) floodsAlarmed() Condition {
	var alarmed int
	var slowest Took
	for _, f := range s.Floods {
		if alarmed += count(f.Alarmed != 0); f.Met != 0 {
			slowest = max(slowest, f.Alarmed-f.Met)
		}
	}
	return condition("floods", alarmed == len(s.Floods), "alarmed in %d of %d subregions, at most %.0f s after the true readings met a rule",
		alarmed, len(s.Floods), time.Duration(slowest).Seconds()).testedIf(len(s.Floods) > 0)
}

func (s *Story) memoryLevel() Condition {
	level, roles := true, []string{}
	for _, role := range slices.Sorted(maps.Keys(s.Memory)) {
		if mb := s.Memory[role]; len(mb) == Chapters {
			early, last := slices.Max(mb[:Chapters/2]), mb[Chapters-1]
			level, roles = level && last <= memorySlack*early, append(roles, fmt.Sprintf("%s %.1f, %.1f, %.1f", role, early, slices.Max(mb), last))
		}
	}
	if len(roles) == 0 {
		return Condition{"memory", Untested, "it was not weighed to the end"}
	}
	c := condition("memory", level, "MB by halfway, at most and in the end: %s", strings.Join(roles, "; "))
	if s.Lasts < Took(memoryTakes) {
		c.Outcome, c.Text = Untested, fmt.Sprintf("%s. It takes %.0f hours to tell", c.Text, memoryTakes.Hours())
	}
	return c
}

func (s *Story) asked() Condition {
	counts := map[News]int{}
	for _, a := range s.Asks {
		counts[a.For]++
	}
	return condition("asks", counts[Return]+counts[Doubt]+counts[NothingNew] == 0,
		"%d: %d for a new place, %d level, %d size, %d reminders, %d backlogs, %d returns, %d in doubt, %d for nothing new",
		len(s.Asks), counts[NewPlace], counts[NewLevel], counts[NewSize], counts[Reminder], counts[Backlog], counts[Return], counts[Doubt], counts[NothingNew])
}
