package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// takeover is a run of three shards of three subregions. Shard n has the replicas 2n and 2n+1, and the standby 6+n.
type takeover struct {
	*testing.T
	*sim.Simulation
	seen      loadgen.Observation
	confirmed []api.Action
}

func beginTakeover(t *testing.T, past time.Duration, set ...string) *takeover {
	t.Helper()
	t.Parallel()
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 9, Past: &past, Set: append([]string{
		"layout.sensors=25", "layout.length=100", "mobility.roam=40", "shard_size=3", "deployment.standby=true", "queries.rate=1", "queries.watch=2"}, set...)})
	if err != nil {
		t.Fatal(err)
	}
	r := &takeover{T: t}
	o := sim.Options{Encode: true, Observation: func(o loadgen.Observation) { r.seen = o },
		Confirmed: func(_ int, a api.Action) { r.confirmed = append(r.confirmed, a) }}
	if r.Simulation, err = sim.New(sc, o); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

func (r *takeover) runUntil(at time.Duration) {
	r.Helper()
	if err := r.RunUntil(r.Context(), at); err != nil {
		r.Fatal(err)
	}
}

// await runs until something holds, and fails if that takes beyond a time.
func (r *takeover) await(by time.Duration, what string, holds func() bool) {
	r.Helper()
	for !holds() {
		if r.Elapsed() >= by {
			r.Fatalf("after %v, it is not so that %s", by, what)
		}
		r.runUntil(r.Elapsed() + time.Second)
	}
	r.Logf("%s after %v", what, r.Elapsed().Round(time.Second))
}

func (r *takeover) label(subregions api.Subregions, last time.Duration) api.Label {
	a, err := r.Ask(r.Context(), api.Query{Kind: "pressure", Subregions: subregions, Last: last, Above: new(80.0)})
	if err != nil {
		return api.Unavailable
	}
	return a.Label
}

func (r *takeover) answers(subregions api.Subregions, last time.Duration) func() bool {
	return func() bool { return r.label(subregions, last) == api.Complete }
}

func (r *takeover) open(kind api.AlarmKind, subregion int) []api.Alarm {
	return slices.DeleteFunc(slices.Clone(r.seen.Alarms), func(a api.Alarm) bool {
		return a.Kind != kind || a.Closed != nil || !slices.Contains(a.Subregions, subregion)
	})
}

func (r *takeover) awake(standbys ...int) func() bool {
	return func() bool { return slices.Equal(r.Awake(), standbys) }
}

func (r *takeover) keptEveryPromise() {
	r.Helper()
	if result := r.Result(); result.BrokenPromises > 0 || result.Rows == 0 {
		r.Error(result)
	}
}

var middleShard = api.Span(3, 5)

func TestAStandbyTakesOverAnOldShardInAFlood(t *testing.T) {
	for _, link := range []string{"{}", "cellular"} {
		t.Run(link, func(t *testing.T) {
			const lost, due = 2 * time.Minute, time.Minute
			r := beginTakeover(t, 30*time.Hour, "deployment.backhaul="+link,
				"faults+={what: wipe, who: control 2, at: 2m}", "faults+={what: wipe, who: control 3, at: 2m}", "values.floods+={subregions: 4, at: 2m, share: 0.9}")
			r.runUntil(lost)
			if !r.awake()() {
				t.Fatalf("standbys %v are awake with no fault", r.Awake())
			}
			r.await(lost+due, "ten minutes are complete", r.answers(middleShard, 10*time.Minute))
			if label := r.label(middleShard, time.Hour); label != api.Unavailable {
				t.Errorf("an hour is %s before the standby has read it", label)
			}
			r.await(lost+due, "the flood has an alarm", func() bool { return len(r.open(api.Danger, 4)) > 0 })
			r.ActOnAlarm(r.open(api.Danger, 4)[0].ID, api.VerbAck)
			r.await(r.Elapsed()+5*time.Second, "the acknowledgement is confirmed", func() bool { return len(r.confirmed) > 0 })
			r.await(lost+10*time.Minute, "all of history is answered for", func() bool { return r.label(middleShard, 29*time.Hour) != api.Unavailable })
			if !r.awake(7)() {
				t.Errorf("standbys %v are awake", r.Awake())
			}
			r.keptEveryPromise()
		})
	}
}
