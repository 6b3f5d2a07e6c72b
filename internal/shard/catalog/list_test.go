package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func TestASearchFindsWhatAWalkWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, all := &list{blockPeriods: 4, holders: 3}, []*item{}
		id := rapid.Custom(func(t *rapid.T) (id segment.ID) {
			id.Last, id.Hash[0] = roster.Period(rapid.IntRange(0, 30).Draw(t, "period")), rapid.ByteMax(2).Draw(t, "hash")
			return id
		})
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				it := l.itemFor(Entry{ID: id.Draw(t, "id")}, unread)
				if !slices.Contains(all, it) {
					all = append(all, it)
				}
				it.stage = stage(rapid.ByteMax(byte(read)).Draw(t, "stage"))
				it.copies[2].state = copyState(rapid.ByteMax(byte(proven)).Draw(t, "state"))
				l.mark(it)
			},
			"expire": func(*rapid.T) {
				l.floor++
				l.expire()
				all = slices.DeleteFunc(all, func(it *item) bool { return it.ID.Last < l.floor })
			},
			"search": func(t *rapid.T) {
				wanted := rapid.SampledFrom([]marks{isRead, isAwaited, isRead | isDrafted, listing.of(2), unproven.of(2)}).Draw(t, "marks")
				want := slices.DeleteFunc(slices.Clone(all), func(it *item) bool { return it.marksNow(3)&wanted == 0 })
				slices.SortFunc(want, func(a, b *item) int { return segment.Compare(a.ID, b.ID) })
				if !slices.Equal(slices.Collect(l.oldest(wanted)), want) || l.length != len(all) {
					t.Fatal("oldest first, or the length")
				}
				below := &item{Entry: Entry{ID: id.Draw(t, "below")}}
				want = slices.DeleteFunc(want, func(it *item) bool { return segment.Compare(it.ID, below.ID) >= 0 })
				if slices.Reverse(want); !slices.Equal(slices.Collect(l.newest(wanted, below)), want) {
					t.Fatal("newest first")
				}
			},
		})
	})
}

func TestALongPastMakesTheRoundNoDearer(t *testing.T) {
	s := newSite(t)
	s.addHours(4 * mostReviewed)
	s.run(20 * time.Minute)
	s.sent = nil
	if s.run(80 * time.Second); len(s.arrived) != 4*mostReviewed || len(s.sent) != 10*nodes {
		t.Errorf("with %d segments read, it makes %d requests in 80 s", len(s.arrived), len(s.sent))
	}
}

func TestTheRoundOfALongPastComesToEachCopyInProportion(t *testing.T) {
	s := newSite(t)
	s.Plan.SealAfter = 3 * time.Minute
	s.addHours(2 * mostReviewed)
	s.run(10 * time.Minute)
	s.sent = nil
	s.run(4*s.Plan.SealAfter + time.Second)
	checked := map[segment.ID]bool{}
	for _, q := range s.sent {
		if q.node == 0 && q.Check != nil {
			checked[q.Check.ID] = true
		}
	}
	if len(checked) != 2*mostReviewed {
		t.Errorf("it has checked %d copies of %d", len(checked), 2*mostReviewed)
	}
}

// addHours gives the holders so many small segments, and the site their entries.
func (s *site) addHours(hours int) {
	for hour := range hours {
		signed := fmt.Append(nil, hour)
		id := segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf(signed)
		for _, h := range s.holders {
			h.Put(id, signed)
		}
		s.Add(s.now, Entry{ID: id, Size: len(signed)}, false)
	}
}

// The time for a segment should not grow with the days.
func BenchmarkRefill(b *testing.B) {
	for _, days := range []int{30, 365, 3650} {
		b.Run(fmt.Sprint(days, "d"), func(b *testing.B) {
			for b.Loop() {
				s := newSite(b)
				s.addHours(24 * days)
				for len(s.arrived) < 24*days {
					s.run(time.Second)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*24*days), "µs/segment")
		})
	}
}

// A backlog's segments are old, so they come to lie before the round as it goes back in time.
func TestTheRoundEndsInTimeWhileABacklogAddsToIt(t *testing.T) {
	s := newSite(t)
	s.Plan.SealAfter = 2 * time.Minute
	s.addHours(400)
	s.run(time.Minute)
	var checkedAt []time.Duration
	for passed := time.Duration(0); len(checkedAt) < 2 && passed < time.Hour; passed += time.Second {
		if passed%(2*time.Second) == 0 {
			signed := fmt.Append(nil, passed)
			id := segment.IntervalAt(s.Plan, 1, s.Plan.IntervalPeriods()).IDOf(signed)
			for _, h := range s.holders {
				h.Put(id, signed)
			}
			s.Add(s.now, Entry{ID: id, Size: len(signed)}, false)
		}
		s.sent = nil
		s.run(time.Second)
		for _, q := range s.sent {
			if q.node == 0 && q.Check != nil && q.Check.ID.First == 0 {
				checkedAt = append(checkedAt, passed)
			}
		}
	}
	if len(checkedAt) < 2 || checkedAt[1]-checkedAt[0] > 2*s.Plan.SealAfter {
		t.Errorf("the oldest copy was checked at %v", checkedAt)
	}
}

// A link takes 20 checks a second. With this seal_after, a node has so many copies after about eight hours, or sooner with late readings.
func TestKnownIssueTheRoundRunsOverWithThousandsOfCopiesAndAShortSealAfter(t *testing.T) {
	s := newSite(t)
	s.Plan.SealAfter = time.Minute
	s.addHours(3000)
	s.run(10 * time.Minute)
	checked := map[segment.ID]bool{}
	checkedIn := func(span time.Duration) int {
		s.sent = nil
		s.run(span)
		for _, q := range s.sent {
			if q.node == 0 && q.Check != nil {
				checked[q.Check.ID] = true
			}
		}
		return len(checked)
	}
	inTime := checkedIn(2*s.Plan.SealAfter + time.Second)
	known.IssueIf(t, inTime < 3000, fmt.Sprintf("%d copies of 3,000 are checked in twice seal_after", inTime))
	if all := checkedIn(s.Plan.SealAfter); all != 3000 {
		t.Errorf("a minute later it has checked %d", all)
	}
}
