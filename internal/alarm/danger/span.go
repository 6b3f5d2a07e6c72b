package danger

import (
	"cmp"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Span is the ends of the first and the last of some windows. It is a stored format.
type Span struct{ From, To roster.Time }

// Widen returns the span with so much more at each end.
func (s Span) Widen(by time.Duration) Span { return Span{s.From.Add(-by), s.To.Add(by)} }

// Overlaps reports whether two spans have a time in common.
func (s Span) Overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Join takes the zero Span for none.
func (s Span) Join(o Span) Span { return Span{min(cmp.Or(s.From, o.From), o.From), max(s.To, o.To)} }

// Has reports whether a time is in the span.
func (s Span) Has(t roster.Time) bool { return s.From <= t && t <= s.To }
