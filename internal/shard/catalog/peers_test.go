package catalog

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// replicas returns the first of eight processes, which leads.
func replicas(t *testing.T) *site {
	s := newSite(t)
	for range 7 {
		s.join()
	}
	return s
}

// file gives every process an entry, as the office log would.
func (n *network) file(e Entry) {
	for _, s := range n.sites {
		s.Add(n.now, e, false)
	}
}

// crossed returns the bytes of segments that have gone to a node, and the pieces that have been fetched from it.
func (n *network) crossed(node int) (put, gets int) {
	for _, q := range n.sent {
		switch {
		case q.node != node:
		case q.Put != nil:
			put += len(q.Put.Bytes)
		case q.Get != nil:
			gets++
		}
	}
	return put, gets
}

func (n *network) expectSafeEverywhere(e Entry) {
	n.Helper()
	for _, s := range n.sites {
		if s.dead {
			continue
		}
		if s.expectSafe(e, true); !slices.Contains(s.arrived, e.ID) || !s.Holds(1, 2, e.Made) {
			n.Fatalf("%v has read %v", s.addr, s.arrived)
		}
	}
}

func TestANewSegmentCrossesEachLinkOnceWhoeverMakesIt(t *testing.T) {
	for _, maker := range []int{0, 5} {
		s := replicas(t).sites[maker]
		s.Stored = s.file
		e, signed := s.segment(1, 1)
		s.Offer(s.now, e, signed)
		s.run(5 * time.Second)
		s.expectSafeEverywhere(e)
		for node := range nodes {
			if put, gets := s.crossed(node); put != len(signed) || gets != 0 {
				t.Errorf("%d bytes went to storage %d, and %d pieces came back", put, node, gets)
			}
		}
		s.sent = nil
		if s.run(time.Minute); len(s.sent) == 0 || s.count(func(q sent) bool { return q.from != s.leader }) > 0 {
			t.Errorf("of %d reviews, not all are the leader's", len(s.sent))
		}
	}
}

func TestEmptyReplicasFetchASegmentOnceBetweenThem(t *testing.T) {
	s := replicas(t)
	e := s.elsewhere(1, 1)
	s.file(e)
	s.run(2 * steady.Patience)
	s.expectSafeEverywhere(e)
	if gets := s.count(func(q sent) bool { return q.Get != nil }); gets != e.Size/segment.PieceSize+1 {
		t.Errorf("%d pieces were fetched", gets)
	}
}

func TestAnEmptyLeaderGetsSegmentsFromAPeerAndRefillsAnEmptyNodeOnce(t *testing.T) {
	s := replicas(t)
	e, signed := s.segment(1, 1)
	s.holders[0].Put(e.ID, signed)
	s.sites[7].Store.Put(e.ID, signed)
	s.sites[7].Add(s.now, e, true)
	s.file(e)
	s.sites[7].arrived = append(s.sites[7].arrived, e.ID)
	s.run(2 * steady.Patience)
	s.expectSafeEverywhere(e)
	for node, want := range []int{0, e.Size, e.Size} {
		if put, gets := s.crossed(node); put != want || gets != 0 {
			t.Errorf("%d bytes went to storage %d, and %d pieces came back", put, node, gets)
		}
	}
}

func TestANewLeaderGoesOnWhereTheLastStopped(t *testing.T) {
	s := replicas(t)
	e := s.elsewhere(1, 1)
	s.file(e)
	s.run(2 * steady.Patience)
	s.wipe(2)
	for put := 0; put < e.Size/2; put, _ = s.crossed(2) {
		s.run(step)
	}
	s.sites[3].expectSafe(e, false)
	s.dead, s.leader = true, 1
	s.run(2 * time.Second)
	s.expectSafeEverywhere(e)
	if put, _ := s.crossed(2); put > e.Size+segment.PieceSize || s.count(func(q sent) bool { return q.from == 1 && q.List != nil }) > 0 {
		t.Errorf("%d bytes were sent, or the copies were listed again", put)
	}
}

func TestAPeersWordCountsOnlyForTheStartOfTheNodeThatItIsAbout(t *testing.T) {
	s := newSite(t)
	follower, e := s.join(), s.elsewhere(1, 1)
	s.file(e)
	s.run(2 * steady.Patience)
	follower.Restarted(2, 7)
	follower.TakeCopies(s.now, s.addr, &message.Copies{Node: 2, IDs: []segment.ID{e.ID}, States: []uint8{uint8(proven)}})
	s.run(steady.Patience)
	follower.expectSafe(e, false)
	s.Restarted(2, 7)
	s.run(time.Second)
	follower.expectSafe(e, true)
}

func TestAProcessThatStartsLateLearnsOfEveryCopyFromTheLeader(t *testing.T) {
	s := newSite(t)
	entries := s.small(5*segment.MaxListed, true)
	s.run(30 * time.Second)
	late := s.join()
	for _, e := range entries {
		late.Store.Put(e.ID, s.Store.Get(e.ID))
		late.Add(s.now, e, true)
	}
	s.run(time.Second)
	for _, e := range entries {
		late.expectSafe(e, true)
	}
	if asked := s.count(func(q sent) bool { return q.from == 1 }); asked > 0 {
		t.Errorf("it sent the nodes %d requests", asked)
	}
}

func TestEveryReplicaGivesUpALostSegmentAndTakesItBack(t *testing.T) {
	s := replicas(t)
	e, signed := s.segment(1, 1)
	s.holders[0].Put(e.ID, signed[1:])
	s.file(e)
	s.run(steady.Seldom + steady.Patience)
	for _, each := range s.sites {
		if len(each.GiveUp(s.now, 1)) != 1 {
			t.Errorf("%v still waits for it", each.addr)
		}
	}
	s.holders[2].Put(e.ID, signed)
	s.run(steady.Stall + 3*steady.Patience)
	s.expectSafeEverywhere(e)
}

func TestAFollowerFindsItsOwnAlteredCopy(t *testing.T) {
	s := newSite(t)
	follower, e := s.join(), s.elsewhere(1, 1)
	s.file(e)
	s.run(2 * steady.Patience)
	follower.Store.Put(e.ID, []byte{1})
	if s.run(time.Minute); follower.damage == nil || s.damage != nil {
		t.Errorf("the follower's damage is %v, and the leader's %v", follower.damage, s.damage)
	}
}

func TestANodeCannotDrawMoreThanTheSegmentFromOneOffer(t *testing.T) {
	for _, want := range []int{-1, 0, 1, 1 << 40} {
		s := newSite(t)
		s.tamper = func(_ int, _ *segment.Request, r *segment.Reply) *segment.Reply {
			return &segment.Reply{Serial: r.Serial, Want: want}
		}
		e, signed := s.segment(1, 1)
		s.Offer(s.now, e, signed)
		s.run(steady.Patience)
		if put, _ := s.crossed(0); put > segment.PieceSize || len(s.blamed()) != nodes || s.stored != nil {
			t.Errorf("by wanting %d it draws %d bytes, and %v are blamed", want, put, s.blamed())
		}
	}
}

// After an outage both replicas seal the same readings at once.
func TestANodeIsNotBlamedForAReplyThatAPeersDeliveryOvertook(t *testing.T) {
	s := replicas(t)
	e, signed := s.segment(1, 1)
	s.run(step)
	s.tamper = func(node int, q *segment.Request, reply *segment.Reply) *segment.Reply {
		if q.Check != nil && q.Put == nil && !s.has(node, e) {
			s.holders[node].Put(e.ID, signed)
			s.TakeCopies(s.now, s.sites[1].addr, &message.Copies{Node: node, IDs: []segment.ID{e.ID}, States: []uint8{uint8(proven)}})
		}
		return reply
	}
	s.Offer(s.now, e, signed)
	if s.run(5 * time.Second); s.blamed() != nil || len(s.stored) != 1 {
		t.Errorf("it blames %v, and has stored %v", s.blamed(), s.stored)
	}
}
