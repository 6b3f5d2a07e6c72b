package fresh

import "sync"

// Arrivals lets queries come without the process's lock. They get their rounds when they are taken,
// which is later than they came, so no reply can count for one too soon. It is safe for concurrent use.
//
// Invariant: while any is waiting here, someone is bound to call Take.
type Arrivals[Q any] struct {
	mu       sync.Mutex
	waiting  []Q
	attended bool
}

// Add reports whether another is bound to take the query. If not, the caller is.
func (a *Arrivals[Q]) Add(q Q) (attended bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	attended, a.attended, a.waiting = a.attended, true, append(a.waiting, q)
	return attended
}

// Take returns those that have come, oldest first. Attend must follow.
func (a *Arrivals[Q]) Take() (taken []Q) {
	a.mu.Lock()
	defer a.mu.Unlock()
	taken, a.waiting = a.waiting, nil
	return taken
}

// Attend says whether the caller will soon call Take again. It fails if the caller will not, and more have come.
func (a *Arrivals[Q]) Attend(again bool) (ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.attended = again || len(a.waiting) > 0
	return a.attended == again
}
