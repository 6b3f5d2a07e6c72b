package httpapi

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

// sites is which control processes run and reach each other, long after the last change. Each keeps its storage nodes.
type sites struct {
	plan *roster.Plan
	dead []bool
	cut  map[[2]int]bool
}

func (s sites) answers(asker, c int) bool {
	return !s.dead[c] && !s.cut[[2]int{min(asker, c), max(asker, c)}]
}

// reached returns a bit for each shard that a process of shard 0 can answer about.
func (s sites) reached(c int) (shards int) {
	for other := range s.plan.Controls() {
		if s.answers(c, other) {
			shards |= 1 << s.plan.Serves(other)
		}
	}
	return shards
}

// sentOn returns a bit for each process of shard 0 that gives 503 to a query about some shards.
func (s sites) sentOn(wanted int) (replicas int) {
	then, now := time.Unix(0, 0), time.Unix(60, 0)
	views := map[int]*controlStates{}
	for _, c := range s.plan.ReplicasOf(0) {
		if s.dead[c] {
			continue
		}
		views[c] = newControlStates(s.plan.Controls())
		for other := range s.plan.Controls() {
			views[c].noteReach(other, "", now) // a word from before a cut or a death counts for nothing
			if state := unanswered(other); other != c {
				if s.answers(c, other) {
					state.State = api.ControlUp
				}
				views[c].note(state, then)
			}
		}
	}
	for c, view := range views {
		byStorage := map[int]reach{}
		for other, theirs := range views {
			if s.answers(c, other) {
				view.noteReach(other, theirs.unreached(s.plan), now)
			} else {
				byStorage[other] = newReach(theirs.unreached(s.plan), now)
			}
		}
		if len(view.outdoneIn(s.plan, c, func(shard int) bool { return wanted>>shard&1 != 0 }, byStorage)) > 0 {
			replicas |= 1 << c
		}
	}
	return replicas
}

// everyFault yields every set of dead processes, with every set of cuts that touch shard 0. A dead process's cuts make no difference.
func everyFault(plan *roster.Plan, yield func(sites)) {
	for deaths := range 1 << plan.Controls() {
		s, links := sites{plan: plan}, [][2]int{}
		for c := range plan.Controls() {
			s.dead = append(s.dead, deaths>>c&1 != 0)
			for asker := range min(c, plan.Replicas) {
				if !s.dead[asker] && !s.dead[c] {
					links = append(links, [2]int{asker, c})
				}
			}
		}
		for cuts := range 1 << len(links) {
			s.cut = map[[2]int]bool{}
			for i, link := range links {
				s.cut[link] = cuts>>i&1 != 0
			}
			yield(s)
		}
	}
}

// Nothing here outlasts a process, so one that has restarted is one that runs.
func TestUnderEveryFaultAProxyIsSentOnJustIfAReplicaWouldGiveMore(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ shards, replicas int }{{2, 2}, {3, 2}, {2, 3}} {
		config := roster.DefaultConfig(start, 2*size.shards)
		config.ShardSize, config.Replicas = 2, size.replicas
		everyFault(must(roster.NewPlan(config)), func(s sites) {
			running := slices.DeleteFunc(slices.Clone(s.plan.ReplicasOf(0)), func(c int) bool { return s.dead[c] })
			for wanted := range 1 << size.shards {
				sentOn := s.sentOn(wanted)
				for _, c := range running {
					mine := s.reached(c) & wanted
					more := slices.ContainsFunc(running, func(r int) bool { return s.reached(r)&mine == mine && s.reached(r)&wanted != mine })
					if more != (sentOn>>c&1 != 0) {
						t.Fatalf("%+v, dead %v, cut %v, shards %b: the replicas %b give 503", size, s.dead, s.cut, wanted, sentOn)
					}
				}
				if len(running) > 0 && !slices.ContainsFunc(running, func(c int) bool { return sentOn>>c&1 == 0 }) {
					t.Fatalf("%+v, dead %v, cut %v, shards %b: every replica gives 503", size, s.dead, s.cut, wanted)
				}
			}
		})
	}
}

// lose has a process find, as if some time ago, that some others do not answer.
func (w *world) lose(control int, others ...int) {
	for _, c := range others {
		w.kill(c)
		w.servers[control].peers.states.note(unanswered(c), time.Now().Add(-time.Hour))
	}
}

// statusAt returns that of a query at control 0, after both replicas of its shard have taken their turn.
func (w *world) statusAt(first, last int) int {
	w.servers[1].exchangeReaches()
	w.servers[0].exchangeReaches()
	head, _ := w.request(http.MethodGet, "/v1/readings?"+alarming(first, last).Values().Encode(), viewerToken, "")
	return head.StatusCode
}

func (w *world) awaitStatus(what string, status int, own api.ControlState) {
	w.Helper()
	w.eventually(what, func() bool { return w.statusAt(2, 7) == status && w.servers[0].controlStates()[0].State == own })
}

// No alarm is raised here, as none is for a process that restarts while its twin already misses it.
func TestAProxyIsSentOnFromASeveredProcessOnlyWhileAReplicaRuns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.lose(0, 1, 2, 3)
	if got := w.statusAt(0, 1); got != http.StatusOK {
		t.Errorf("about its own shard it gives %d", got)
	}
	w.awaitStatus("the twin's word sends a proxy on", http.StatusServiceUnavailable, api.ControlNotReady)
	if got := w.statusAt(0, 1); got != http.StatusOK {
		t.Errorf("about its own shard it now gives %d", got)
	}

	w.eventually("the twin's alarm has come", func() bool {
		w.controls[1].SawControl(w.now(), 0, false)
		return slices.ContainsFunc(w.controls[0].Episodes(), func(e alarm.Episode) bool { return e.Kind == api.ControlDown })
	})
	w.cut[1].Store(true)
	w.awaitStatus("it serves as the last that runs", http.StatusOK, api.ControlUp)
	w.cut[1].Store(false)
	w.later(func() { w.connect(1) })
	w.awaitStatus("the twin is back behind the cut", http.StatusServiceUnavailable, api.ControlNotReady)

	for c := 1; c < 4; c++ {
		w.killed[c].Store(false)
		w.eventually("the state of each process", func() bool { return w.servers[0].peers.check(t.Context(), c) })
	}
	w.awaitStatus("it serves again", http.StatusOK, api.ControlUp)
}

func TestNoProxyIsSentOnToAReplicaThatIsCutFromTheShardToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.lose(0, 1, 2, 3)
	w.lose(1, 2, 3)
	w.eventually("the twin's alarm and word have come", func() bool {
		w.controls[1].SawControl(w.now(), 0, false)
		if got := w.statusAt(2, 7); got != http.StatusOK {
			t.Fatalf("it gives %d", got)
		}
		says, _, lately := w.controls[0].ReplicaSays(w.now(), 1)
		return lately && says == "1" && slices.ContainsFunc(w.controls[0].Episodes(), func(e alarm.Episode) bool { return e.Kind == api.ControlDown })
	})
	w.awaitStatus("it serves, knowing that", http.StatusOK, api.ControlUp)
}
