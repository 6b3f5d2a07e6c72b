package budget

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestTasksTakeTurnsAndLeaveTheLockFreeMostOfTheTime(t *testing.T) {
	now, order := steady.Start, ""
	l, q := &Lock{Clock: func() steady.Time { return now }}, new(Queue)
	for name, cause := range []Cause{Judging, Sealing} {
		task := &Task{Cause: cause, Step: func() (func(), bool) {
			now, order = now.Add(3*time.Millisecond), order+fmt.Sprint(name)
			return nil, len(order) <= 4
		}}
		q.Add(now, task)
		q.Add(now, task)
	}
	for ; q.Due() != steady.Never; l.Unlock() {
		now = q.Due()
		l.Lock()
		q.Step(now, l)
	}
	if took := now.Sub(steady.Start); order != "010101" || took != (6+5*restFactor)*3*time.Millisecond || l.Times.Held[Sealing].Counts[2].Load() != 3 {
		t.Errorf("the steps are %s, in %v", order, took)
	}
}

func TestOnlyItsOwnTaskWaitsForWorkThatIsSetAside(t *testing.T) {
	l, q, steps := new(Lock), new(Queue), [2]int{}
	q.Add(steady.Start, &Task{Step: func() (func(), bool) { steps[0]++; return func() {}, false }})
	q.Add(steady.Start, &Task{Step: func() (func(), bool) { steps[1]++; return nil, steps[1] < 3 }})
	aside := q.Step(steady.Start, l)
	for q.Due() != steady.Never {
		q.Step(q.Due(), l)
	}
	if steps != [2]int{1, 3} {
		t.Fatalf("they have taken %v steps", steps)
	}
	if aside(); q.Step(q.Due(), l) == nil {
		t.Error("the first does not go on")
	}
}
