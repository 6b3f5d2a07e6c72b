package mirror

import "slices"

// Tally is how many entries one start of a process has, if it lacks none and all are confirmed. The zero Tally tells nothing.
type Tally struct {
	_       struct{} `cbor:",toarray"`
	Life    uint64
	Entries int
}

// Tally returns that of the news's sender.
func (n *News) Tally() Tally {
	if n.More || len(n.Pending)+len(n.Doubted) > 0 {
		return Tally{}
	}
	return Tally{Life: n.Life, Entries: n.From + len(n.Entries)}
}

// Matches reports whether the mirror would have gained nothing by asking for itself. It then has
// all of that process's entries, as confirmed, and none that only another has given.
func (m *Mirror) Matches(t Tally) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return t.Life != 0 && slices.ContainsFunc(m.sources, func(s *source) bool {
		return s.life == t.Life && s.given == t.Entries && len(s.pending) == 0 && s.distinct == len(m.records)
	})
}
