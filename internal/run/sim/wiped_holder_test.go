package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
)

// The enrolment is on two of subregion 1's holders and one replica, which is too few to confirm it now. Earlier
// releases did confirm it. One of those holders is wiped, while the rest are down.
func TestAWipedHolderDoesNotStandInForOneThatHasAnEnrolment(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		missed, wiped int
		more          string
	}{
		"the primary":                    {0, 1, ""},
		"a backup":                       {1, 0, ""},
		"the other replica starts again": {0, 1, "- {what: kill, who: control 0, at: 2m50s, for: 2s}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			enrolled := false
			s, err := sim.New(small(t, fmt.Sprintf(`faults:
- {what: retire, who: sensor 71, at: 50s, order_only: true}
- {what: kill, who: sensor 71, at: 50100ms, for: 10m}
- {what: kill, who: control 0, at: 2m0s, for: 20s}
- {what: cut, who: storage %d, from: backhaul, at: 2m5s, for: 15s}
- {what: enroll, who: sensor 71, at: 2m10s, order_only: true}
- {what: kill, who: control 1, at: 2m15s, for: 5m}
- {what: kill, who: storage 2-3, at: 2m15s, for: 2m}
- {what: wipe, who: storage %d, at: 2m15s, for: 1s}
%s
`, tc.missed, tc.wiped, tc.more)), sim.Options{Confirmed: func(_ int, a api.Action) { enrolled = enrolled || a.What == api.VerbEnroll }})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			for _, step := range []struct {
				at   time.Duration
				want api.Label
			}{{4 * time.Minute, api.Unavailable}, {5 * time.Minute, api.GapsExplained}} {
				if err := s.RunUntil(t.Context(), step.at); err != nil {
					t.Fatal(err)
				}
				a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{1}, Last: 100 * time.Second})
				if err != nil || enrolled != (step.want != api.Unavailable) || a.Label != step.want {
					t.Fatalf("at %v: error %v, enrolled %v, answer %+v", step.at, err, enrolled, a)
				}
			}
		})
	}
}

// The disk goes back only to a time when the replica that answers was already down, so that takes it for a restart.
func TestAShortRollbackHidesNoConfirmedEnrolment(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		away      string
		confirmed bool
	}{
		"a replica misses it": {"- {what: kill, who: control 0, at: 2m0s, for: 20s}", true},
		"a holder misses it":  {"- {what: cut, who: storage 0, from: backhaul, at: 2m5s, for: 15s}", true},
		"both miss it":        {"- {what: kill, who: control 0, at: 2m0s, for: 20s}\n- {what: cut, who: storage 0, from: backhaul, at: 2m5s, for: 15s}", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			enrolled := false
			s, err := sim.New(small(t, fmt.Sprintf(`faults:
- {what: retire, who: sensor 71, at: 50s, order_only: true}
- {what: kill, who: sensor 71, at: 50100ms, for: 10m}
%s
- {what: enroll, who: sensor 71, at: 2m10s, order_only: true}
- {what: kill, who: control 1, at: 2m15s, for: 3m}
- {what: kill, who: storage 2-3, at: 2m15s, for: 3m}
- {what: rollback, who: storage 1, at: 2m15s, age: 10s, for: 1s}
`, tc.away)), sim.Options{Confirmed: func(_ int, a api.Action) { enrolled = enrolled || a.What == api.VerbEnroll }})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if err := s.RunUntil(t.Context(), 4*time.Minute); err != nil {
				t.Fatal(err)
			}
			a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{1}, Last: 100 * time.Second})
			if err != nil || enrolled != tc.confirmed || enrolled && a.Label == api.Complete {
				t.Fatalf("error %v, enrolled %v, answer %+v", err, enrolled, a)
			}
		})
	}
}
