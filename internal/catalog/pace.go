package catalog

import (
	"slices"
	"time"

	"example.com/levee/internal/network"
	"example.com/levee/internal/segment"
)

// Segments share each link with probes. A piece grows only while it adds little
// to the link's shortest round trip, and the smallest takes 64 ms at 256 kbit/s.
const (
	minPiece = 2 << 10
	// A reply within quick of the shortest round trip doubles the piece. One later than slow halves it.
	quick = 20 * time.Millisecond
	slow  = 60 * time.Millisecond
)

// pace sizes one link's pieces.
type pace struct {
	piece     int
	shortest  time.Duration
	restUntil network.Time
}

func newPace() pace { return pace{piece: minPiece, shortest: patience} }

func (p *pace) answered(now network.Time, took time.Duration) {
	p.shortest = min(p.shortest, took)
	switch extra := took - p.shortest; {
	case extra < quick:
		p.piece = min(2*p.piece, segment.MaxPiece)
	case extra > slow:
		p.piece = max(p.piece/2, minPiece)
		p.restUntil = now.Add(extra)
	}
}

func (p *pace) failed(now network.Time) { p.piece, p.restUntil = minPiece, now.Add(patience) }

// Reading a segment takes milliseconds under the process's lock. If every node
// sent one at once, replies to probes would queue behind them. So fetches take turns.
const (
	maxTurns = 2
	// turnLength frees the turn of a node that is slow, or stalls on purpose.
	turnLength = 200 * time.Millisecond
)

type turns struct {
	taken   []turn
	waiting []*link
}

type turn struct {
	link  *link
	began network.Time
}

func (t *turns) left(now network.Time) bool {
	t.taken = slices.DeleteFunc(t.taken, func(held turn) bool { return now.Sub(held.began) >= turnLength })
	return len(t.taken) < maxTurns
}

// take gives a link a turn, or else a place in the queue.
func (t *turns) take(now network.Time, l *link) bool {
	if t.left(now) {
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
func (t *turns) next(now network.Time) (l *link) {
	if len(t.waiting) > 0 && t.left(now) {
		l, t.waiting = t.waiting[0], t.waiting[1:]
	}
	return l
}
