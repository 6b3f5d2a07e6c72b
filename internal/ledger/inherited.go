package ledger

import "example.com/levee/internal/proto/roster"

// A ledger that was saved before bands were bound by their report's date may have some that Verify
// now drops. No batch shows those to a verifier, so a proof must vouch for them until they are sealed.

// noteInherited is called as a subregion is opened.
func (s *saved) noteInherited() {
	if last := s.Paged.last(); last != nil && !s.Bound {
		s.Inherited = last.Period + 1
	}
	s.Bound = true
}

// Inherits reports whether a page that bears on a span may have such bands.
func (l *Ledger) Inherits(span roster.Span) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for s := range l.plan.Widen(span, 2*l.plan.Reach).All {
		if sub := l.subregion(s); l.floor < sub.Inherited && sub.Paged.heardIn(run{l.floor, sub.Inherited - 1}) {
			return true
		}
	}
	return false
}
