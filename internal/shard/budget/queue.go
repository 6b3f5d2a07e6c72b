package budget

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/steady"
)

const (
	// After each step the queue rests restFactor times as long as that held the lock. So it has a third of the time at most, on a machine of any speed.
	restFactor = 2
	// leastRest lets in whoever waits for the lock. It is also the whole rest in virtual time, where a step takes none.
	leastRest = time.Millisecond
	// longestRest is for a step in which the process was paused.
	longestRest = time.Second
)

// Task is work that can wait, and goes in steps of a few milliseconds.
type Task struct {
	Cause Cause
	// Step runs under the lock, and reports whether there is more to do.
	// It may return work that needs no lock. The task's next step then follows that.
	Step func() (aside func(), more bool)

	queued bool
	// away is set until the work that a step has set aside is done.
	away atomic.Bool
}

// Queue gives its tasks a step each, in turn. It needs the lock.
type Queue struct {
	tasks  []*Task
	stepAt steady.Time
}

// Add has a task take steps until it has no more to do. One that is in the queue keeps its place.
func (q *Queue) Add(now steady.Time, t *Task) {
	if q.next() < 0 {
		q.stepAt = max(q.stepAt, now)
	}
	if !t.queued {
		t.queued, q.tasks = true, append(q.tasks, t)
	}
}

func (q *Queue) next() int {
	return slices.IndexFunc(q.tasks, func(t *Task) bool { return !t.away.Load() })
}

// Due returns when Step should next be called.
func (q *Queue) Due() steady.Time {
	if q.next() < 0 {
		return steady.Never
	}
	return q.stepAt
}

// Step takes one, if that is due, in a turn at the lock that began at now. Tasks that turn out to have nothing to do share a turn.
// If it returns work, the caller must have that done without the lock. Due may then have moved.
func (q *Queue) Step(now steady.Time, l *Lock) (aside func()) {
	for began := l.Held(); now >= q.Due(); {
		i := q.next()
		t := q.tasks[i]
		q.tasks = slices.Delete(q.tasks, i, i+1)
		work, more := t.Step()
		if t.queued = more || work != nil; t.queued {
			q.tasks = append(q.tasks, t)
		}
		if held := l.Held(); t.queued || held-began >= leastRest/restFactor {
			l.For(t.Cause)
			q.stepAt = now.Add(min(held+max(leastRest, restFactor*(held-began)), longestRest))
		}
		if work != nil {
			t.away.Store(true)
			return func() {
				work()
				t.away.Store(false)
			}
		}
	}
	return nil
}
