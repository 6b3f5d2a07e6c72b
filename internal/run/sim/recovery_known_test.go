package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/truth"
)

// Their relays need more airtime than their budget, so the flood's backlog does not drain.
func TestKnownIssueFastSensorsWithSleepingRadiosStayBehindAfterAFlood(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 2, sensors: 180, length: 500}
mobility: {min_speed: 2, max_speed: 5, roam: 45}
radio: {loss: 0.15, fringe: 0.38, report_loss: 0.12, flood_loss: 0.2}
protocol: {witnesses: 4, encoding: plain, mac: low-power, wake_interval: 263ms}
values: {pressure: {mean: 50}, floods: [{subregions: 0-1, for: 4m, share: 0.95}]}
deployment: {replicas: 1}`)
	w.runUntil(7 * time.Minute)
	lacking, all := w.unshown(5*time.Minute+30*time.Second, 6*time.Minute+40*time.Second, false, func(truth.Event) bool { return true })
	known.IssueIf(t, lacking*100 > all, fmt.Sprintf("three minutes after the flood, %d of the last %d readings are missing", lacking, all))
}

// Now and then every probe within a deadline is lost. When is chance, so this waits for it.
func TestKnownIssueAHealthyPartIsAtTimesUnavailableOnALossyLink(t *testing.T) {
	t.Parallel()
	sc := small(t, "deployment: {backhaul: {round_trip: 150ms, jitter: 60ms, mbits: 0.256, loss: 0.1}}")
	sc.Queries.Rate = 20
	seen := false
	s := tellWith(t, sc, sim.Options{Exchange: func(x *loadgen.Exchange) {
		seen = seen || x.Sent > sim.Start.Add(30*time.Second) && x.Answer != nil && x.Answer.Label == api.Unavailable
	}})
	for !seen && s.Elapsed() < 3*time.Hour {
		s.runUntil(s.Elapsed() + 10*time.Second)
	}
	known.IssueIf(t, seen, fmt.Sprintf("within %v, with no fault, an answer is unavailable", s.Elapsed()))
}
