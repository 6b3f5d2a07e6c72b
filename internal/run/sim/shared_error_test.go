package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// allSlow sets back the clocks of three storage nodes and one control process together.
func allSlow(by, at, lasting time.Duration) string {
	var faults strings.Builder
	for _, who := range []string{"storage 0", "storage 1", "storage 2", "control 0"} {
		fmt.Fprintf(&faults, "  - {what: skew-clock, who: %s, offset: %v, at: %v, for: %v}\n", who, -by, at, lasting)
	}
	return faults.String()
}

const oneReplica = `layout: {subregions: 3, sensors: 60, length: 200}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0}
faults:
`

// A backlog has old reports, which fit any clock that is slow by as much.
func TestABacklogVouchesForNoClocksThatStepBackTogether(t *testing.T) {
	t.Parallel()
	s := calmStory(t, oneReplica+"  - {what: cut, who: storage 1, from: radio, at: 1m, for: 115s}\n"+allSlow(70*time.Second, 3*time.Minute, 40*time.Second))
	s.presentAnswers(3*time.Minute+time.Millisecond, 220*time.Second, 0)
	if got := s.presentAnswers(270*time.Second, 275*time.Second, 0); got < 100 {
		t.Errorf("with the clocks put right, %d of 100 answers had rows", got)
	}
}

func TestServersThatStartBeforeWhatWasReportedTakeNoOrder(t *testing.T) {
	t.Parallel()
	s := calmStory(t, oneReplica+`  - {what: cut, who: storage 0-2, from: radio, at: 115s, for: 30s}
  - {what: kill, who: control 0, at: 2m, for: 2s}
  - {what: retire, who: sensor 5, at: 121s}
`+allSlow(time.Hour, 121*time.Second, 20*time.Second))
	s.runUntil(5 * time.Minute)
	o, _ := s.Observe(0)
	if len(o.Actions) != 1 || o.Actions[0].What != api.VerbRetire || s.Now().Stamp().UTC().Sub(o.Actions[0].At.UTC()) > 3*time.Minute {
		t.Errorf("the order should wait for the true time: %+v", o.Actions)
	}
}
