package catalog

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

func TestAnEmptyNodeGetsSeveralSegmentsARoundTrip(t *testing.T) {
	const segments = 60
	s := newSite(t)
	var entries []Entry
	for hour := range segments {
		signed := slices.Repeat([]byte{byte(hour)}, 100*(1+hour))
		e := Entry{ID: segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf(signed), Size: len(signed), Made: s.date()}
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

func TestANodeThatIsSilentIsSentOnlyOneWindow(t *testing.T) {
	s := newSite(t)
	s.tamper = func(int, *segment.Request, *segment.Reply) *segment.Reply { return nil }
	for hour := range 2 * segment.MaxAtOnce {
		e, signed := s.segment(hour, 1)
		s.Offer(s.now, e, signed)
	}
	s.run(steady.Timeout)
	if len(s.sent) != nodes*segment.MaxAtOnce {
		t.Errorf("%d requests", len(s.sent))
	}
}

// small files the entries of some small segments, which the process holds or else every node does.
func (s *site) small(count int, own bool) (entries []Entry) {
	for hour := range count {
		signed := []byte{byte(hour), byte(hour >> 8)}
		e := Entry{ID: segment.IntervalAt(s.Plan, (1+hour)%nodes, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf(signed), Size: len(signed), Made: s.date()}
		for _, h := range s.holders {
			h.Put(e.ID, signed)
		}
		if own {
			s.Store.Put(e.ID, signed)
		}
		s.Add(s.now, e, own)
		entries = append(entries, e)
	}
	return entries
}

func TestOnlySoManyTasksRunOnALinkAndOnlyOneListing(t *testing.T) {
	s := newSite(t)
	s.tamper = func(node int, _ *segment.Request, r *segment.Reply) *segment.Reply {
		jobs, listings := s.links[node].requests, 0
		for i, j := range jobs {
			if j.item == nil {
				listings++
			} else if slices.ContainsFunc(jobs[:i], func(other *request) bool { return other.item == j.item }) {
				t.Fatal("two tasks are about one segment")
			}
		}
		if len(jobs) > segment.MaxAtOnce || listings > 1 {
			t.Fatalf("%d tasks, of which %d are listings", len(jobs), listings)
		}
		return r
	}
	s.small(200, false)
	s.run(10 * time.Second)
	if empty := s.count(func(q sent) bool { return q.List == nil && q.Check == nil && q.Get == nil }); !s.AllRead(s.Subregions) || empty > 0 {
		t.Errorf("%d have arrived, and %d requests ask nothing", len(s.arrived), empty)
	}
}

func TestListedCopiesAreCheckedAtALimitedPaceAndOnce(t *testing.T) {
	s := newSite(t)
	s.small(200, true)
	s.run(3 * time.Second)
	checks := func() int { return s.count(func(q sent) bool { return q.Check != nil }) }
	if checks() > 4*checksPerSecond+nodes {
		t.Errorf("%d checks in 3 s", checks())
	}
	if s.run(30 * time.Second); checks() < 200*nodes || checks() > 205*nodes {
		t.Errorf("%d checks in all", checks())
	}
}

func TestTheRoundComesToEachCopyInTurnWithinTwiceTheSealingAge(t *testing.T) {
	for _, settles := range []bool{true, false} {
		s := newSite(t)
		s.Plan.SealAfter = 10 * time.Second
		entries := s.small(10, true)
		if !settles {
			lost, _ := s.segment(20, 1)
			s.Add(s.now, lost, false)
		}
		s.run(5 * time.Second)
		s.sent = nil
		s.run(2*s.Plan.SealAfter + time.Second)
		for _, e := range entries {
			if checks := s.count(func(q sent) bool { return q.node == 0 && q.Check != nil && q.Check.ID == e.ID }); checks == 0 || checks > 2 {
				t.Errorf("settles: %v; a copy is checked %d times", settles, checks)
			}
		}
	}
}

func TestAReplyWithoutItsSerialOrFromAnotherNodeIsNoReply(t *testing.T) {
	s, e := settled(t)
	s.tamper = func(node int, _ *segment.Request, r *segment.Reply) *segment.Reply {
		s.Take(s.now, message.StorageAddr(node), new(segment.Reply))
		s.Take(s.now, message.StorageAddr(node+1), &segment.Reply{Serial: r.Serial})
		return r
	}
	if s.run(time.Minute); s.blamed() != nil {
		t.Errorf("it blames %v", s.blamed())
	}
	s.expectSafe(e, true)
}

func TestANodeIsBlamedForACopyThatItOnlyListsOrThatItAltersUnasked(t *testing.T) {
	for name, harm := range map[string]func(*site, Entry){
		"listed": func(s *site, _ Entry) {
			s.tamper = func(node int, q *segment.Request, r *segment.Reply) *segment.Reply {
				if node == 0 && q.List != nil {
					s.wipe(0)
				}
				return r
			}
			s.links[0].reviewAt = steady.Never
		},
		"altered": func(s *site, e Entry) { s.holders[0].Put(e.ID, []byte{1}) },
	} {
		s := newSite(t)
		harm(s, s.small(1, true)[0])
		if s.run(2 * time.Second); !slices.Equal(s.blamed(), []int{0}) {
			t.Errorf("%s: it blames %v", name, s.blamed())
		}
	}
}

func TestAFalseFetchGoesAtOnceToAnotherNodeAndItsSenderRests(t *testing.T) {
	s := newSite(t)
	e := s.small(1, false)[0]
	s.holders[0].Put(e.ID, []byte{9, 9})
	s.run(time.Second)
	if asked := s.count(func(q sent) bool { return q.node == 0 }); len(s.arrived) != 1 || asked != 2 {
		t.Errorf("%d have arrived, and the liar has had %d requests", len(s.arrived), asked)
	}
}

func TestReadingsAreFetchedBeforeNewerEvidence(t *testing.T) {
	s := newSite(t)
	readings, evidence := s.elsewhere(1, 1), s.elsewhere(2, 2)
	evidence.Evidence, s.down[1], s.down[2] = true, true, true
	s.Add(s.now, readings, false)
	s.Add(s.now, evidence, false)
	s.run(steady.Patience)
	if !slices.Equal(s.arrived, []segment.ID{readings.ID, evidence.ID}) {
		t.Errorf("arrived %v", s.arrived)
	}
}

func TestTheNewestOfAnySubregionIsFetchedFirstAndFromFewNodesAtOnce(t *testing.T) {
	s := newSite(t)
	entries := s.small(30, false)
	s.run(2 * step)
	first := slices.DeleteFunc(slices.Clone(s.sent), func(q sent) bool { return q.Get == nil })
	asked := map[int]bool{}
	for i, q := range first {
		if asked[q.node] = true; q.Get.ID != entries[len(entries)-1-i].ID {
			t.Errorf("fetch %d is of %v", i, q.Get.ID.Interval)
		}
	}
	if len(asked) == 0 || len(asked) > maxTurns {
		t.Errorf("it fetches from %v", asked)
	}
}

func TestANewSegmentDoesNotWaitForEvidenceThatIsBeingFetched(t *testing.T) {
	s := newSite(t)
	for hour := range 20 {
		evidence := s.elsewhere(hour, 1)
		evidence.Evidence = true
		s.Add(s.now, evidence, false)
	}
	s.run(5 * step)
	signed := []byte{1}
	s.Offer(s.now, Entry{ID: segment.IntervalAt(s.Plan, 1, 0).IDOf(signed), Size: len(signed), Made: s.date()}, signed)
	if s.run(3 * step); len(s.stored) != 1 || len(s.arrived) > 0 {
		t.Errorf("%d are stored, and %d have arrived", len(s.stored), len(s.arrived))
	}
}

func TestAnEmptyNodeIsSentReadingsBeforeEvidence(t *testing.T) {
	const each = 20
	s := newSite(t)
	for hour := range 2 * each {
		signed := []byte{byte(hour)}
		id := segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf(signed)
		s.Store.Put(id, signed)
		s.Add(s.now, Entry{ID: id, Size: 1, Made: s.date(), Evidence: hour < each}, true)
	}
	s.run(steady.Patience)
	puts := slices.DeleteFunc(slices.Clone(s.sent), func(q sent) bool { return q.node != 0 || q.Put == nil })
	if len(puts) != 2*each || slices.ContainsFunc(puts[:each], func(q sent) bool { return q.Put.Bytes[0] < each }) {
		t.Errorf("%d were sent, or evidence came among the first", len(puts))
	}
}

func TestACopyThatIsMendedInPassingIsStillReported(t *testing.T) {
	s := newSite(t)
	e, signed := s.segment(1, 1)
	s.holders[0].Put(e.ID, signed)
	s.holders[1].Put(e.ID, signed[1:])
	s.Offer(s.now, e, signed)
	s.run(steady.Patience)
	if len(s.stored) != 1 || !slices.Equal(s.blamed(), []int{1}) {
		t.Errorf("%d are stored, and it blames %v", len(s.stored), s.blamed())
	}
}

func TestTheRoundOfReviewsOnALongLinkStarvesNoOtherWork(t *testing.T) {
	s := newSite(t)
	s.Plan.SealAfter = 10 * time.Second
	s.small(400, true)
	s.run(time.Minute)
	trips := func(count int) {
		for range count {
			s.now = s.now.Add(time.Second - step)
			s.run(step)
		}
	}
	trips(3)
	e := s.elsewhere(500, 1)
	s.Add(s.now, e, false)
	if trips(20); !slices.Contains(s.arrived, e.ID) {
		t.Fatal("a segment is not fetched")
	}
	s.wipe(0)
	s.Restarted(0, 1)
	if trips(20); !s.has(0, e) {
		t.Error("an empty node is not sent the newest segment")
	}
}

func TestANodeThatCatchesUpGetsDraftsSlowlyButGetsThem(t *testing.T) {
	const drafts = 5
	s := newSite(t)
	s.catchingUp[0] = true
	s.run(step)
	for hour := range drafts {
		e, signed := s.segment(hour, 1)
		s.Offer(s.now, e, signed)
	}
	if s.run(steady.Patience); len(s.stored) != 1 {
		t.Errorf("%d drafts have come at once", len(s.stored))
	}
	if s.run(drafts * steady.Patience); len(s.stored) != drafts {
		t.Errorf("%d drafts have come in the end", len(s.stored))
	}
}
