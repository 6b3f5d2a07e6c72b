package control

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

// The limits that package history keeps to.
const (
	ripeAfter     = 10 * time.Second
	reportFor     = time.Minute
	evidenceBytes = 256 << 10
	stalledAges   = 6
	sealingCause  = "sealing"
)

// sealing is a rig whose storage nodes hold every log, and keep the segments that they are sent.
type sealing struct {
	*rig
	holders map[int]*segment.Holder
	// ripe is the logs as they last ripened.
	ripe []signedlog.Vector
}

func newSealing(t *testing.T, adjust ...func(*roster.Config)) *sealing {
	s := &sealing{rig: newRig(t, append(adjust, func(c *roster.Config) { c.SealAfter = time.Minute })...), holders: map[int]*segment.Holder{}}
	for _, node := range s.layout.nodes {
		s.holders[node.addr.Index] = segment.NewHolder(segment.Store{Disk: disk.NewMemory()})
		for _, h := range node.holders {
			h.readAsOf(1)
		}
	}
	return s
}

// holdAll has every holder claim all the readings, and returns those logs' positions.
func (s *sealing) holdAll() (held []signedlog.Vector) {
	for _, sub := range s.layout.subregions {
		held = append(held, sub.data.Vector())
		for _, h := range sub.holders {
			h.data.Claim(catchup.Holding(sub.data))
		}
	}
	return held
}

// ripen lets as much time pass as new batches must be held for.
func (s *sealing) ripen() {
	held := s.holdAll()
	for i := 0; i < 2 && !reflect.DeepEqual(held, s.ripe); i++ {
		s.after(ripeAfter)
		for _, sub := range s.layout.subregions {
			s.history.Expire(sub.view, 0)
		}
	}
	s.ripe = held
}

// run lets seconds pass, in which all that is logged is ripe.
func (s *sealing) run(seconds int) {
	s.ripen()
	for range seconds {
		s.after(time.Second)
		s.holdAll()
		for range beats {
			s.history.Beat()
			parttest.Finish(func() (func(), bool) { return s.history.Seal(s.Plan.PeriodStart(60)) })
		}
		s.tendCopies()
	}
}

func (s *sealing) tendCopies() {
	for _, node := range s.layout.nodes {
		s.Node.tendCopies(node)
	}
	for ; len(s.sent) > 0; s.sent = s.sent[1:] {
		if m := s.sent[0]; m.SegmentRequest != nil {
			s.tell(m.to, message.Message{SegmentReply: s.holders[m.to].Serve(m.SegmentRequest)})
		}
	}
}

func (s *sealing) segmentsOf(p roster.Period) []segment.ID {
	return segment.Store{Disk: s.Disk}.In(segment.IntervalAt(s.Plan, 2, p))
}

func TestNothingIsSealedWhileAHolderMayHaveMoreOrLess(t *testing.T) {
	for name, doubt := range map[string]func(*holder){
		"it has not been read":  func(h *holder) { h.reading = fresh.Reading[position]{} },
		"it has never answered": func(h *holder) { h.node.replied = 0 },
		"it lags":               func(h *holder) { h.lagging = true },
	} {
		s := newSealing(t)
		s.log(readingOf(21, 5))
		doubt(s.sub.holders[2])
		if s.run(2); len(s.segmentsOf(5)) > 0 {
			t.Errorf("%s, and a segment is made", name)
		}
	}
}

func TestAReplicaThatLacksTheSegmentBehindADeletionCannotAnswerForItsTime(t *testing.T) {
	s := newSealing(t)
	b := s.log(readingOf(21, 5))
	if s.run(int(ripeAfter / time.Second)); s.sub.data.Expired(b.Head) {
		t.Fatal("it deletes before the other replica can have read the segment")
	}
	s.run(3)
	_, signed := s.sub.data.Horizon()
	other := newSealing(t)
	for entry := range s.sub.office.Since(nil) {
		other.Receive(other.now(), message.ControlAddr(1), &message.Message{Push: entry})
	}
	// The sensor can have walked from 2 to 3.
	next := other.layout.subregion(3).view
	if _, until := other.history.Unread(next); until != 0 {
		t.Error("it cannot answer, though it has the originals")
	}
	other.history.TakeHorizon(signed)
	if from, until := other.history.Unread(next); !s.sub.data.Expired(b.Head) || from != s.Plan.PeriodStart(5) || until != s.Plan.PeriodStart(6) {
		t.Errorf("it cannot answer from %v until %v", from, until)
	}
}

func TestALargeLogIsSealedAndDeletedInBoundedSteps(t *testing.T) {
	s := newSealing(t)
	// An alarm rests on them all, so they are evidence.
	s.sub.alarms.Add(alarm.Event{At: s.now(), Step: alarm.Raise, Since: 1, Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: view.DetectorCause}})
	const batches, size = 12, evidenceBytes / 4
	for p := range roster.Period(batches) {
		s.logIn(2, append(s.entries(readingOf(21+roster.SensorID(p%8), 52+p/8)), make([]byte, size))...)
	}
	s.run(60)
	kept := 0
	for _, id := range append(s.segmentsOf(52), s.segmentsOf(53)...) {
		seg, _ := segment.Decode(segment.Store{Disk: s.Disk}.Get(id))
		if kept += len(seg.Batches); len(seg.Batches)*size > evidenceBytes {
			t.Errorf("a segment has %d batches", len(seg.Batches))
		}
	}
	if kept != batches || !s.sub.data.Expired(s.sub.data.Vector()[0]) {
		t.Errorf("it keeps %d batches; all are deleted: %v", kept, s.sub.data.Expired(s.sub.data.Vector()[0]))
	}
}

func TestSegmentsAndTheirEntriesExpireWithTheHorizon(t *testing.T) {
	for name, tc := range map[string]struct {
		shardSize      int
		ready, entries bool
	}{"its own": {5, true, true}, "while it catches up": {5, false, false}, "another shard's": {2, true, false}} {
		s := newSealing(t, func(c *roster.Config) { c.ShardSize = tc.shardSize })
		if pushes := s.sends(func(m *message.Message) bool { return m.Push != nil }, func() {
			s.office.FileEntry(catalog.Entry{ID: segment.ID{Interval: segment.IntervalAt(s.Plan, 2, 5)}})
		}); pushes != 3 {
			t.Errorf("the entry goes to %d holders", pushes)
		}
		s.startup.ready.Store(tc.ready)
		s.expireTo(signedlog.Horizon{Time: s.Plan.PeriodStart(6)})
		s.history.Tend(s.sub.view)
		if !s.history.Catalog().AllRead(roster.Span{First: 2, Last: 2}) || s.sub.office.Expired(s.sub.office.Vector()[0]) != tc.entries {
			t.Errorf("%s: the segment is still wanted, or its entry's expiry is not %v", name, tc.entries)
		}
	}
}

func TestSealingThatHasStalledRaisesAnAlarmUntilItHasCaughtUp(t *testing.T) {
	const patience = stalledAges * time.Minute
	s := newSealing(t)
	var heads []signedlog.Head
	for _, p := range []roster.Period{0, 1, 132} {
		heads = append(heads, s.log(readingOf(21, p)).Head)
	}
	deleteTo := func(i int) func() {
		return func() { s.expireTo(signedlog.Horizon{Floor: signedlog.Vector{heads[i]}, Sealed: 1}) }
	}
	for i, step := range []struct {
		after   time.Duration
		do      func()
		alarmed bool
	}{
		{0, func() {}, false},
		{patience - 1, deleteTo(0), false},
		{patience - 1, func() {}, false},
		{1, func() { s.Plan.Retention = patience }, false}, // they expire before they could pile up
		{0, func() { s.Plan.Retention, s.startup.blindAt = time.Hour, s.now() }, false},
		{0, func() { s.startup.blindAt = 0 }, true},
		{time.Minute, deleteTo(1), false},
	} {
		s.after(step.after)
		step.do()
		if s.history.Tend(s.sub.view); (s.sub.alarms.Standing(api.Disk, sealingCause) != nil) != step.alarmed {
			t.Errorf("step %d: alarmed is not %v", i, step.alarmed)
		}
	}
}

func TestAnOutageAndItsBacklogRaiseNoAlarmAboutSealing(t *testing.T) {
	const patience = stalledAges * time.Minute
	s := newSealing(t)
	alarmedAfter := func(d time.Duration) bool {
		s.after(d)
		s.history.Tend(s.sub.view)
		return s.sub.alarms.Standing(api.Disk, sealingCause) != nil
	}
	oldest, backup := s.log(readingOf(21, 20)).Head, s.layout.subregion(3).view
	s.office.Raise(backup, alarm.Finding{Kind: api.NodeDown})
	if alarmedAfter(0) || alarmedAfter(2*patience) {
		t.Fatal("an alarm in the outage")
	}
	s.office.End(backup, api.NodeDown, "")
	// The newest of the backlog comes first, and its oldest period can keep coming.
	for _, p := range []roster.Period{19, 18, 17, 16, 16, 16, 16} {
		next := s.log(readingOf(21, p)).Head
		s.expireTo(signedlog.Horizon{Floor: signedlog.Vector{oldest}, Sealed: 1})
		if oldest = next; alarmedAfter(patience / 2) {
			t.Fatal("an alarm while the backlog drains")
		}
	}
	if !alarmedAfter(patience) {
		t.Error("no alarm once nothing is deleted")
	}
}

func TestStalledSealingIsNotExcusedForGood(t *testing.T) {
	for name, step := range map[string]func(*sealing){
		"a neighbour stays dead": func(s *sealing) {
			s.office.Raise(s.layout.subregion(3).view, alarm.Finding{Kind: api.NodeDown})
			s.after(7 * time.Hour)
		},
		"a neighbour is often out": func(s *sealing) {
			s.office.Raise(s.layout.subregion(3).view, alarm.Finding{Kind: api.NodeDown})
			s.after(10 * time.Second)
			s.history.Tend(s.sub.view)
			s.office.End(s.layout.subregion(3).view, api.NodeDown, "")
			s.after((stalledAges - 1) * time.Minute)
		},
		"another chain is deleted": func(s *sealing) {
			s.after(stalledAges * time.Minute / 2)
			s.expireTo(signedlog.Horizon{Floor: signedlog.Vector{{Incarnation: 99, Seq: uint64(s.Plan.PeriodAt(s.now()))}}, Sealed: 1})
		},
	} {
		s := newSealing(t)
		s.log(readingOf(21, 20))
		s.history.Tend(s.sub.view)
		for range 4 {
			step(s)
			s.history.Tend(s.sub.view)
		}
		if s.sub.alarms.Standing(api.Disk, sealingCause) == nil {
			t.Errorf("no alarm while %s", name)
		}
	}
}

func TestSealingThatHasStalledForADayAlarmsBesideAnOutageToo(t *testing.T) {
	s := newSealing(t)
	s.Plan.SealAfter, s.Plan.Retention = 4*time.Hour, 35*24*time.Hour
	alarmedAfter := func(d time.Duration) bool {
		s.after(d)
		s.history.Tend(s.sub.view)
		return s.sub.alarms.Standing(api.Disk, sealingCause) != nil
	}
	s.log(readingOf(21, 20))
	s.office.Raise(s.layout.subregion(3).view, alarm.Finding{Kind: api.NodeDown})
	if alarmedAfter(s.Plan.SealAfter) || alarmedAfter(24*time.Hour-time.Minute) {
		t.Fatal("an alarm within the day")
	}
	if !alarmedAfter(time.Minute) {
		t.Error("no alarm after a day")
	}
}

func TestAnOutageOfMostNodesRaisesNoAlarmAboutSealingAsItEnds(t *testing.T) {
	s := newSealing(t)
	s.log(readingOf(21, 20))
	s.history.Tend(s.sub.view)
	s.office.Raise(s.sub.view, alarm.Finding{Kind: alarm.Isolation})
	s.after(2 * stalledAges * time.Minute)
	s.startup.cutOffAt = s.now()
	s.history.Tend(s.sub.view)
	s.office.EndAfter(s.sub.view, alarm.Isolation, "", 0)
	s.after(view.SettleAfter)
	if s.history.Tend(s.sub.view); s.sub.alarms.Standing(api.Disk, sealingCause) != nil {
		t.Error("it does")
	}
}

func TestSegmentsMoveOnlyOnceRecentWindowsCanBeAnswered(t *testing.T) {
	for name, hinder := range map[string]func(*rig){
		"":                      func(*rig) {},
		"it is catching up":     func(r *rig) { r.startup.ready.Store(false) },
		"the node is down":      func(r *rig) { r.primary.down = true },
		"it has never answered": func(r *rig) { r.primary.replied = 0 },
		"the clock is checked":  func(r *rig) { r.doubtClock(r.now()) },
	} {
		r := newRig(t)
		r.readEntry(catalog.Entry{ID: segment.ID{Interval: segment.IntervalAt(r.Plan, 2, 5)}})
		hinder(r)
		if r.tendCopies(r.primary); (len(r.sent) > 0) != (name == "") {
			t.Errorf("%q: it sends %d requests", name, len(r.sent))
		}
	}
}

func TestTheAlarmAboutALostCopyEndsAWhileAfterItsRepair(t *testing.T) {
	s := newSealing(t)
	s.log(readingOf(21, 5))
	s.run(3)
	s.holders[2].Expire(2, roster.MaxPeriods)
	standing := func() bool { return s.sub.alarms.Standing(api.Disk, "storage 2 segments at control 0") != nil }
	for i := 0; i < 60 && !standing(); i++ {
		s.run(1)
	}
	s.after(s.history.Catalog().FaultAt(2).Add(reportFor).Sub(s.steady()))
	for i, blindAt := range []roster.Time{0, s.now(), 0} {
		s.startup.blindAt = blindAt
		if s.Node.tendCopies(s.primary); standing() != (i < 2) {
			t.Errorf("step %d: it stands: %v", i, standing())
		}
		s.after(1)
	}
}

func TestASegmentBeyondTheLedgerIsKeptUntilItExpiresAndOneWithinUntilItIsAdopted(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.ShardSize = 1 })
	for s, read := range map[int]bool{2: false, 3: true} {
		sub := r.layout.subregion(s)
		id, signed := (&segment.Segment{Interval: segment.IntervalAt(r.Plan, s, 0)}).Sign(r.Authority.Signer())
		r.history.Catalog().Store.Put(id, signed)
		if r.readEntry(catalog.Entry{ID: id}); r.history.Catalog().IntervalRead(id.Interval) != read {
			t.Errorf("subregion %d: read is not %v", s, read)
		}
		r.history.TakeHorizon(signedlog.Horizon{Log: sub.data.Log, Time: r.Plan.PeriodStart(id.Last + 1)}.Sign(r.Authority.Signer()))
		// The ledger deletes those that it covers itself, under its lock.
		if r.history.Tend(sub.view); r.history.Catalog().Store.Has(id) == read {
			t.Errorf("subregion %d: deleted is not %v", s, read)
		}
	}
}
