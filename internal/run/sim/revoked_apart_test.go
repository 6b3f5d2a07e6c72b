package sim_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// One replica takes a revocation and is cut off before it has told anybody. The other shows the sensor's next
// reading, and dies before the first is back. The cut must come within a millisecond or so, so this tries several.
func TestARevocationThatOneReplicaAloneKnowsTakesNoRowBack(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]string{"the taker runs on": "", "the taker restarts": "{what: restart, who: control TAKER, at: 71500ms}",
		"the primary is out": "{what: kill, who: storage 0, at: 71400ms, for: 15s}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if gaps := rowsMadeGaps(t, 3, more); gaps != "" {
				t.Error(gaps)
			}
		})
	}
}

// With all three holders out, the taker cannot read the log again before the order may be confirmed, and must not afterwards.
// The row must come back with the replica that showed it, though that died within a second.
func TestKnownIssueARevokedSensorsRowIsAGapWhileTheOnlyReplicaThatShowedItIsDown(t *testing.T) {
	t.Parallel()
	known.Issue(t, rowsMadeGaps(t, 4, "{what: kill, who: storage 0-2, at: 71400ms, for: 15s}"))
}

// rowsMadeGaps describes the tries in which the row became a gap. more is a further fault, or empty.
func rowsMadeGaps(t *testing.T, subregions int, more string) (gaps string) {
	t.Helper()
	met := 0
	for try := range 48 {
		taker, cutAt := try%2, 66500*time.Millisecond+time.Duration(try/2+1)*300*time.Microsecond
		apart, gap := revokeApart(t, subregions, taker, cutAt, strings.ReplaceAll(more, "TAKER", strconv.Itoa(taker)))
		if apart {
			met++
		}
		if gap {
			gaps += fmt.Sprintf("With control %d cut off at %v, the row is a gap. ", taker, cutAt)
		}
	}
	if met == 0 {
		t.Error("no cut fell between the order and its spreading")
	}
	return gaps
}

// revokeApart reports whether the taker alone knew of the order while the row was shown, and whether the row then became a gap.
func revokeApart(t *testing.T, subregions, taker int, cutAt time.Duration, more string) (apart, gap bool) {
	t.Helper()
	const sensor = 2 // it reports at 67.1 s, and every 30 s
	text := fmt.Appendf(nil, `extends: calm
mobility: {roam: 60}
layout: {subregions: %d, sensors: 30, length: 150}
queries: {rate: 0, watch: 0, census: 0}
faults:
  - {what: revoke, who: sensor %d, at: 66500ms}
  - {what: cut, who: control %d, at: %v, for: 6s}
  - {what: kill, who: control %d, at: 71400ms, for: 100s}`, subregions, sensor, taker, cutAt, 1-taker)
	if more != "" {
		text = fmt.Appendf(text, "\n  - %s", more)
	}
	sc, err := scenario.Parse(t.Name(), text)
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	// slot counts the sensor's rows and gaps in the 3 s up to a time, as shown at another.
	slot := func(to, at time.Duration) (rows, gaps int, label api.Label) {
		if err := s.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		q := api.Query{Kind: s.Plan.Kind(sensor).String(), From: sim.Start.Add(to - 3*time.Second).Stamp(), To: sim.Start.Add(to).Stamp(), AllGaps: true}
		label = api.Unavailable
		for range 2 {
			if a, err := s.Ask(t.Context(), q); err == nil && a.Label != api.Unavailable {
				rows = max(rows, len(slices.DeleteFunc(a.Readings, func(r api.Reading) bool { return r.Sensor != sensor })))
				gaps, label = len(slices.DeleteFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor != sensor })), a.Label
			}
		}
		return rows, gaps, label
	}
	locked := func(control int) bool {
		o, _ := s.Observe(control)
		return slices.ContainsFunc(o.Actions, func(a api.Action) bool { return a.What == api.VerbRevoke })
	}
	if err := s.RunUntil(t.Context(), 66900*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	apart = locked(taker) && !locked(1-taker)
	if shown, _, _ := slot(68*time.Second, 70800*time.Millisecond); shown == 0 {
		return false, false
	}
	if rows, gaps, label := slot(68*time.Second, 100*time.Second); rows == 0 && gaps > 0 && label == api.GapsExplained {
		gap = true
	} else if rows != 1 {
		t.Errorf("with control %d cut off at %v, the slot has %d rows and %d gaps, and is %s", taker, cutAt, rows, gaps, label)
	}
	rows, gaps, label := slot(128*time.Second, 160*time.Second)
	if strings.Contains(more, "storage") && rows == 0 && label != api.Unavailable { // the excuse then waits for the dead replica
		rows, gaps, label = slot(188*time.Second, 220*time.Second)
	}
	if rows+gaps > 0 || label == api.Unavailable {
		t.Errorf("with control %d cut off at %v, a later slot has %d rows and %d gaps, and is %s", taker, cutAt, rows, gaps, label)
	}
	if gap { // the replica that showed it is back at 171.4 s
		if rows, gaps, label := slot(68*time.Second, 230*time.Second); rows != 1 || gaps != 0 {
			t.Errorf("with control %d cut off at %v and the other back, the slot has %d rows and %d gaps, and is %s", taker, cutAt, rows, gaps, label)
		}
	}
	return apart, gap
}

// excusedAfterOutage revokes a sensor while control 1 and storage 1 are dead, and reports whether it is excused once one of them is back.
func excusedAfterOutage(t *testing.T, back string) bool {
	t.Helper()
	const sensor = 2 // its home is subregion 0
	outage := map[string]string{back: ", for: 120s"}
	s := tell(t, fmt.Sprintf(`faults:
  - {what: kill, who: control 1, at: 50s%s}
  - {what: kill, who: storage 1, at: 50s%s}
  - {what: revoke, who: sensor %d, at: 66s}`, outage["control 1"], outage["storage 1"], sensor))
	excused := func(at time.Duration) bool {
		s.runUntil(at)
		return slices.ContainsFunc(s.since(s.Plan.Kind(sensor).String(), at-time.Minute).Subregions, func(p api.Part) bool { return p.Retired > 0 })
	}
	if excused(160 * time.Second) {
		t.Error("it is excused during the outage")
	}
	return excused(260 * time.Second)
}

// The dead replica may have read on from the dead node, so the slots are gaps until it is back.
func TestARevokedSensorIsExcusedOnceNoReplicaCanReadOnUnawares(t *testing.T) {
	t.Parallel()
	if !excusedAfterOutage(t, "control 1") {
		t.Error("it is not excused once the replica is back")
	}
}

// The node's return is too late to learn what the dead replica showed, and a row that was dated ahead may be among that.
func TestKnownIssueARevokedSensorsSlotsStayGapsWhileAReplicaIsDead(t *testing.T) {
	t.Parallel()
	known.IssueIf(t, !excusedAfterOutage(t, "storage 1"), "the node is back, and the sensor's slots are still gaps")
}
