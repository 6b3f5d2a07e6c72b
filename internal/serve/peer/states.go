package peer

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/problems"
)

const (
	// StartHeader is new at each start of a process, which may restart between two askings.
	StartHeader = "Levee-Start"
	// RefilledHeader is set by a process that may have lost a revision with its disk.
	RefilledHeader = "Levee-Refilled"
	// TroublesHeader has a process's api.Troubles, as a number.
	TroublesHeader = "Levee-Troubles"
)

// States is the state of each control process that this one watches, as it last saw it. The others' is unknown.
type States struct {
	mu     sync.Mutex
	states []api.Control
	// outAt is when each was last found down, not ready or restarted.
	outAt map[int]time.Time
	// starts has each one's last StartHeader, and OwnStart is this one's.
	starts   map[int]string
	OwnStart string
	// kept has those that were ready when last asked, and did not set RefilledHeader.
	// exchanged has those whose revisions this process has had since its start.
	kept, exchanged map[int]bool
}

func newStates(controls int) *States {
	w := &States{outAt: map[int]time.Time{}, starts: map[int]string{}, OwnStart: rand.Text(),
		kept: map[int]bool{}, exchanged: map[int]bool{}}
	for i := range controls {
		w.states = append(w.states, unasked(i))
	}
	return w
}

// All returns each state by index.
func (w *States) All() []api.Control {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.states)
}

// Of returns the states of some processes.
func (w *States) Of(indexes []int) (some []api.Control) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, index := range indexes {
		some = append(some, w.states[index])
	}
	return some
}

// IsUp reports whether a process was ready when it was last asked.
func (w *States) IsUp(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.states[index].State == api.ControlUp
}

// NotDown returns those of some processes that are not known to be down.
func (w *States) NotDown(controls []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(controls), func(index int) bool { return w.states[index].State == api.ControlIsDown })
}

// ask finds out one process's state, and reports whether it answered at all.
func (w *States) ask(ctx context.Context, c *client.Client, index int, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state := api.Control{Control: index, State: api.ControlUp}
	reply, err := c.Do(ctx, http.MethodGet, "/readyz", nil)
	if p := problems.In(err); p != nil {
		state.State, state.Reason = api.ControlNotReady, p.Detail
	} else if err != nil {
		state = unanswered(index)
	} else {
		troubles, _ := strconv.ParseUint(reply.Header.Get(TroublesHeader), 10, 32) // with none there are none
		state.Troubles = api.Troubles(troubles)
		w.noteReady(index, reply.Header, time.Now())
	}
	w.Note(state, time.Now())
	return state.State != api.ControlIsDown
}

// forget is for a process that is no longer watched, so that its last state does not stand for ever.
func (w *States) forget(index int) {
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

// Note records the state that a process was found in.
func (w *States) Note(state api.Control, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if was := w.states[state.Control]; IsOut(was) || IsOut(state) {
		w.outAt[state.Control] = at
	}
	w.states[state.Control] = state
	if IsOut(state) {
		delete(w.kept, state.Control)
	}
}

func (w *States) noteReady(index int, header http.Header, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	start := header.Get(StartHeader)
	if was, known := w.starts[index]; known && was != start {
		w.outAt[index] = at
	}
	w.starts[index], w.kept[index] = start, header.Get(RefilledHeader) == ""
}

// MayBeRefilled reports whether a process may have lost a revision with its disk.
func (w *States) MayBeRefilled(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.kept[index]
}

// NoteExchange reports whether all of some processes have now given their revisions.
func (w *States) NoteExchange(index int, all []int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.exchanged[index] = true
	return !slices.ContainsFunc(all, func(other int) bool { return !w.exchanged[other] })
}

// Unexchanged returns those of some processes that have yet to give their revisions.
func (w *States) Unexchanged(some []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(some, func(index int) bool { return w.exchanged[index] })
}

// IsOut reports whether a process is known to be down or not ready.
func IsOut(c api.Control) bool { return c.State == api.ControlIsDown || c.State == api.ControlNotReady }

// Watches reports whether a process can be left to tell of a dead one. It counts the silence from its own start.
func (w *States) Watches(index int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !IsOut(w.states[index]) && time.Since(w.outAt[index]) >= watchesAfter
}
