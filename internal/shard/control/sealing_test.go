package control_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// sealsSoon makes spans of three periods. The originals are gone sealedWithin after a reading.
func sealsSoon(c *roster.Config) { c.SealAfter = 2 * time.Minute }

const sealedWithin = 4 * time.Minute

// original reports whether a node still has a batch with a report of the period.
func (b *bench) original(who message.Addr, s int, p roster.Period) bool {
	log, err := signedlog.Open(b.plan, b.public(), b.disks[who], signedlog.Log{Subregion: s})
	if err != nil {
		b.t.Fatal(err)
	}
	for range log.Touching(b.plan.PeriodStart(p), b.plan.PeriodStart(p+1)-1) {
		return true
	}
	return false
}

func (b *bench) segments(who message.Addr, s int, p roster.Period) []segment.ID {
	return segment.Store{Disk: b.disks[who]}.In(segment.IntervalAt(b.plan, s, p))
}

func (b *bench) requireSealed(s int, p roster.Period) {
	b.t.Helper()
	for _, who := range []message.Addr{store(s - 1), store(s), store(s + 1), center(0), center(1)} {
		if b.original(who, s, p) || len(b.segments(who, s, p)) == 0 {
			b.t.Fatalf("%v has originals: %v, and the segments %v", who, b.original(who, s, p), b.segments(who, s, p))
		}
	}
}

// everything asks for all rows and gaps so far.
func (b *bench) everything() query.Query {
	return query.Query{Values: roster.AllValues, Subregions: api.Span(0, 4), AllGaps: true, From: b.plan.Start - 1e6, To: b.now.Add(-b.plan.Lag)}
}

func (b *bench) requireSame(want, got *api.Answer) {
	b.t.Helper()
	if want.Watermark = got.Watermark; !reflect.DeepEqual(want, got) {
		b.t.Fatalf("the answer was\n%+v\nand is\n%+v", want, got)
	}
}

func (b *bench) wipeControls() {
	b.work = nil
	b.start(center(0), disk.NewMemory())
	b.start(center(1), disk.NewMemory())
	b.run(20 * time.Second)
}

// eventful has a row, a loss, a silence, two versions of a slot and a withheld reading.
func eventful(t *testing.T) (b *bench, lost roster.Slot) {
	b = running(t, sealsSoon)
	missing := b.skip(23)
	b.witness(missing, 22, 24)
	b.skip(25)
	twice := b.skip(11)
	b.hear(1, twice)
	twice.Subregion, twice.Value = 0, ordinary
	b.hear(0, twice)
	b.lie(3, hideAlarming)
	b.hear(3, b.skip(31))
	b.run(30 * time.Second)
	b.tamper = nil
	return b, missing.Slot
}

func TestEveryReadingGapAndCauseSurvivesSealingAndBothControlDisks(t *testing.T) {
	t.Parallel()
	b, lost := eventful(t)
	q := b.everything()
	was, evidence := b.askAt(0, q), b.control(0).Evidence(lost)
	for _, cause := range []api.Cause{api.LostInTransit, api.Withheld, api.Undetermined} {
		if !slices.ContainsFunc(was.Gaps, func(g api.Gap) bool { return g.Cause == cause }) {
			t.Fatalf("no gap is %s: %+v", cause, was.Gaps)
		}
	}
	same := func() {
		t.Helper()
		for c := range 2 {
			b.requireSame(was, b.askAt(c, q))
			if got := b.control(c).Evidence(lost); len(got[0].Replies) < 2 || !reflect.DeepEqual(got, evidence) {
				t.Fatalf("the evidence was %+v, and is %+v", evidence, got)
			}
		}
	}
	b.run(sealedWithin)
	b.requireSealed(2, lost.Period)
	same()
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(20 * time.Second)
	same()
	b.wipeControls()
	same()

	// The witnesses' own reports are still there, in the batch that storage signed.
	var kept int
	for _, id := range b.segments(store(2), 2, lost.Period) {
		seg, _ := segment.Decode(segment.Store{Disk: b.disks[store(2)]}.Get(id))
		kept += len(seg.Batches)
	}
	if kept == 0 || kept > 2 {
		t.Errorf("%d batches were kept", kept)
	}
}

func TestAReadingThatComesAfterSealingStillCounts(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	witnessed, silent := b.skip(23), b.skip(25)
	b.witness(witnessed, 22, 24)
	b.run(sealedWithin)
	b.requireSealed(2, silent.Period)
	b.expect(b.ask(2), api.GapsExplained, 0, 2)
	b.hear(2, witnessed)
	b.hear(2, silent)
	b.run(5 * time.Second)
	b.expect(b.ask(2), api.Complete, 2, 0)
	b.run(sealedWithin)
	b.requireSealed(2, silent.Period)
	b.wipeControls()
	b.expect(b.ask(2), api.Complete, 2, 0)
}

func TestASecondVersionOfASealedSlotIsFound(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	r := b.skip(21)
	b.hear(2, r)
	b.run(sealedWithin)
	b.kill(center(0))
	b.kill(center(1))
	r.Subregion, r.Value = 1, ordinary
	b.hear(1, r)
	b.run(2 * time.Second)
	b.wipeControls() // they read the second version first
	b.expect(b.ask(2), api.Suspect, 1, 0)
}

func TestAForgedReportIsNotSealed(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	r := b.skip(21)
	b.hearBytes(2, r.Encode(b.plan, b.ring.For(22)))
	b.run(sealedWithin)
	b.requireSealed(2, r.Period)
	b.wipeControls()
	b.expect(b.ask(2), api.GapsExplained, 0, 1)
}

func TestOriginalsStayUntilEveryHolderHasTheSegment(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	r := b.skip(21)
	b.hear(2, r)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if q := m.SegmentRequest; q != nil && q.Put != nil && to == store(3) {
			q.Put = nil // it says that all is well, and keeps nothing
		} else if reply := m.SegmentReply; reply != nil {
			reply.Held = slices.Repeat([]bool{true}, len(reply.Held))
		}
		return m
	}
	b.run(sealedWithin)
	for _, who := range []message.Addr{store(1), store(2), store(3), center(0)} {
		if !b.original(who, 2, r.Period) {
			t.Fatalf("%v has deleted the original", who)
		}
	}
	if !slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind == api.Disk }) {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
	b.tamper = nil
	b.run(time.Minute)
	b.requireSealed(2, r.Period)
}

func TestAnAlteredOrLostCopyIsReportedAndRepaired(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"altered": func(signed []byte) []byte { return append([]byte{signed[0], signed[1] ^ 1}, signed[2:]...) },
		"lost":    func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, sealsSoon)
			b.run(sealedWithin)
			copies, id := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0]
			copies.Put(id, harm(copies.Get(id)))
			b.run(sealedWithin)
			alarms := b.alarms(0)
			if !id.Names(copies.Get(id)) || len(alarms) != 1 || alarms[0].Kind != api.Disk || !strings.Contains(alarms[0].Reason, "Storage 3") {
				t.Fatalf("repaired: %v; alarms: %+v", id.Names(copies.Get(id)), alarms)
			}
		})
	}
}

func TestAnEmptyControlAnswersOnlyForWhatItHasRead(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	r := b.skip(21)
	b.hear(2, r)
	b.run(2 * sealedWithin)
	var fetched []roster.Period
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if q := m.SegmentRequest; q != nil && q.Get != nil && from == center(0) && q.Get.ID.Subregion == 2 {
			if fetched = append(fetched, q.Get.ID.Last); q.Get.ID.Interval == segment.IntervalAt(b.plan, 2, r.Period) {
				q.Get.Offset++
			}
		}
		return m
	}
	b.wipeControls()
	if p := b.expect(b.ask(2), api.Unavailable, 0, 0).Subregions[0]; !strings.Contains(p.Reason, "history") {
		t.Errorf("the reason is %q", p.Reason)
	}
	later := b.above80(2)
	later.From = b.now.Add(-sealedWithin - time.Minute)
	b.expect(b.askAt(0, later), api.Complete, 0, 0)
	if fetched[0] < slices.Max(fetched)-b.plan.IntervalPeriods() {
		t.Errorf("fetched in the order %v", fetched)
	}
	b.tamper = nil
	b.run(30 * time.Second)
	b.expect(b.ask(2), api.Complete, 1, 0)
}

func TestASpareHeardOnlyInUnreadHistoryBlocksComplete(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	spare := b.plan.Members(2)[perSubregion+1]
	b.hear(2, b.reading(spare, b.plan.LastDue(spare, b.now), ordinary))
	b.run(sealedWithin)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.SegmentRequest != nil {
			return nil
		}
		return m
	}
	b.wipeControls()
	recent := b.above80(2)
	recent.Kind, recent.From = b.plan.Kind(spare), b.now.Add(-time.Minute)
	b.expect(b.askAt(0, recent), api.Unavailable, 0, 0)
	b.tamper = nil
	b.run(20 * time.Second)
	b.expect(b.askAt(0, recent), api.GapsExplained, 0, 1)
}

func TestSealedHistoryOutlivesEveryDiskAndThenExpires(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.Retention = 10 * time.Minute })
	r := b.skip(21)
	b.hear(2, r)
	b.run(sealedWithin)
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
		b.run(30 * time.Second)
	}
	b.requireSealed(2, r.Period)
	b.expect(b.ask(2), api.Complete, 1, 0)
	b.run(6 * time.Minute)
	for _, who := range b.order {
		if ids := b.segments(who, 2, r.Period); ids != nil {
			t.Errorf("%v still has %v", who, ids)
		}
	}
	office, _ := signedlog.Open(b.plan, b.public(), b.disks[store(2)], signedlog.Log{Subregion: 2, Office: true})
	if horizon, _ := office.Horizon(); len(horizon.Floor) == 0 {
		t.Error("no entry has expired")
	}
	b.wipeControls()
	kept := b.above80(2)
	kept.From = b.now.Add(-9 * time.Minute)
	b.expect(b.askAt(0, kept), api.Complete, 0, 0)
	for _, a := range b.alarms(0) {
		if a.Kind == api.Disk || a.Kind == api.Misbehaviour {
			t.Errorf("the alarm %+v", a)
		}
	}
}

func TestClocksAloneSealNothing(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	for id := range roster.SensorID(b.plan.Enrolled()) {
		b.mute[id] = true // so that only the clocks say that time has passed
	}
	b.run(2 * sealedWithin)
	if !b.original(store(2), 2, 0) {
		t.Error("the originals are gone")
	}
	b.run(2 * sealedWithin)
	if !b.saysSealingStalled() {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

// It is as long without sealing as TestClocksAloneSealNothing, twice over.
func TestRestartsOfEveryReplicaHideNoStalledSealing(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	for id := range roster.SensorID(b.plan.Enrolled()) {
		b.mute[id] = true
	}
	for range 8 {
		b.restartControls()
		b.run(sealedWithin)
	}
	if !b.original(store(2), 2, 0) {
		t.Fatal("the originals are gone")
	}
	if !b.saysSealingStalled() {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

func (b *bench) saysSealingStalled() bool {
	return slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return strings.Contains(a.Reason, "not being sealed") })
}

func TestAStoppedNetworksSealingHasNotStalled(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	clear(b.nodes)
	b.work, b.unacknowledged = nil, nil
	b.now = b.now.Add(8 * sealedWithin)
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
	if b.run(2 * sealedWithin); b.saysSealingStalled() {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

// A control process that only follows a log never asks about it, and so is never told that it has shrunk.
func TestEveryFollowerOfALogDeletesItsOriginals(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.ShardSize, c.Replicas = 3, 1 })
	b.run(sealedWithin + time.Minute)
	b.requireSealed(2, 0)
	b.requireSealed(3, 0)
	b.wipeControls()
	b.expect(b.ask(2), api.Complete, 0, 0)
}

// A backup is one control process's store, which may be copied between a segment's arrival and the next checkpoint.
func TestSealedHistoryComesBackFromOneControlDisk(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	r := b.skip(21)
	b.hear(2, r)
	for len(b.segments(store(3), 2, r.Period)) == 0 {
		b.run(step)
	}
	b.run(time.Second)
	saved := b.disks[center(0)].Copy(0)
	b.work = nil
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
	}
	b.start(center(0), saved)
	b.run(sealedWithin)
	b.requireSealed(2, r.Period)
	b.wipeControls()
	b.expect(b.ask(2), api.Complete, 1, 0)
}

// The backup has the other replica's entry without its segment.
func TestABackupThatLacksASegmentIsWholeIfItHasReadTheOriginals(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if m.SegmentRequest != nil && from == center(1) {
			return nil
		}
		return m
	}
	r := b.skip(21)
	b.hear(2, r)
	for len(b.segments(store(3), 2, r.Period)) == 0 {
		b.run(step)
	}
	b.run(3 * time.Second)
	q := b.intervalOf(2, r.Period)
	ticket := b.control(1).Begin(b.now, q, func() {})
	b.run(time.Second)
	if len(b.segments(center(1), 2, r.Period)) > 0 || !ticket.CatchingUp() {
		t.Fatalf("it has %v, or does not wait for it", b.segments(center(1), 2, r.Period))
	}
	// It lacks an earlier segment too, whose originals have been deleted.
	if unsure := ticket.Unsure(); !slices.Equal(unsure, []int{2}) {
		t.Errorf("it is unsure of %v", unsure)
	}
	b.control(1).Checkpoint()
	saved := b.disks[center(1)].Copy(0)
	b.work, b.tamper = nil, nil
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
	}
	b.start(center(0), saved)
	b.run(sealedWithin)
	b.requireSealed(2, r.Period)
	b.wipeControls()
	b.run(time.Minute)
	b.expect(b.askAt(0, q), api.Complete, 1, 0)
}

func TestOneQueryCoversTheWholeRetention(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.Retention = 5 * time.Minute })
	b.run(6 * time.Minute)
	for range 12 {
		b.run(time.Second)
		q := b.everything()
		q.From, q.Subregions = b.now.Add(-b.plan.Retention), []int{2}
		b.run(step)
		if a := b.askAt(0, q); a.Label != api.Complete || len(a.Readings) < perSubregion/2*28 {
			t.Fatalf("%d rows, and %+v", len(a.Readings), a.Subregions)
		}
	}
}

func TestTheReportsBehindADangerAlarmAreKept(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	var flood []*report.Report
	for id := roster.SensorID(21); id < 30; id += 2 {
		b.mute[id] = true
	}
	for range 12 {
		b.run(b.plan.Period)
		for id := roster.SensorID(21); id < 30; id += 2 {
			flood = append(flood, b.reading(id, b.plan.LastDue(id, b.now), 1400))
			b.hear(2, flood[len(flood)-1])
		}
	}
	clear(b.mute)
	b.run(sealedWithin)
	b.requireSealed(2, flood[0].Period)
	b.wipeControls()

	q := b.above80(2)
	q.To, q.Watermark = b.plan.PeriodStart(flood[0].Period+2), b.control(0).Watermark(b.now)
	ticket := b.control(0).Begin(b.now, q, func() {})
	b.run(time.Second)
	section := ticket.Prove(q.EmptyAnswer())
	if !slices.ContainsFunc(section.Batches, func(signed codec.Signed) bool { return bytes.Contains(signed, b.seal(flood[0])) }) {
		t.Errorf("a proof has %d batches, and none with the first high reading; alarms: %+v", len(section.Batches), b.alarms(0))
	}
}

// A captured primary lets a chain end, and waits for the horizon that deletes it.
// It then has a backup confirm a rival of the last batch, which would be deleted unread.
func TestNoReceiptRestsOnARivalThatAHorizonIsAboutToDelete(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	start := signedlog.Head{Incarnation: 7}
	last := b.signedBy2(start, []byte("junk"))
	b.push(last, store(1), store(2), store(3), center(0), center(1))
	var rival *signedlog.Batch
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if h, err := signedlog.OpenHorizon(m.Horizon, b.public()); err == nil && to == store(1) && rival == nil && h.Floor.Contains(last.Head) {
			rival = b.signedBy2(start, b.seal(b.reading(21, b.plan.LastDue(21, b.now), alarming)))
			b.nodes[to].Receive(b.now, store(2), &message.Message{Push: rival})
		}
		if m.Stored != nil && rival != nil && m.Stored.Head == rival.Head {
			t.Errorf("%v gave its share of a receipt", from)
		}
		return m
	}
	b.run(sealedWithin)
	if rival == nil {
		t.Fatal("the chain was never deleted")
	}
}

// A backup copies the shards' stores one after another. A later one may name a segment that its owner's does not have yet.
func TestShardsSavedAtDifferentTimesHaveEverySegmentThatTheyName(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.ShardSize, c.Replicas = 4, 1 })
	b.run(b.plan.SealAfter - 30*time.Second)
	before, old := b.disks[center(0)].Copy(0), b.everything()
	old.Subregions, old.To = api.Span(0, 3), b.plan.PeriodStart(3)
	want := b.askAt(0, old)
	for b.original(center(1), 1, 0) {
		b.run(time.Second)
	}
	after := b.disks[center(1)].Copy(0)
	b.work = nil
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
	}
	b.start(center(0), before)
	b.start(center(1), after)
	b.run(2 * time.Minute)
	b.requireSame(want, b.askAt(0, old))
}

func TestSegmentsThatWereAskedOfAPeerOverABrokenLinkAreAskedForAgainAtOnce(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	q := b.everything()
	was := b.askAt(0, q)
	b.run(sealedWithin)
	lost := 0
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) && to == center(1) && m.SegmentRequest != nil {
			lost++
			return nil
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	b.run(8 * time.Second)
	if lost == 0 || b.askAt(0, q).Label != api.Unavailable {
		t.Fatalf("with %d requests lost, nothing waits for them", lost)
	}
	b.heal()
	b.run(3 * time.Second)
	b.requireSame(was, b.askAt(0, q))
}
