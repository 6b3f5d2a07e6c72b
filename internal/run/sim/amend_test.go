package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
)

func (s story) mustAsk(q api.Query) *api.Answer {
	s.Helper()
	q.Kind = "pressure"
	a, err := s.Ask(s.Context(), q)
	if err != nil {
		s.Fatal(err)
	}
	return a
}

func since(start time.Duration) api.Time { return sim.Start.Add(start).Stamp() }

// One added subregion borrows old nodes as backups. Four take a new shard, and keep their own copies.
func TestGrowthChangesNoPastAnswer(t *testing.T) {
	for _, subregions := range []int{5, 8} {
		t.Run(fmt.Sprint(subregions, " subregions"), func(t *testing.T) {
			t.Parallel()
			sc := small(t, fmt.Sprintf(`
deployment: {shard_size: 5}
changes: [{at: 60s, subregions: %d, spares: 5}, {at: 130s, replicas: 3}, {at: 150s, replicas: 2}]
faults: [{what: rollback, who: control 1, at: 170s, age: 120s, for: 1s}, {what: rollback, who: storage 3, at: 175s, age: 125s, for: 1s}]`, subregions))
			sc.Mobility.Roam = 180
			s := tellWith(t, sc, sim.Options{})
			members := s.Plan.Members(1)
			spare := members[len(members)-1]
			s.runUntil(59 * time.Second)
			past := api.Query{From: since(0), To: since(35 * time.Second), AllGaps: true}
			before := s.mustAsk(past)

			s.runUntil(80 * time.Second)
			if v, err := s.ProveAndVerify(t.Context(), api.Query{Kind: "pressure", From: since(time.Minute), To: since(5 * time.Minute)}); err != nil || v == nil {
				t.Errorf("the proof of a window that ends after subregions which have yet to begin: %+v (%v)", v, err)
			}

			s.runUntil(125 * time.Second)
			s.ActOnSensor(spare, api.VerbEnroll)
			s.runUntil(5 * time.Minute)
			for range s.Plan.Replicas {
				if after := s.mustAsk(past); before.Label != api.Complete || !slices.Equal(after.Readings, before.Readings) || !slices.Equal(after.Subregions, before.Subregions) {
					t.Errorf("the parts were %+v, and are %+v", before.Subregions, after.Subregions)
				}
			}
			if past.Subregions = []int{4}; s.mustAsk(past).Label != api.Unavailable {
				t.Error("a window before a subregion began is answered")
			}

			// Old sensors relay for added ones only once they have learnt of them.
			now := s.mustAsk(api.Query{Last: 150 * time.Second})
			walkedIn := func(r api.Reading) bool {
				return r.Subregion == 3 && !s.Plan.Origin().Exists(roster.SensorID(r.Sensor))
			}
			if len(now.Subregions) != subregions || now.Label != api.Complete || !slices.ContainsFunc(now.Readings, walkedIn) ||
				!slices.ContainsFunc(now.Readings, func(r api.Reading) bool { return r.Sensor == int(spare) }) {
				t.Errorf("want every subregion complete, with the added spare and a sensor that has walked west; got %+v", now.Subregions)
			}
			if caveat := s.mustAsk(api.Query{From: since(time.Minute), To: since(4 * time.Minute), Subregions: []int{3, 4}}).Caveat(); !strings.HasPrefix(caveat, "subregion 4 began at") {
				t.Errorf("a window that begins before a subregion did says %q", caveat)
			}
			if v, err := s.ProveAndVerify(t.Context(), api.Query{Kind: "pressure", Subregions: []int{3, 4}, Last: time.Hour}); err != nil || v == nil || v.Label != api.Complete {
				t.Errorf("the proof across the joint: %+v (%v)", v, err)
			}
		})
	}
}

func TestAddedSensorsOweTheirSlotsButWaitForEveryReplica(t *testing.T) {
	t.Parallel()
	s := tell(t, "changes: [{at: 20s, subregions: 7}]\nfaults: [{what: pause, who: control 1, at: 10s, for: 130s}]")
	s.runUntil(135 * time.Second)
	var answer *api.Answer
	s.SendTo(0, api.Query{Kind: "pressure", Last: time.Minute}, func(x *loadgen.Exchange) { answer = x.Answer })
	s.runUntil(136 * time.Second)
	if slices.ContainsFunc(answer.Readings, func(r api.Reading) bool { return !s.Plan.Origin().Exists(roster.SensorID(r.Sensor)) }) {
		t.Error("an added sensor reports, though a replica would pass over its readings")
	}
	if last := answer.Subregions[3]; last.Label != api.GapsExplained || last.Silent == 0 {
		t.Errorf("the old last subregion is not charged with the added sensors' silence: %+v", last)
	}
}

func TestALongerRetentionBringsNothingBack(t *testing.T) {
	t.Parallel()
	s := tell(t, "protocol: {retention: 1m, period: 10s}\nchanges: [{at: 100s, retention: 1h}]")
	s.runUntil(3 * time.Minute)
	for range s.Plan.Replicas {
		if gone := s.mustAsk(api.Query{From: since(0), To: since(15 * time.Second)}); gone.Label != api.Unavailable {
			t.Errorf("a window that has been deleted is %s", gone.Label)
		}
		if kept := s.mustAsk(api.Query{From: since(60 * time.Second), To: since(90 * time.Second)}); kept.Label == api.Unavailable || len(kept.Readings) == 0 {
			t.Errorf("a window that only the old retention would have deleted has %+v", kept.Subregions)
		}
	}
	for from, provable := range map[time.Duration]bool{0: false, time.Minute: true} {
		if v, err := s.ProveAndVerify(t.Context(), api.Query{Kind: "pressure", From: since(from), To: since(90 * time.Second)}); err != nil || (v != nil) != provable {
			t.Errorf("the proof from %v: %+v (%v)", from, v, err)
		}
	}
}

// The second order comes before the nodes' calls to the dead replica have ended.
func TestAReplicaThatIsRemovedAndAddedAgainCountsEveryCopy(t *testing.T) {
	t.Parallel()
	s := tell(t, `
deployment: {replicas: 3}
faults: [{what: power-loss, who: control 2, at: 5s, for: 40s}]
changes: [{at: 38s, replicas: 2}, {at: 40s, replicas: 3}]`)
	for at := 90 * time.Second; at < 100*time.Second; at += time.Second {
		s.runUntil(at)
		o, serving := s.Observe(2)
		if !serving || o.Nodes[1].Copies != 3 {
			t.Fatalf("at %v the replica has %+v", at, o.Nodes)
		}
	}
}

// With nobody to tell them of the change, the nodes would never call the new replicas. A real command changes nothing then.
func TestReplicasAreAddedOnlyOnceAControlProcessCanTakeTheChange(t *testing.T) {
	t.Parallel()
	s := tell(t, `
deployment: {replicas: 1}
faults: [{what: kill, who: control 0, at: 25s, for: 35s}]
changes: [{at: 35s, replicas: 2}]`)
	for _, want := range []struct {
		at    time.Duration
		added bool
	}{{55 * time.Second, false}, {100 * time.Second, true}} {
		s.runUntil(want.at)
		if added := s.Edition() == 1; added != want.added {
			t.Fatalf("at %v, added is %v", want.at, added)
		}
	}
	if o, serving := s.Observe(1); !serving || o.Nodes[1].Copies != 3 {
		t.Errorf("the new replica has %+v", o.Nodes)
	}
}
