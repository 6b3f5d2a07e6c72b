package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/shard/standby"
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
			if !r.awake()() || len(r.StandbysDialled(4)) > 0 {
				t.Fatalf("with no fault, standbys %v are awake and storage 4 dials %v", r.Awake(), r.StandbysDialled(4))
			}
			r.await(lost+due, "ten minutes are complete", r.answers(middleShard, 10*time.Minute))
			if label := r.label(middleShard, time.Hour); label != api.Unavailable {
				t.Errorf("an hour is %s before the standby has read it", label)
			}
			r.acknowledgeFlood(lost + due)
			r.await(lost+10*time.Minute, "all of history is answered for", func() bool { return r.label(middleShard, 29*time.Hour) != api.Unavailable })
			if !r.awake(7)() {
				t.Errorf("standbys %v are awake", r.Awake())
			}
			r.keptEveryPromise()
		})
	}
}

// The first reports that it reads witness readings in the last batches that it has skipped.
func TestAStandbyCallsNoSkippedReadingMissing(t *testing.T) {
	const lost = 12 * time.Minute
	r := beginTakeover(t, 0, loseReplicas(1, "what: wipe, at: 12m")...)
	r.runUntil(lost + time.Second)
	r.await(lost+time.Minute, "ten minutes are complete", r.answers(middleShard, 10*time.Minute))
	asked, unread := 0, true
	for ; unread && r.Elapsed() < lost+5*time.Minute; asked++ {
		a, err := r.Ask(r.Context(), api.Query{Kind: "pressure", Subregions: middleShard, Last: r.Elapsed() - time.Minute/2, AllGaps: true})
		if err != nil {
			t.Fatal(err)
		}
		if len(a.Gaps) > 0 {
			t.Fatalf("no reading was lost, but a %s answer has %d gaps, such as %+v", a.Label, len(a.Gaps), a.Gaps[0])
		}
		unread = a.Label == api.Unavailable
		r.runUntil(r.Elapsed() + 2*time.Second)
	}
	if asked < 10 || unread {
		t.Errorf("after %d answers, the skipped time is unread: %v", asked, unread)
	}
	r.keptEveryPromise()
}

// loseReplicas returns the settings that strike both of a shard's replicas alike.
func loseReplicas(shard int, fault string) (set []string) {
	for _, c := range []int{2 * shard, 2*shard + 1} {
		set = append(set, fmt.Sprintf("faults+={who: control %d, %s}", c, fault))
	}
	return set
}

// acknowledgeFlood has an operator do that for subregion 4, and returns the confirmed action.
func (r *takeover) acknowledgeFlood(by time.Duration) api.Action {
	r.Helper()
	r.await(by, "the flood has an alarm", func() bool { return len(r.open(api.Danger, 4)) > 0 })
	r.ActOnAlarm(r.open(api.Danger, 4)[0].ID, api.VerbAck)
	r.await(r.Elapsed()+5*time.Second, "the acknowledgement is confirmed", func() bool { return len(r.confirmed) > 0 })
	return r.confirmed[0]
}

func (r *takeover) storeSize(control int) (size int) {
	r.ControlDisk(control).Scan([]byte("A"), []byte{0xff}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}

func TestAStandbySleepsAgainOnceTheReplicasHaveWhatItConfirmed(t *testing.T) {
	for _, loss := range []string{"what: kill", "what: wipe", "what: rollback, age: 50s", "what: cut"} {
		t.Run(loss, func(t *testing.T) {
			r := beginTakeover(t, time.Hour, append(loseReplicas(1, loss+", at: 1m, for: 2m"), "values.floods+={subregions: 4, at: 1m, share: 0.9}")...)
			r.await(2*time.Minute, "the standby is awake", r.awake(7))
			acknowledged := r.acknowledgeFlood(2 * time.Minute)
			saysSo := func(a api.Alarm) bool { return strings.Contains(a.Reason+a.Detail, "on its standby") }
			r.await(2*time.Minute, "an alarm tells of the standby", func() bool { return slices.ContainsFunc(r.seen.Alarms, saysSo) })
			if a := r.seen.Alarms[slices.IndexFunc(r.seen.Alarms, saysSo)]; slices.Contains(a.Processes, "control 7") || !slices.Contains(a.Processes, "control 2") {
				t.Errorf("it is about %v, and not about the replicas", a.Processes)
			}

			r.runUntil(3*time.Minute + standby.Relief - time.Second)
			if !r.awake(7)() {
				t.Fatal("the standby sleeps before the replicas have been well for long")
			}
			r.await(5*time.Minute, "the standby sleeps", r.awake())
			namesProcess := func(a api.Alarm) bool { return a.Closed == nil && len(a.Processes) > 0 }
			r.await(6*time.Minute, "its alarm has closed", func() bool { return !slices.ContainsFunc(r.seen.Alarms, namesProcess) })
			for replica := range 2 {
				if o, _ := r.Observe(replica); !slices.Contains(o.Actions, acknowledged) {
					t.Errorf("replica %d lacks the acknowledgement: %+v", replica, o.Actions)
				}
			}
			if size := r.storeSize(7); size > 1000 || len(r.StandbysDialled(4)) > 0 {
				t.Errorf("the standby sleeps on %d bytes, and storage 4 dials %v", size, r.StandbysDialled(4))
			}
			r.keptEveryPromise()
		})
	}
}

func TestAStandbyWakesAsOftenAsItIsNeededAndStaysBesideOneReplica(t *testing.T) {
	r := beginTakeover(t, time.Hour, append(loseReplicas(1, "what: kill, at: 30s, for: 30s"),
		"faults+={what: kill, who: control 2, at: 4m, for: 30s}", "faults+={what: wipe, who: control 3, at: 4m}")...)
	r.await(time.Minute, "the standby is awake", r.awake(7))
	r.await(3*time.Minute, "it sleeps", r.awake())
	r.runUntil(4 * time.Minute)
	r.await(4*time.Minute+25*time.Second, "it has taken over again", r.answers(middleShard, 10*time.Minute))
	if r.runUntil(8 * time.Minute); !r.awake(7)() {
		t.Error("it has left one replica alone")
	}
	r.keptEveryPromise()
}

// The replicas hear each other, and would otherwise take that for having every record.
func TestReplicasThatAreCutOffDoNotVouchForAListThatTheirStandbyMayHaveAddedTo(t *testing.T) {
	r := beginTakeover(t, 0, "faults+={what: cut, who: storage 0-8, from: backhaul, at: 30s}", "faults+={what: cut, who: control 7, at: 1m}")
	r.runUntil(55 * time.Second)
	if doubted := r.RecordsInDoubt(2); len(doubted) > 0 {
		t.Errorf("the replica doubts %v though its standby says that it sleeps", doubted)
	}
	r.runUntil(65 * time.Second)
	if doubted := r.RecordsInDoubt(2); !slices.Equal(doubted, middleShard) {
		t.Errorf("the replica doubts %v, though it hears neither storage nor its standby", doubted)
	}
}

func TestADeadStandbyCostsItsShardOnlyAnAlarm(t *testing.T) {
	r := beginTakeover(t, 0, "faults+={what: kill, who: control 7, at: 30s, for: 30s}", "faults+={what: kill, who: storage 4, at: 30s}")
	saysSo := func(a api.Alarm) bool { return strings.Contains(a.Reason+a.Detail, "no standby left") }
	r.await(45*time.Second, "an alarm says that none is left", func() bool { return slices.ContainsFunc(r.seen.Alarms, saysSo) })
	if doubted := r.RecordsInDoubt(2); len(doubted) > 0 {
		t.Errorf("the replica doubts %v", doubted)
	}
	r.keptEveryPromise()
}

func TestAPauseOfAllControlWakesNoStandby(t *testing.T) {
	var set []string
	for c := range 9 {
		set = append(set, fmt.Sprintf("faults+={what: pause, who: control %d, at: 30s, for: 1m}", c))
	}
	r := beginTakeover(t, 0, set...)
	for r.Elapsed() < 3*time.Minute {
		if r.runUntil(r.Elapsed() + time.Second); !r.awake()() {
			t.Fatalf("standbys %v are awake after %v", r.Awake(), r.Elapsed())
		}
	}
}

func TestTheStandbysOfOneMachineWakeInTurn(t *testing.T) {
	const lose = "what: kill, at: 30s"
	r := beginTakeover(t, time.Hour, slices.Concat(loseReplicas(0, lose), loseReplicas(1, lose), loseReplicas(2, lose))...)
	if r.runUntil(50 * time.Second); len(r.Awake()) != standby.TurnsAtOnce {
		t.Errorf("standbys %v are awake", r.Awake())
	}
	r.await(90*time.Second, "every shard is answered for", r.answers(api.Span(0, 8), 10*time.Minute))
	r.keptEveryPromise()
}

// hasOlderTips reports whether a standby is part way through the batches that it has skipped.
func (r *takeover) hasOlderTips(control int) (found bool) {
	r.ControlDisk(control).Scan([]byte("j"), []byte("k"), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func TestAStandbyThatDiesAsItFillsEndsUpWithEverything(t *testing.T) {
	for _, death := range []scenario.Action{scenario.PowerLoss, scenario.Wipe} {
		t.Run(string(death), func(t *testing.T) {
			r := beginTakeover(t, 8*time.Hour, append(loseReplicas(1, "what: wipe, at: 30s"), "deployment.backhaul=cellular")...)
			for !r.hasOlderTips(7) && r.Elapsed() < 3*time.Minute {
				r.runUntil(r.Elapsed() + 100*time.Millisecond)
			}
			if r.label(middleShard, time.Hour) != api.Unavailable {
				t.Fatal("it has filled before it dies")
			}
			r.Suffer(scenario.Fault{What: death, Who: scenario.Target{Role: scenario.Control, Index: 7}})
			r.runUntil(r.Elapsed() + time.Second)
			r.Suffer(scenario.Fault{What: scenario.Restart, Who: scenario.Target{Role: scenario.Control, Index: 7}})
			r.await(3*time.Minute, "ten minutes are complete", r.answers(middleShard, 10*time.Minute))
			r.await(8*time.Minute, "all of history is answered for", func() bool { return r.label(middleShard, 7*time.Hour) != api.Unavailable })
			r.keptEveryPromise()
		})
	}
}
