// Package agenda orders events in time, for loops that run on a virtual or a real clock.
package agenda

import (
	"math/bits"

	"example.com/levee/internal/proto/roster"
)

// Queue yields events earliest first, and those of one instant in the order
// added. Its zero value is empty. It is a 4-ary heap of values, because
// container/heap's interface calls and boxing would dominate a simulation.
type Queue[T any] struct {
	heap  []entry[T]
	added uint64
}

type entry[T any] struct {
	at    roster.Time
	order uint64
	event T
}

// before is 1 if e comes before o, and otherwise 0. It takes no branch, since no processor could
// predict that one.
func (e *entry[T]) before(o *entry[T]) int {
	const sign = 1 << 63
	_, borrow := bits.Sub64(e.order, o.order, 0)
	_, borrow = bits.Sub64(uint64(e.at)^sign, uint64(o.at)^sign, borrow)
	return int(borrow)
}

const arity = 4

// Len returns the number of events waiting.
func (q *Queue[T]) Len() int { return len(q.heap) }

// Due returns the time of the earliest event, or roster.Never.
func (q *Queue[T]) Due() roster.Time {
	if len(q.heap) == 0 {
		return roster.Never
	}
	return q.heap[0].at
}

// Add schedules an event.
func (q *Queue[T]) Add(at roster.Time, event T) {
	e := entry[T]{at, q.added, event}
	q.added++
	q.heap = append(q.heap, e)
	h, i := q.heap, len(q.heap)-1
	for i > 0 && at < h[(i-1)/arity].at {
		h[i] = h[(i-1)/arity]
		i = (i - 1) / arity
	}
	h[i] = e
}

// Pop removes the earliest event. The queue must not be empty.
func (q *Queue[T]) Pop() (roster.Time, T) {
	n := len(q.heap) - 1
	first, last := q.heap[0], q.heap[n]
	q.heap[n] = entry[T]{}
	q.heap = q.heap[:n]
	h, i := q.heap, 0
	for child := 1; child < n; child = i*arity + 1 {
		least := child
		if child+arity <= n {
			four := (*[arity]entry[T])(h[child:])
			left, right := four[1].before(&four[0]), 2+four[3].before(&four[2])
			least += left + (right-left)*four[right%arity].before(&four[left%arity])
		} else {
			for c := child + 1; c < n; c++ {
				least += (c - least) * h[c].before(&h[least])
			}
		}
		if h[least].before(&last) == 0 {
			break
		}
		h[i], i = h[least], least
	}
	if n > 0 {
		h[i] = last
	}
	return first.at, first.event
}
