package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/world/truth"
)

// The relays beside the one backup have little room left for a backlog.
func TestKnownIssueABacklogBehindADeadEndNodeIsLateLongAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 3}
deployment: {replicas: 1, backhaul: storm-cellular}
values: {floods: [{subregions: 1-2, at: 1m, rise: 30s, for: 5m, share: 0.33}]}
faults:
  - {what: power-loss, who: storage 2, at: 30s}
  - {what: cut, who: storage 0-1, from: backhaul, at: 2m, for: 3m}`)
	w.runUntil(10 * time.Minute)
	var found string
	if late, all := w.unshown(0, 5*time.Minute, false, func(truth.Event) bool { return true }); late > 0 {
		found = fmt.Sprintf("%d of %d readings are no rows five minutes after the outage", late, all)
	}
	known.Issue(t, found)
}

// A sensor cannot tell that the primary which noted its readings has lost them, so they make way as if they lacked only a receipt.
func TestKnownIssueWhatAWipedPrimaryHadNotedRestsAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 3}
faults:
  - {what: cut, who: storage 0-2, from: backhaul, at: 30s, for: 6m}
  - {what: wipe, who: storage 1, at: 6m20s, for: 5s}`)
	w.runUntil(10*time.Minute + 30*time.Second)
	var found string
	if late, all := w.unshown(0, 6*time.Minute, false, func(e truth.Event) bool { return e.Subregion == 1 }); 2*late > all {
		found = fmt.Sprintf("%d of %d readings are no rows four minutes after the outage", late, all)
	}
	known.Issue(t, found)
}

// This is a third of the greatest distance from a link, which is quicker to simulate, in a flood that is deeper to match.
func TestKnownIssueAlarmingReadingsFarFromALinkStayInAPowerCut(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 10}
deployment: {replicas: 1, backhaul: satellite}
values: {floods: [{subregions: 1-9, at: 30s, share: 0.95}]}
faults: [{what: power-loss, who: storage 1-9, at: 30s}]`)
	w.runUntil(8 * time.Minute)
	var found string
	if lacking, all := w.unshown(3*time.Minute, 5*time.Minute, true, func(e truth.Event) bool { return alarming(e) && e.Subregion > 6 }); lacking*100 > all {
		found = fmt.Sprintf("%d of the %d farthest alarming readings have not come out in three minutes", lacking, all)
	}
	known.Issue(t, found)
}

// Relays near their budget put ordinary first sendings off until the next period. In a storm, 99.5% should arrive by the watermark.
func TestKnownIssueOrdinaryReadingsComeLateInAFloodOnLongUnevenSubregions(t *testing.T) {
	t.Parallel()
	w := watch(t, `
seed: 2
layout: {subregions: 5, uneven: 0.5, length: 1000}
mobility: {roam: 2000, max_speed: 3}
radio: {loss: 0.15, burst: 10s, burst_share: 0.8}
deployment: {replicas: 1}
values: {floods: [{subregions: 1-3, at: 30s, rise: 30s, share: 0.5}]}`)
	w.runUntil(7 * time.Minute)
	var found string
	if inTime := w.Result().Delivered; inTime.Of > 0 && inTime.Value() < 0.995 {
		found = fmt.Sprintf("%v readings arrive by the watermark", inTime)
	}
	known.Issue(t, found)
}
