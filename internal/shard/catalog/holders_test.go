package catalog

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func TestAHolderCountsOnlyForWhatItHasSaidSinceItStarted(t *testing.T) {
	s, first := settled(t)
	s.down[1] = true
	s.run(time.Second)
	s.Restarted(1, 0)
	if s.Holds(1, 0, s.date()) || !s.Holds(1, 1, s.date()) {
		t.Error("a restarted holder counts, or another does not")
	}
	second := s.elsewhere(2, 1)
	if s.Add(s.now, second, false); s.Holds(1, 1, s.date()) || !s.Holds(1, 1, first.Made) {
		t.Error("it counts for a segment that it has not been asked about")
	}
	s.tamper = func(_ int, q *segment.Request, r *segment.Reply) *segment.Reply {
		if q.List == nil {
			return nil
		}
		return r
	}
	if s.run(time.Second); !s.Holds(1, 1, s.date()) {
		t.Error("a listed copy does not count")
	}
}

func TestAReplyThatWasNotAskedForOrIsCutShortProvesNothing(t *testing.T) {
	s := newSite(t)
	s.Take(s.now, message.StorageAddr(nodes), &segment.Reply{})
	s.Take(s.now, message.StorageAddr(0), &segment.Reply{})
	s.tamper = func(_ int, q *segment.Request, r *segment.Reply) *segment.Reply {
		if len(q.List) > segment.MaxListed {
			t.Errorf("it asks about %d at once", len(q.List))
		}
		return &segment.Reply{Serial: r.Serial}
	}
	for hour := range 2 * segment.MaxListed {
		s.Add(s.now, Entry{ID: segment.ID{Interval: segment.Interval{Subregion: 1, Last: s.Plan.IntervalPeriods() * roster.Period(hour)}}}, false)
	}
	if s.run(3 * time.Second); s.Holds(1, 0, s.date()) {
		t.Error("the holder counts")
	}
}

// Others will read the filed entry, so a horizon must name no earlier time than that.
func TestTheFiledEntryOfADraftIsTheOneThatCounts(t *testing.T) {
	s := newSite(t)
	filed, signed := s.segment(1, 1)
	s.Offer(s.now, filed, signed)
	other, signed := s.segment(1, 2)
	other.Made += 2
	s.Offer(s.now, other, signed)
	s.run(5 * time.Second)
	filed.Made++
	s.Add(s.now, filed, false)
	s.expectSafe(filed, true)
}

func TestOneEntryThatTellsOfASpareIsEnough(t *testing.T) {
	s := newSite(t)
	e := s.elsewhere(1, 1)
	for _, e.Spare = range []bool{true, false} {
		s.Add(s.now, e, false)
	}
	if _, until := s.Unread(s.Subregions, s.date()); until != roster.Never {
		t.Errorf("it is unread until %v", until)
	}
}

func TestAnAlteredCopyIsBlamedEvenWhileTheClockIsInDoubt(t *testing.T) {
	for name, known := range map[string]func(*site, Entry){
		"checked": func(s *site, e Entry) { s.Add(s.now, e, false); s.run(3 * time.Second) },
		"fetched": func(s *site, e Entry) { s.down[1], s.down[2] = true, true; s.Add(s.now, e, false) },
	} {
		s := newSite(t)
		e := s.elsewhere(1, 1)
		known(s, e)
		s.holders[0].Put(e.ID, []byte{1})
		s.expiring = true
		if s.run(30 * time.Second); !slices.Equal(s.blamed(), []int{0}) {
			t.Errorf("%s: %v are blamed", name, s.blamed())
		}
	}
}

// Two processes may deliver one segment, and the slower one's last piece then finds a copy there.
func TestAnAlteredCopyIsBlamedEvenIfAPieceOnItsWayRepairsIt(t *testing.T) {
	s := newSite(t)
	e, signed := s.segment(1, 1)
	signed = signed[:100]
	e.ID, e.Size = e.ID.IDOf(signed), len(signed)
	s.Offer(s.now, e, signed)
	for put := 0; put == 0; put, _ = s.crossed(0) {
		s.run(step)
	}
	s.holders[0].Put(e.ID, []byte{1})
	if s.run(time.Minute); !s.has(0, e) || !slices.Equal(s.blamed(), []int{0}) {
		t.Errorf("repaired: %v; blamed: %v", s.has(0, e), s.blamed())
	}
}
