package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

const (
	step  = 100 * time.Millisecond
	nodes = 3
)

// network is three storage nodes, which all hold subregion 1, and some control processes.
type network struct {
	testing.TB
	now     steady.Time
	sites   []*site
	holders [nodes]*segment.Holder
	down    [nodes]bool
	// catchingUp is for each route.
	catchingUp [nodes]bool
	// leader leads every node.
	leader int
	// tamper may change or drop (nil) each reply of a node.
	tamper   func(node int, q *segment.Request, reply *segment.Reply) *segment.Reply
	expiring bool
	// sent has gone to the nodes, and mail is on its way to anyone.
	sent []sent
	mail []func()
}

// site is one process's catalog of the three subregions.
type site struct {
	*network
	*Catalog
	addr    message.Addr
	dead    bool
	stored  []Entry
	arrived []segment.ID
	damage  error
}

type sent struct {
	from, node int
	*segment.Request
}

// watched notes damage, and lets the process go on.
type watched struct {
	disk.Disk
	damage *error
}

func (w watched) Damaged(cause error) { *w.damage = cause }

// newSite returns the first process of a network.
func newSite(t testing.TB) *site {
	n := &network{TB: t, now: steady.Start}
	for node := range nodes {
		n.wipe(node)
	}
	return n.join()
}

func (n *network) join() *site {
	plan, err := roster.NewPlan(roster.DefaultConfig(1.8e18, nodes))
	if err != nil {
		n.Fatal(err)
	}
	s := &site{network: n, addr: message.ControlAddr(len(n.sites))}
	s.Catalog = New(Options{Plan: plan, Faulted: func(int) {}, Subregions: roster.Span{Last: nodes - 1}, Random: rand.NewChaCha8([32]byte{byte(len(n.sites))}),
		Store: segment.Store{Disk: watched{disk.NewMemory(), &s.damage}}, Out: s, Peers: s.others,
		Stored:   func(e Entry) { s.stored = append(s.stored, e) },
		Arrived:  func(e Entry) { s.arrived = append(s.arrived, e.ID) },
		Expiring: func(segment.ID) bool { return n.expiring }})
	n.sites = append(n.sites, s)
	return s
}

func (s *site) others(int) (alive []message.Addr) {
	for _, other := range s.sites {
		if other != s && !other.dead {
			alive = append(alive, other.addr)
		}
	}
	return alive
}

func (s *site) date() roster.Time { return s.Plan.Start.Add(24*time.Hour + s.now.Sub(steady.Start)) }

func (n *network) wipe(node int) {
	n.holders[node] = segment.NewHolder(segment.Store{Disk: disk.NewMemory()})
}

func (s *site) Send(to message.Addr, m *message.Message) {
	if to.Role == message.Storage {
		s.sent = append(s.sent, sent{s.addr.Index, to.Index, m.SegmentRequest})
	}
	s.mail = append(s.mail, func() {
		switch {
		case s.dead:
		case to.Role == message.Storage:
			reply := s.holders[to.Index].Serve(m.SegmentRequest)
			if s.tamper != nil {
				reply = s.tamper(to.Index, m.SegmentRequest, reply)
			}
			if reply != nil {
				s.Take(s.now, to, reply)
			}
		case m.SegmentRequest != nil:
			s.sites[to.Index].Serve(s.addr, m.SegmentRequest)
		case m.SegmentReply != nil:
			s.sites[to.Index].Take(s.now, s.addr, m.SegmentReply)
		default:
			s.sites[to.Index].TakeCopies(s.now, s.addr, m.Copies)
		}
	})
}

// run lets time pass. Each request to a node is answered a step after it was sent.
func (n *network) run(d time.Duration) {
	for end := n.now.Add(d); n.now < end; {
		n.now = n.now.Add(step)
		mail := n.mail
		n.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for i, s := range n.sites {
			for node := range nodes + 1 {
				route := Route{Working: !s.dead, Up: node < nodes && !n.down[node], CatchingUp: node < nodes && n.catchingUp[node]}
				if i != n.leader {
					route.Leader = &n.sites[n.leader].addr
				}
				s.Tend(n.now, node, route)
			}
		}
	}
}

// segment returns a segment of subregion 1 and the given hour, which takes several pieces to send.
func (s *site) segment(hour int, content byte) (Entry, codec.Signed) {
	signed := slices.Repeat([]byte{content}, 150_000)
	interval := segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods())
	return Entry{ID: interval.IDOf(signed), Size: len(signed), Made: s.date()}, signed
}

// elsewhere returns the entry of a segment that another process has brought to the holders.
func (s *site) elsewhere(hour int, content byte) Entry {
	e, signed := s.segment(hour, content)
	for _, h := range s.holders {
		h.Put(e.ID, signed)
	}
	return e
}

// settled returns a site with one segment, which has been read and proven.
func settled(t *testing.T) (*site, Entry) {
	s := newSite(t)
	e := s.elsewhere(1, 1)
	s.Add(s.now, e, false)
	s.run(3 * time.Second)
	s.expectSafe(e, true)
	return s, e
}

func (s *site) expectSafe(e Entry, want bool) {
	s.Helper()
	if made, safe := s.Safe(e.ID.Interval, s.Arrivals(), s.now); safe != want || safe && made != e.Made {
		s.Fatalf("safe: %v, as of %v", safe, made)
	}
}

func (s *site) has(node int, e Entry) bool { return e.ID.Names(s.holders[node].Get(e.ID)) }

func (s *site) blamed() (blamed []int) {
	for node := range nodes + 1 {
		if s.FaultAt(node) != 0 {
			blamed = append(blamed, node)
		}
	}
	return blamed
}

func (s *site) count(is func(sent) bool) int {
	return len(slices.DeleteFunc(slices.Clone(s.sent), func(q sent) bool { return !is(q) }))
}

func TestASegmentIsStoredOnlyOnceEveryHolderHasShownIt(t *testing.T) {
	s := newSite(t)
	s.down[2] = true
	e, signed := s.segment(1, 1)
	s.Offer(s.now, e, signed)
	s.run(30 * time.Second)
	if s.stored != nil || !s.Drafting(1) || s.Drafting(0) || !s.has(0, e) || !s.has(1, e) || s.has(2, e) || !s.Holds(1, 2, s.date()) {
		t.Fatalf("with a holder down, it has stored %v", s.stored)
	}
	s.down[2] = false
	s.run(3 * time.Second)
	if !slices.Equal(s.stored, []Entry{e}) || s.arrived != nil || !s.has(2, e) {
		t.Fatalf("stored %v, arrived %v", s.stored, s.arrived)
	}
	s.Add(s.now, e, false)
	if _, safe := s.Safe(e.ID.Interval, s.Arrivals(), s.now-1); safe {
		t.Error("it is safe before its entry was known")
	}
	s.expectSafe(e, true)
	s.run(time.Minute)
	if len(s.stored) != 1 || len(s.arrived) != 1 || s.Drafting(1) || s.blamed() != nil || !s.AllRead(s.Subregions) {
		t.Errorf("stored %v, arrived %v, blamed %v", s.stored, s.arrived, s.blamed())
	}
}

func TestAHoldersWordIsNoProof(t *testing.T) {
	var earlier *segment.Reply
	for name, lie := range map[string]func(*segment.Reply) *segment.Reply{
		"no fingerprint": func(r *segment.Reply) *segment.Reply { return &segment.Reply{Serial: r.Serial, Held: r.Held} },
		"another serial": func(r *segment.Reply) *segment.Reply { r.Serial++; return r },
		"an earlier fingerprint": func(r *segment.Reply) *segment.Reply {
			r.Fingerprint = earlier.Fingerprint
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, e := settled(t)
			for earlier = nil; earlier == nil; s.run(step) {
				s.tamper = func(_ int, _ *segment.Request, r *segment.Reply) *segment.Reply {
					if r.Fingerprint != nil {
						earlier = r
					}
					return r
				}
			}
			s.tamper = func(node int, _ *segment.Request, r *segment.Reply) *segment.Reply {
				if node == 2 {
					return lie(r)
				}
				return r
			}
			s.Restarted(2, 0)
			for range 300 {
				s.expectSafe(e, false)
				s.run(step)
			}
			s.tamper = nil
			s.run(steady.Timeout + steady.Patience)
			s.expectSafe(e, true)
		})
	}
}

func TestAHolderThatKeepsNothingIsBlamedAndRested(t *testing.T) {
	s := newSite(t)
	s.tamper = func(_ int, _ *segment.Request, r *segment.Reply) *segment.Reply { s.wipe(2); return r }
	e, signed := s.segment(1, 1)
	s.Offer(s.now, e, signed)
	s.run(2*steady.Patience + time.Second)
	tries := s.count(func(q sent) bool { return q.node == 2 && q.Put != nil && q.Put.Offset == 0 })
	if tries != 3 || !slices.Equal(s.blamed(), []int{2}) || s.stored != nil {
		t.Errorf("after %d tries it blames %v", tries, s.blamed())
	}
	s.tamper = nil
	s.run(2 * steady.Patience)
	if others := s.count(func(q sent) bool { return q.node != 2 && q.Put != nil && q.Put.Offset == 0 }); len(s.stored) != 1 || others != 2 {
		t.Errorf("once it keeps them, %v is stored, and the others have been sent %d", s.stored, others)
	}
}

func TestALostCopyIsRepairedAndBlamedUnlessItHasAnExcuse(t *testing.T) {
	for name, tc := range map[string]struct {
		harm   func(*site, Entry)
		blamed []int
	}{
		"lost":     {func(s *site, _ Entry) { s.wipe(0) }, []int{0}},
		"altered":  {func(s *site, e Entry) { s.holders[0].Put(e.ID, []byte{1}) }, []int{0}},
		"new disk": {func(s *site, _ Entry) { s.wipe(0); s.Restarted(0, 0); s.Restarted(nodes, 0) }, nil},
		"expiring": {func(s *site, _ Entry) { s.wipe(0); s.expiring = true }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, e := settled(t)
			tc.harm(s, e)
			s.run(time.Minute)
			if !s.has(0, e) || !slices.Equal(s.blamed(), tc.blamed) || len(s.arrived) != 1 || s.stored != nil {
				t.Errorf("repaired: %v; blamed: %v", s.has(0, e), s.blamed())
			}
			s.expectSafe(e, true)
		})
	}
}

func TestACopyThatIsBeingRepairedDoesNotCount(t *testing.T) {
	s, e := settled(t)
	s.tamper = func(_ int, _ *segment.Request, r *segment.Reply) *segment.Reply { s.wipe(0); return r }
	s.run(30 * time.Second)
	s.expectSafe(e, false)
	rank := slices.Index(s.Plan.Holders(1), 0)
	if s.Holds(1, rank, e.Made) || !s.Holds(1, rank, e.Made-1) || !s.Holds(1, 0, e.Made) {
		t.Error("the wrong holders are said to have it")
	}
}

func TestItsOwnAlteredCopyStopsTheProcessAndBlamesNobody(t *testing.T) {
	for _, expiring := range []bool{false, true} {
		s, e := settled(t)
		s.expiring = expiring
		s.Store.Put(e.ID, []byte{1})
		s.run(time.Minute)
		if (s.damage == nil) != expiring || s.blamed() != nil || !s.has(0, e) {
			t.Errorf("expiring: %v; damage: %v; blamed: %v", expiring, s.damage, s.blamed())
		}
	}
}

func TestOnlyTheVeryBytesOfASegmentArrive(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"altered": func(b []byte) []byte { return append([]byte{0}, b[1:]...) },
		"short":   func(b []byte) []byte { return b[:len(b)-1] },
		"long":    func(b []byte) []byte { return append(b, b...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			e, signed := s.segment(1, 1)
			s.holders[0].Put(e.ID, signed)
			s.tamper = func(node int, q *segment.Request, r *segment.Reply) *segment.Reply {
				if q.Get != nil && node == 0 {
					r.Bytes = harm(slices.Clone(r.Bytes))
				}
				return r
			}
			s.Add(s.now, e, false)
			s.run(time.Minute)
			if s.arrived != nil || s.Store.Has(e.ID) || !slices.Equal(s.blamed(), []int{0}) || s.damage != nil {
				t.Fatalf("arrived %v, blamed %v, damage %v", s.arrived, s.blamed(), s.damage)
			}
			s.holders[1].Put(e.ID, signed) // as another process would
			s.run(time.Minute)
			if len(s.arrived) != 1 || !e.ID.Names(s.Store.Get(e.ID)) || !s.has(2, e) {
				t.Errorf("arrived %v", s.arrived)
			}
		})
	}
}

func TestAStalledFetchHoldsASegmentUpOnlyForAWhile(t *testing.T) {
	s := newSite(t)
	s.tamper = func(node int, q *segment.Request, r *segment.Reply) *segment.Reply {
		if q.Get != nil && node == 0 {
			return nil
		}
		return r
	}
	s.Add(s.now, s.elsewhere(1, 1), false)
	s.run(steady.Patience)
	if fetches := s.count(func(q sent) bool { return q.Get != nil }); fetches != 1 {
		t.Errorf("%d fetches at once", fetches)
	}
	s.run(2 * time.Second)
	if len(s.arrived) != 1 {
		t.Errorf("arrived %v", s.arrived)
	}
}

func TestASegmentThatOnlyTheProcessHasGoesBackToItsHolders(t *testing.T) {
	s := newSite(t)
	e, signed := s.segment(1, 1)
	s.Store.Put(e.ID, signed)
	s.Add(s.now, e, false)
	s.run(3 * time.Second)
	s.expectSafe(e, true)
	if len(s.arrived) != 1 || !s.has(0, e) || !s.has(1, e) || !s.has(2, e) {
		t.Errorf("arrived %v", s.arrived)
	}
}

func TestSegmentsAreFetchedNewestFirstAndOnce(t *testing.T) {
	s := newSite(t)
	s.down = [nodes]bool{true, false, true}
	var want []segment.ID
	for hour := 9; hour >= 0; hour-- {
		want = append(want, s.elsewhere(hour, 1).ID)
	}
	for _, i := range rand.Perm(len(want)) {
		s.Add(s.now, s.elsewhere(i, 1), false)
	}
	s.run(10 * time.Second)
	s.down = [nodes]bool{}
	s.run(10 * time.Second)
	if fetches := s.count(func(q sent) bool { return q.Get != nil && q.Get.Offset == 0 }); !slices.Equal(s.arrived, want) || fetches != len(want) {
		t.Errorf("%d fetches brought %v", fetches, s.arrived)
	}

	// The round comes to every copy.
	s.wipe(2)
	s.run(3 * time.Minute)
	if slices.ContainsFunc(want, func(id segment.ID) bool { return !s.holders[2].Has(id) }) {
		t.Error("a lost copy was never found")
	}
}

func TestWhatIsUnreadIsKnownByTimeAndPlace(t *testing.T) {
	s := newSite(t)
	all, hour := s.Subregions, func(h int) roster.Time { return s.Plan.Start.Add(time.Duration(h) * time.Hour) }
	expect := func(where roster.Span, madeBy, wantFrom, wantUntil roster.Time) {
		t.Helper()
		if from, until := s.Unread(where, madeBy); from != wantFrom || until != wantUntil {
			t.Errorf("%v to %v is unread, not %v to %v", from, until, wantFrom, wantUntil)
		}
	}
	read, twin, early, late := s.elsewhere(1, 1), s.elsewhere(1, 2), s.elsewhere(3, 1), s.elsewhere(5, 1)
	twin.Made--
	late.Made++
	s.Store.Put(read.ID, s.holders[0].Get(read.ID))
	s.Add(s.now, read, true)
	if expect(all, roster.Never, 0, 0); !s.AllRead(all) || s.arrived != nil {
		t.Error("an adopted segment is unread")
	}
	s.Add(s.now, early, false)
	s.Add(s.now, late, false)
	if s.AllRead(all) || !s.AllRead(roster.Span{}) || s.IntervalRead(early.ID.Interval) || !s.IntervalRead(read.ID.Interval) {
		t.Error("the wrong segments are unread")
	}
	expect(all, early.Made-1, 0, 0)
	expect(all, early.Made, hour(3), hour(4))
	expect(all, late.Made, hour(3), hour(6))
	expect(roster.Span{}, late.Made, 0, 0)

	// Another replica filed it earlier, and says more of it.
	late.Made, late.Spare = early.Made-1, true
	s.Add(s.now, late, false)
	expect(all, late.Made, hour(5), roster.Never)

	s.Add(s.now, twin, false)
	if s.IntervalRead(read.ID.Interval) {
		t.Error("one segment of a span stands for both")
	}
	s.run(5 * time.Second)
	s.expectSafe(read, true)
	if !s.AllRead(all) {
		t.Error("some are still unread")
	}
}

func TestSealingWhatAnotherReplicaHasSealedIsReadingIt(t *testing.T) {
	s := newSite(t)
	e, signed := s.segment(1, 1)
	s.Add(s.now, e, false)
	s.Offer(s.now, e, signed)
	if len(s.arrived) != 1 || s.Drafting(1) || !s.AllRead(s.Subregions) {
		t.Errorf("arrived %v", s.arrived)
	}
}

func TestAnExpiredSegmentIsForgottenForGood(t *testing.T) {
	s := newSite(t)
	e := s.elsewhere(1, 1)
	s.Expire(nodes, roster.MaxPeriods)
	s.Expire(1, e.ID.Last)
	s.Add(s.now, e, false)
	s.Expire(1, e.ID.Last)
	if s.AllRead(s.Subregions) {
		t.Fatal("it expired before its last period")
	}
	s.run(2 * step) // a fetch is under way
	s.Expire(1, e.ID.Last+1)
	s.Expire(1, 0)
	s.Add(s.now, e, false)
	s.run(time.Minute)
	if !s.AllRead(s.Subregions) || !s.IntervalRead(e.ID.Interval) || s.arrived != nil || s.Store.Has(e.ID) || s.blamed() != nil {
		t.Errorf("arrived %v, blamed %v", s.arrived, s.blamed())
	}
}

func TestASegmentMayExpireDuringItsCheck(t *testing.T) {
	s, e := settled(t)
	s.tamper = func(_ int, _ *segment.Request, r *segment.Reply) *segment.Reply {
		s.Expire(1, e.ID.Last+1)
		s.Store.Expire(1, e.ID.Last+1)
		return r
	}
	s.run(time.Minute)
	if s.damage != nil || s.blamed() != nil {
		t.Errorf("damage %v, blamed %v", s.damage, s.blamed())
	}
}

func TestASettledCatalogAsksLittle(t *testing.T) {
	s, _ := settled(t)
	before := len(s.sent)
	s.run(10 * steady.Stall)
	if asked := len(s.sent) - before; asked == 0 || asked > 10*nodes {
		t.Errorf("%d requests", asked)
	}
}

func TestASegmentIsLostOnlyOnceEveryHolderHasFailedToSupplyIt(t *testing.T) {
	s := newSite(t)
	e, signed := s.segment(1, 1)
	s.holders[0].Put(e.ID, signed[1:]) // rotten
	s.down[2] = true
	s.Add(s.now, e, false)
	if s.run(2 * steady.Seldom); s.GiveUp(s.now, 1) != nil {
		t.Fatal("it is lost while a holder is down")
	}
	s.down[2] = false
	if s.run(steady.Seldom / 2); s.GiveUp(s.now, 1) != nil || s.Lost(1) != nil {
		t.Fatal("it is lost at once")
	}
	s.run(steady.Seldom)
	if len(s.GiveUp(s.now, 1)) != 1 || s.GiveUp(s.now, 1) != nil || len(s.Lost(1)) != 1 || !s.IntervalRead(e.ID.Interval) {
		t.Fatalf("lost are %v", s.Lost(1))
	}
	if s.Offer(s.now, e, signed); s.Lost(1) != nil || len(s.arrived) != 1 {
		t.Error("sealing the same again does not bring it back")
	}
}

// Late readings can add a segment to an old interval in every round.
func TestADeletionWaitsOnlyForTheSegmentsThatItsCheckHadRead(t *testing.T) {
	s, e := settled(t)
	checked, ripe := s.Arrivals(), s.now
	s.run(time.Second)
	s.Add(s.now, s.elsewhere(1, 2), false)
	s.run(3 * time.Second)
	if _, safe := s.Safe(e.ID.Interval, checked, ripe); !safe {
		t.Error("it waits for a later segment")
	}
	if _, safe := s.Safe(e.ID.Interval, s.Arrivals(), ripe); safe {
		t.Error("a later check does not wait for it")
	}
	s.Add(s.now, e, false)
	if _, safe := s.Safe(e.ID.Interval, checked, ripe); safe {
		t.Error("an entry that is filed again is passed over")
	}
}
