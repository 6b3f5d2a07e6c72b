package catalog

import (
	"slices"

	"example.com/levee/internal/proto/steady"
)

// Reading a segment takes milliseconds under the process's lock. If every node
// sent one at once, replies to probes would queue behind them. So fetches take turns.
// A turn lasts only a Moment, since its node may be slow, or stall on purpose.
const maxTurns = 2

type turns struct {
	taken   []turn
	waiting []*link
}

type turn struct {
	link  *link
	began steady.Time
}

func (t *turns) left(now steady.Time) bool {
	t.taken = slices.DeleteFunc(t.taken, func(held turn) bool { return now.Sub(held.began) >= steady.Moment })
	return len(t.taken) < maxTurns
}

// take gives a link a turn, which covers its whole window, or else a place in the queue.
func (t *turns) take(now steady.Time, l *link) bool {
	left := t.left(now)
	if slices.ContainsFunc(t.taken, func(held turn) bool { return held.link == l }) {
		return true
	}
	if left {
		t.taken = append(t.taken, turn{l, now})
		return true
	}
	if !slices.Contains(t.waiting, l) {
		t.waiting = append(t.waiting, l)
	}
	return false
}

func (t *turns) end(l *link) {
	t.taken = slices.DeleteFunc(t.taken, func(held turn) bool { return held.link == l })
}

// next returns the link that has waited longest, if a turn is free.
func (t *turns) next(now steady.Time) (l *link) {
	if len(t.waiting) > 0 && t.left(now) {
		l, t.waiting = t.waiting[0], t.waiting[1:]
	}
	return l
}
