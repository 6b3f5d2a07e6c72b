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
	"example.com/levee/internal/proto/message"
)

const (
	// startHeader is new at each start of a process, which may restart between two askings.
	startHeader = "Levee-Start"
	// refilledHeader is set by a process that may have lost a revision with its disk.
	refilledHeader = "Levee-Refilled"
	// troublesHeader has a process's api.Troubles, as a number.
	troublesHeader = "Levee-Troubles"
)

// controlStates is the state of each control process that this one watches, as it last saw it. The others' is unknown.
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
}

func newControlStates(controls int) *controlStates {
	w := &controlStates{outAt: map[int]time.Time{}, starts: map[int]string{}, ownStart: rand.Text(),
		kept: map[int]bool{}, exchanged: map[int]bool{}}
	for i := range controls {
		w.states = append(w.states, unasked(i))
	}
	return w
}

func (w *controlStates) all() []api.Control {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.states)
}

func (w *controlStates) of(indexes []int) (some []api.Control) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, index := range indexes {
		some = append(some, w.states[index])
	}
	return some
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

// ask finds out one process's state, and reports whether it answered at all.
func (w *controlStates) ask(ctx context.Context, c *client.Client, index int, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state := api.Control{Control: index, State: api.ControlUp}
	reply, err := c.Do(ctx, http.MethodGet, "/readyz", nil)
	if p := asProblem(err); p != nil {
		state.State, state.Reason = api.ControlNotReady, p.Detail
	} else if err != nil {
		state = unanswered(index)
	} else {
		troubles, _ := strconv.ParseUint(reply.Header.Get(troublesHeader), 10, 32) // with none there are none
		state.Troubles = api.Troubles(troubles)
		w.noteReady(index, reply.Header, time.Now())
	}
	w.note(state, time.Now())
	return state.State != api.ControlIsDown
}

// forget is for a process that is no longer watched, so that its last state does not stand for ever.
func (w *controlStates) forget(index int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.states[index] = unasked(index)
	delete(w.kept, index)
}

func unasked(index int) api.Control {
	return api.Control{Control: index, State: api.ControlUnknown, Reason: "it has not been asked yet"}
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

// controlStates returns the state of this control process, and of those that it always watches.
func (s *Server) controlStates() []api.Control {
	states := s.peers.states.of(s.peers.alwaysWatched)
	for i := range states {
		c := &states[i]
		if c.Control == s.Index {
			*c = s.ownState()
		}
		c.Shard, c.URL = s.Plan.Serves(c.Control), s.peers.addressOf(c.Control)
		if s.isGateway() {
			continue
		}
		if refusal := s.Node.OtherRelease(message.ControlAddr(c.Control)); refusal != "" {
			c.State, c.Reason = api.ControlIsDown, refusal
		}
	}
	return states
}

func (s *Server) ownState() api.Control {
	own := api.Control{Control: s.Index, State: api.ControlUp, Troubles: s.ownVitals().Troubles}
	if p := asProblem(s.unready()); p != nil {
		own.State, own.Reason = api.ControlNotReady, p.Detail
	} else if severed := s.severed(); len(severed) > 0 && s.fan.Reach().TwinGivesMore(s.Index, s.shard, api.Span(0, s.Plan.Shards()-1), false) { // the last that runs is up
		own.State, own.Reason = api.ControlNotReady, fmt.Sprintf("control %d cannot reach shard %d", s.Index, severed[0])
	}
	return own
}
