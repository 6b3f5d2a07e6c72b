package campaign

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/platform/known"
)

func tried(t *testing.T, text string) Outcome {
	t.Helper()
	sc, err := Load(saved(t, "version: 1\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := Try(t.Context(), sc)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

// With no fault at all, a few sensors that stay at a thin place spend their transmit budget on all that lies behind them.
// Whether a levee has such a place is chance, so this tries several until one does.
func TestKnownIssueSensorsThatDoNotRoamFallBehind(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1900176, 1, 2, 3, 4, 5, 6, 7} {
		o := tried(t, fmt.Sprintf(`seed: %d
layout: {subregions: 4, sensors: 140, length: 500, spares: 2}
mobility: {min_speed: 2, max_speed: 5, roam: 10}
radio: {loss: 0.15, fringe: 0.4}
queries: {rate: 0.05, watch: 0, census: 0, max_window: 9m}`, seed))
		if slices.ContainsFunc(o.Violations, func(v check.Violation) bool { return v.Rule != SensorsReturn }) {
			t.Fatal(o)
		}
		if len(o.Violations) > 0 {
			known.Issue(t, o.String())
			return
		}
	}
	known.Issue(t, "")
}

// breaks shows a known issue by a scenario that breaks some of the rules given, and no other.
func breaks(t *testing.T, text string, rules ...check.Rule) {
	t.Helper()
	o := tried(t, text)
	if slices.ContainsFunc(o.Violations, func(v check.Violation) bool { return !slices.Contains(rules, v.Rule) }) {
		t.Fatal(o)
	}
	if len(o.Violations) == 0 {
		known.Issue(t, "")
		return
	}
	known.Issue(t, o.String())
}

const (
	coversTheWindow = "the answer covers the query's subregions and window"
	smallLevee      = `seed: 1
layout: {subregions: 2, sensors: 30, length: 100, spares: 2}
deployment: {replicas: 1}
queries: {rate: 4, watch: 0, census: 0, odd: 0, max_window: 9m}
`
)

// The second step back is taken for a clock that runs backwards, so the process keeps its own time going.
func TestKnownIssueWindowsAreAheadForSomeSecondsAfterQuickStepsBack(t *testing.T) {
	t.Parallel()
	breaks(t, smallLevee+`faults:
- {what: skew-clock, who: control 0, at: 80s, offset: 3.2s}
- {what: skew-clock, who: control 0, at: 80.8s, for: 800ms, offset: 1.6s}`,
		coversTheWindow, "a stream's label is for a query asked just before")
}

// The clocks are slow by less than the outage has lasted, so nothing on any disk is ahead of them.
func TestKnownIssueServersThatAllStartSlowAfterAnOutageGiveAnOldWindow(t *testing.T) {
	t.Parallel()
	breaks(t, smallLevee+`faults:
- {what: power-loss, who: storage 0-1, at: 41s, for: 3m}
- {what: power-loss, who: cluster, at: 147s, for: 2s}
- {what: skew-clock, who: storage 0-1, at: 148s, for: 14s, offset: -100s}
- {what: skew-clock, who: control 0, at: 148s, for: 14s, offset: -100s}`,
		coversTheWindow, "the watermark is never older than lag, and moves up only over accounted slots")
}
