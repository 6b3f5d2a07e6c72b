package sim_test

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/shard/control"
)

// Control 1 starts empty at 61 s. In the end it must answer as its twin did.
func TestAnEmptyReplicaHasEverythingWhateverBecomesOfItsCopy(t *testing.T) {
	t.Parallel()
	const brief, narrow = 100e3, 1e3
	for _, tc := range []struct {
		name, fault string
		rate        float64
		begun       bool
		copies      int
	}{
		{"whole", "", brief, true, 1},
		{"narrow-link", "", narrow, true, 0},
		{"twin-killed", "what: kill, who: control 0, at: 61300ms, for: 10s", brief, true, 0},
		{"twin-unplugged", "what: power-loss, who: control 0, at: 61300ms, for: 10s", brief, true, 0},
		{"twin-paused", "what: pause, who: control 0, at: 61300ms, for: 10s", brief, true, 0},
		{"twin-cut", "what: cut, who: control 0, at: 61300ms, for: 10s", brief, true, 0},
		{"twin-empty", "what: wipe, who: control 0, at: 60s, for: 1s", brief, false, 0},
		{"twin-rolled-back", "what: rollback, who: control 0, age: 40s, at: 55s, for: 1s", brief, true, 1},
		{"twin-behind", "what: cut, who: control 0, from: backhaul, at: 50s, for: 25s", brief, true, 1},
		{"own-power-cut", "what: power-loss, who: control 1, at: 61300ms, for: 2s", brief, true, 1},
		{"storage-out", "what: cut, who: storage 0-3, from: control, at: 55s, for: 15s", brief, true, 1},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			faults := "faults:\n- {what: wipe, who: control 1, at: 60s, for: 1s}"
			if tc.fault != "" {
				faults += "\n- {" + tc.fault + "}"
			}
			s := tellWith(t, small(t, faults), sim.Options{CopyRate: tc.rate, RememberAll: true})
			s.runUntil(40 * time.Second)
			s.ActOnAlarm(s.AlarmsOf(0)[0].ID, api.VerbAck)
			rows := s.expect(45*time.Second, 1, api.Complete).Readings
			before, _ := s.Observe(0)

			s.runUntil(61200 * time.Millisecond)
			if _, begun := s.Copies(1); begun != tc.begun {
				t.Errorf("a copy has begun: %v", begun)
			}
			s.runUntil(100 * time.Second)
			if copies, _ := s.Copies(1); copies != tc.copies {
				t.Errorf("%d copies were taken", copies)
			}
			after, serving := s.Observe(1)
			if !serving || len(before.Actions) == 0 || !reflect.DeepEqual(after.Actions, before.Actions) {
				t.Fatalf("the operator log was %+v, and is %+v", before.Actions, after.Actions)
			}
			answer := s.askOf(1, api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{1}, Last: time.Hour})
			if answer.Label == api.Unavailable || slices.ContainsFunc(rows, func(r api.Reading) bool { return !slices.Contains(answer.Readings, r) }) {
				t.Errorf("it has %d rows for %d, and says %s", len(answer.Readings), len(rows), answer.Label)
			}
			for _, a := range s.troubles(1) {
				if a.Kind != api.ControlDown && tc.name != "storage-out" && tc.name != "twin-cut" {
					t.Errorf("a false alarm: %+v", a)
				}
			}
		})
	}
}

// A new key must be named here, or else in control's ownMarks.
func TestACopyKeepsOnlyWhatIsTrueOfEveryReplica(t *testing.T) {
	t.Parallel()
	shared := []string{"Ahead", "Carried/", "Cursors", "Debts", "Era", "Floor", "Growth", "Holders", "Judged under", "Judges from", "Last fixes", "Rations", "Read under", "Relayed/", "Settled/", "Waits for sealing"}
	s := tellWith(t, small(t, "protocol: {seal_after: 1m, retention: 3m}"), sim.Options{CopyRate: catchup.CopyRate})
	s.runUntil(40 * time.Second)
	s.RevokeSensor(70)
	s.runUntil(5 * time.Minute)
	copied := s.ControlDisk(0).(*disk.Memory).Copy(0)
	control.AdoptCopy(copied)
	word := regexp.MustCompile(`^[A-Z][a-z]{2}`)
	copied.Scan([]byte("A"), []byte("a"), func(key, value []byte) bool {
		known := slices.ContainsFunc(shared, func(prefix string) bool { return strings.HasPrefix(string(key), prefix) })
		if word.Match(key) && !known && string(value) != "copied" {
			t.Errorf("the copy has %q", key)
		}
		return true
	})
}

func (s story) askOf(control int, q api.Query) (answer *api.Answer) {
	s.Helper()
	s.SendTo(control, q, func(x *loadgen.Exchange) { answer = x.Answer })
	if s.runUntil(s.Elapsed() + 3*time.Second); answer == nil {
		s.Fatalf("control %d does not answer", control)
	}
	return answer
}
