package httpapi

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/gateway/bulletin"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/control"
)

const (
	// A process asks its shard's other replicas, the next shard's and any that is silent how they are once a second, and the rest
	// more rarely, or in a wide network hardly at all: see restFromAsking.
	askReplicaEvery = time.Second
	askOtherEvery   = 3 * time.Second
	// askSuspectEvery holds while an alarm may be about to fall due.
	askSuspectEvery = 200 * time.Millisecond
	// watchesAfter is how long a process must have been ready before it is sure to have told of a dead replica.
	watchesAfter = 7 * time.Second
	// startHeader is new at each start of a process, which may restart between two askings.
	startHeader = "Levee-Start"
	// refilledHeader is set by a process that may have lost a revision with its disk.
	refilledHeader = "Levee-Refilled"
	// troublesHeader has a process's api.Troubles, as a number.
	troublesHeader = "Levee-Troubles"
)

// controlStates is the state of every control process, as this one last saw it.
type controlStates struct {
	mu     sync.Mutex
	states []api.Control
	// outAt is when each was last found down, not ready or restarted.
	outAt map[int]time.Time
	// starts has each one's last startHeader, and ownStart is this one's.
	starts   map[int]string
	ownStart string
	// kept has those that were ready when last asked, and did not set refilledHeader.
	// exchanged has those whose revisions this process has had since its start.
	kept, exchanged map[int]bool
	// wellRead has those that did not set unreadHeader when they were last ready.
	wellRead map[int]bool
	// downAt is when each last stopped answering, or being ready, and reaches has what each last said in unreachedHeader.
	downAt  map[int]time.Time
	reaches map[int]reach
	// failedAt is when a call to each shard last got no reply.
	failedAt map[int]time.Time
	// makeshiftAt is when each shard's parts last came marked from one replica, while another gave no reply.
	makeshiftAt map[int]time.Time
	board       *bulletin.Board
}

func newControlStates(controls int) *controlStates {
	w := &controlStates{outAt: map[int]time.Time{}, starts: map[int]string{}, ownStart: rand.Text(), downAt: map[int]time.Time{}, reaches: map[int]reach{},
		kept: map[int]bool{}, exchanged: map[int]bool{}, wellRead: map[int]bool{}, failedAt: map[int]time.Time{}, makeshiftAt: map[int]time.Time{},
		board: bulletin.New(controls)}
	for i := range controls {
		w.states = append(w.states, api.Control{Control: i, State: api.ControlUnknown, Reason: "it has not been asked yet"})
	}
	return w
}

func (w *controlStates) all() []api.Control {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.states)
}

func (w *controlStates) isUp(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.states[index].State == api.ControlUp
}

// notDown returns those of some processes that are not known to be down.
func (w *controlStates) notDown(controls []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(controls), func(index int) bool { return w.states[index].State == api.ControlIsDown })
}

func (w *controlStates) allDown(controls []int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !slices.ContainsFunc(controls, func(index int) bool { return w.states[index].State != api.ControlIsDown })
}

func (w *controlStates) noteFailure(shard int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failedAt[shard] = time.Now()
}

func (w *controlStates) failedSince(shard int, t time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failedAt[shard].After(t)
}

// ask finds out one process's state, and reports whether it answered at all.
func (w *controlStates) ask(ctx context.Context, c *client.Client, index int, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state := api.Control{Control: index, State: api.ControlUp}
	reply, err := c.Do(ctx, http.MethodGet, "/readyz", nil)
	var ready http.Header
	if p := asProblem(err); p != nil {
		state.State, state.Reason = api.ControlNotReady, p.Detail
	} else if err != nil {
		state = unanswered(index)
	} else {
		troubles, _ := strconv.ParseUint(reply.Header.Get(troublesHeader), 10, 32) // with none there are none
		state.Troubles, ready = api.Troubles(troubles), reply.Header
		w.noteReady(index, reply.Header, time.Now())
		w.noteReach(index, reply.Header.Get(unreachedHeader), time.Now())
	}
	w.note(state, time.Now())
	w.board.See(index, markOf(state, ready), time.Now())
	return state.State != api.ControlIsDown
}

func unanswered(index int) api.Control {
	return api.Control{Control: index, State: api.ControlIsDown, Reason: "it does not answer"}
}

func (w *controlStates) note(state api.Control, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if was := w.states[state.Control]; isOut(was) || isOut(state) {
		w.outAt[state.Control] = at
	}
	if isOut(state) && w.states[state.Control].State != state.State {
		w.downAt[state.Control] = at
	}
	w.states[state.Control] = state
	if isOut(state) {
		delete(w.kept, state.Control)
	}
}

func (w *controlStates) noteReady(index int, header http.Header, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	start := header.Get(startHeader)
	if was, known := w.starts[index]; known && was != start {
		w.outAt[index] = at
	}
	w.starts[index], w.kept[index] = start, header.Get(refilledHeader) == ""
	w.wellRead[index] = header.Get(unreadHeader) == ""
}

func (w *controlStates) mayBeRefilled(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.kept[index]
}

// noteExchange reports whether all of some processes have now given their revisions.
func (w *controlStates) noteExchange(index int, all []int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.exchanged[index] = true
	return !slices.ContainsFunc(all, func(other int) bool { return !w.exchanged[other] })
}

// unexchanged returns those of some processes that have yet to give their revisions.
func (w *controlStates) unexchanged(some []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(some, func(index int) bool { return w.exchanged[index] })
}

func isOut(c api.Control) bool { return c.State == api.ControlIsDown || c.State == api.ControlNotReady }

// watches reports whether a process can be left to tell of a dead one. It counts the silence from its own start.
func (w *controlStates) watches(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !isOut(w.states[index]) && time.Since(w.outAt[index]) >= watchesAfter
}

// watchControls keeps asking the other control processes, until ctx ends.
func (s *Server) watchControls(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, index := range s.peers.others() {
		watchers.Go(func() { s.watchControl(ctx, index) })
	}
	for shard := range s.Plan.Shards() {
		watchers.Go(func() { s.followRecords(ctx, shard) })
	}
	watchers.Go(func() { s.followBulletin(ctx) })
	watchers.Wait()
	s.peers.clients().close()
}

// watchControl has the node raise an alarm for a dead replica of its own shard.
// A later shard's are its business only while none is able to raise it, there or in between. Only a process's own answer ends its alarm.
func (s *Server) watchControl(ctx context.Context, index int) {
	shard := s.Plan.Serves(index)
	tell := func(answers bool) {
		switch {
		case ctx.Err() != nil:
		case answers, shard == s.shard, s.unwatchedUpTo(shard):
			s.Node.SawControl(s.Now(), index, answers)
		default:
			s.Node.MissedControl(s.Now(), index)
		}
	}
	near := shard == s.shard || shard == (s.shard+1)%s.Plan.Shards()
	var shared *revision.State
	for answeredAt := time.Now(); ctx.Err() == nil; {
		askedAt := time.Now()
		answers := s.awaitControl(ctx, index, answeredAt, func() { tell(false) })
		if tell(answers); answers {
			if answeredAt = time.Now(); shared != s.Node.Revisions.State() {
				shared = s.exchangeWith(ctx, index) // or at the next turn
			}
		}
		every := askOtherEvery
		switch {
		case !answers && time.Since(answeredAt) < 2*control.ControlDownAfter:
			every = askSuspectEvery
		case !answers, near, s.peers.states.board.IsHub(time.Now()):
			every = askReplicaEvery
		}
		select {
		case <-ctx.Done():
		case <-time.After(every):
		}
		if !near && (shared != nil || !answers) {
			s.restFromAsking(ctx, index, answers, askedAt)
		}
		if answers && time.Since(answeredAt) > askOtherEvery {
			answeredAt = time.Now().Add(-askOtherEvery) // it has not been asked meanwhile
		}
	}
}

// awaitControl reports whether a process answers. While it waits for one that has been silent for long enough to have an alarm, it keeps calling overdue.
func (s *Server) awaitControl(ctx context.Context, index int, answeredAt time.Time, overdue func()) bool {
	answers := make(chan bool, 1)
	go func() { answers <- s.peers.check(ctx, index) }()
	for {
		select {
		case answered := <-answers:
			return answered
		case <-time.After(max(askSuspectEvery, control.ControlDownAfter-time.Since(answeredAt))):
			s.peers.states.note(unanswered(index), time.Now())
			s.peers.states.board.See(index, markOf(unanswered(index), nil), time.Now())
			overdue()
		}
	}
}

// unwatchedUpTo reports whether no process watches in the shards after this one's, round to another.
func (s *Server) unwatchedUpTo(shard int) bool {
	for n := shard; n != s.shard; n = (n + s.Plan.Shards() - 1) % s.Plan.Shards() {
		if slices.ContainsFunc(s.Plan.ReplicasOf(n), s.peers.states.watches) {
			return false
		}
	}
	return true
}

// controlStates returns the state of every control process, this one included.
func (s *Server) controlStates() []api.Control {
	states := s.peers.states.all()
	states[s.Index] = api.Control{Control: s.Index, State: api.ControlUp, Troubles: s.ownVitals().Troubles}
	if p := asProblem(s.unready()); p != nil {
		states[s.Index].State, states[s.Index].Reason = api.ControlNotReady, p.Detail
	} else if severed := s.outdoneIn(func(int) bool { return true }); len(severed) > 0 { // the last that runs is up
		states[s.Index].State, states[s.Index].Reason = api.ControlNotReady, fmt.Sprintf("control %d cannot reach shard %d", s.Index, severed[0])
	}
	for i := range states {
		states[i].Shard = s.Plan.Serves(i)
		if refusal := s.Node.OtherRelease(message.ControlAddr(i)); refusal != "" {
			states[i].State, states[i].Reason = api.ControlIsDown, refusal
		}
	}
	for i, address := range s.peers.clients().config.Servers[:min(len(states), len(s.peers.clients().byIndex))] {
		states[i].URL = address
	}
	return slices.DeleteFunc(states, func(c api.Control) bool { return !s.Plan.HasControl(c.Control) })
}
