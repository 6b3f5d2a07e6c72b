package catalog

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func TestAnEmptyNodeGetsSeveralSegmentsARoundTrip(t *testing.T) {
	const segments = 60
	s := newSite(t)
	var entries []Entry
	for hour := range segments {
		signed := slices.Repeat([]byte{byte(hour)}, 100*(1+hour))
		e := Entry{ID: segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf(signed), Size: len(signed), Made: s.now}
		s.Store.Put(e.ID, signed)
		s.Add(s.now, e, true)
		entries = append(entries, e)
	}
	// One at a time, each takes three round trips at least.
	s.run(segments * step)
	for _, e := range entries {
		s.expectSafe(e, true)
	}
	if puts := s.count(func(q sent) bool { return q.Put != nil && q.Put.Offset == 0 }); puts != nodes*segments || s.blamed() != nil {
		t.Errorf("%d were sent, and it blames %v", puts, s.blamed())
	}
}

func TestANodeThatIsSilentIsSentOnlyOnePortion(t *testing.T) {
	s := newSite(t)
	s.tamper = func(int, *segment.Request, *segment.Reply) *segment.Reply { return nil }
	for hour := range 5 {
		e, signed := s.segment(hour, 1)
		s.Offer(s.now, e, signed)
	}
	s.run(patience)
	if len(s.sent) != nodes {
		t.Errorf("%d requests", len(s.sent))
	}
}
