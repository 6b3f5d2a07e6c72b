package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
)

// twoHigh has a rule that takes two high readings, also across a border.
func twoHigh(c *roster.Config) {
	c.Danger = []api.Rule{{Threshold: api.Threshold{Above: new(90.0), Count: 2, Within: 20, Over: api.Duration(20 * time.Second)}}}
}

// logHigh logs high readings of period 5, at the border between subregions 2 and 3.
func (s *sealing) logHigh(ids ...roster.SensorID) (last *signedlog.Batch) {
	for _, id := range ids {
		rep := readingOf(id, 5)
		rep.Value, rep.X = 1000, map[int]uint8{2: 254, 3: 1}[rep.Subregion]
		last = s.logIn(rep.Subregion, s.entries(rep)...)
	}
	return last
}

// judge runs the danger monitor, and returns how many late alarms the owned subregions have.
func (s *sealing) judge() (alarms int) {
	for range 45 {
		s.after(time.Second)
		for _, sub := range s.layout.ownedSubregions() {
			s.watchDanger(sub.view)
		}
	}
	for _, e := range s.layout.episodes() {
		if e.Kind == alarm.LateDanger {
			alarms++
		}
	}
	return alarms
}

// storeRecords has the holders claim every office log.
func (s *sealing) storeRecords() {
	for _, sub := range s.layout.subregions {
		for _, h := range sub.holders {
			h.office.Claim(catchup.Holding(sub.office))
		}
	}
}

// another returns a control process with a new disk, and the same storage nodes.
func (s *sealing) another(index int) *sealing {
	other := &sealing{rig: &rig{t: s.t, signers: s.signers}, holders: s.holders}
	other.open(Options{Plan: s.Plan, Index: index, Incarnation: s.Incarnation, Authority: s.Authority, Disk: disk.NewMemory(), Out: other.rig})
	for _, sub := range other.layout.subregions {
		for _, h := range sub.holders {
			h.readAsOf(1)
		}
	}
	return other
}

// readEntries takes those that a process has filed, but none of its other records.
func (s *sealing) readEntries(of *sealing) {
	for _, sub := range of.layout.ownedSubregions() {
		for b := range sub.office.Since(nil) {
			if office.RecordsOf(b)[0].Segment != nil && s.layout.followed.Contains(sub.index) && s.layout.subregion(sub.index).office.Add(b).New() {
				s.reader.enter(s.layout.subregion(sub.index), b)
			}
		}
	}
}

func (s *sealing) fetchSegments() {
	s.t.Helper()
	for range 10 {
		s.after(time.Second)
		s.tendCopies()
	}
	if !s.history.Catalog().AllRead(s.layout.followed) || len(s.segmentsOf(5)) == 0 {
		s.t.Fatal("it lacks the segments")
	}
}

func TestAReplicaThatReadsTheSegmentBeforeTheBatchJudgesItsReadings(t *testing.T) {
	first := newSealing(t, twoHigh)
	twin := first.another(1)
	first.logHigh(21, 23)
	first.run(3)
	twin.readEntries(first)
	twin.fetchSegments()
	if twin.logHigh(21, 23); twin.judge() != 1 {
		t.Error("it does not")
	}
}

func TestAReplicaJudgesWhatWasSealedWhileItWasAwayWhateverTheSealerFound(t *testing.T) {
	first := newSealing(t, twoHigh)
	twin := first.another(1)
	twin.run(1)
	first.logHigh(21, 23)
	first.ledger.Strike(ledger.Arrived, 1, 5, 5)
	first.ledger.Strike(ledger.Arrived, 2, 5, 5)
	first.ledger.Strike(ledger.Arrived, 3, 5, 5)
	first.run(3)
	twin.restart()
	twin.readEntries(first)
	if twin.fetchSegments(); twin.judge() != 1 {
		t.Error("it does not")
	}
}

func TestANewDiskJudgesASegmentOnlyIfItsAlarmMayHaveBeenLost(t *testing.T) {
	for name, tc := range map[string]struct {
		before func(*sealing)
		alarms int
	}{
		"it was not judged":           {func(*sealing) {}, 1},
		"its alarm was on one disk":   {func(s *sealing) { s.judge() }, 1},
		"its alarm was at every node": {func(s *sealing) { s.judge(); s.storeRecords() }, 0},
	} {
		first := newSealing(t, twoHigh)
		first.logHigh(21, 23)
		tc.before(first)
		if first.run(30); !first.sub.data.Expired(first.sub.data.Vector()[0]) {
			t.Errorf("%s: the batches are still there", name)
		}
		next := first.another(0)
		next.readEntries(first)
		if next.fetchSegments(); next.judge() != tc.alarms {
			t.Errorf("%s: want %d alarms", name, tc.alarms)
		}
	}
}

// The boil is mostly in subregion 3, so it falls to the second shard. That has judged and sealed its side when the rest comes.
func TestAShardJudgesItsBorderWithReadingsThatOnlyTheOtherShardSaw(t *testing.T) {
	west := newSealing(t, twoHigh, func(c *roster.Config) { c.ShardSize, c.Danger[0].Count = 3, 3 })
	east := west.another(west.Plan.Replicas)
	if east.logHigh(31, 33); east.judge() != 0 {
		t.Fatal("one side is enough")
	}
	east.run(3)
	west.readEntries(east)
	if west.logHigh(21); west.judge() != 0 {
		t.Fatal("the alarm falls to the first shard")
	}
	for range 3 {
		west.run(10)
		west.judge()
	}
	if !west.sub.data.Expired(west.sub.data.Vector()[0]) {
		t.Fatal("the batch is still there")
	}
	next := east.another(east.Index)
	next.readEntries(east)
	next.readEntries(west)
	if next.fetchSegments(); next.judge() != 1 {
		t.Error("it does not")
	}
}

func TestALateReadingIsJudgedAgainWithTheSegmentsThatANewDiskLacked(t *testing.T) {
	first := newSealing(t, twoHigh)
	first.logHigh(21)
	first.judge()
	first.run(30)
	next := first.another(0)
	next.readEntries(first)
	if next.logHigh(23); next.judge() != 0 {
		t.Fatal("one reading is enough")
	}
	next.reader.checkpoint()
	next.restart()
	if next.fetchSegments(); next.judge() != 1 {
		t.Error("it is not")
	}
}

func TestAThinWindowWaitsForTheSegmentsThatMayFillIt(t *testing.T) {
	first := newSealing(t, twoHigh, func(c *roster.Config) { c.Danger[0].Count, c.Danger[0].Within, c.Danger[0].Share = 1, 0, 0.5 })
	for p := range roster.Period(10) {
		first.logReadings(p, 500, 23, 25, 27, 29)
	}
	first.judge()
	first.run(30)
	next := first.another(0)
	next.readEntries(first)
	if next.logHigh(21); next.judge()+next.judge() != 0 {
		t.Fatal("it does not")
	}
	if next.fetchSegments(); next.judge() != 0 {
		t.Error("the calm readings do not count")
	}
}

// Each would pass for a backlog that is still coming, and keep a thin window waiting.
func TestASegmentThatBringsNoNewReadingIsNotJudged(t *testing.T) {
	first := newSealing(t, twoHigh)
	twin := first.another(1)
	twin.run(1)
	for _, s := range []*sealing{first, twin} {
		s.log(s.telling(readingOf(21, 5), 6))
	}
	first.auditor.Challenge(first.sub.view, first.now())
	first.answerAll()
	first.run(3)
	twin.judge()
	twin.readEntries(first)
	if from := twin.history.ReadFrom(2); from != 0 {
		t.Errorf("it waits for segments before period %d, though it has their originals", from)
	}
	twin.fetchSegments()
	if _, _, listed := twin.ledger.Listed(ledger.Arrived, 2, 5, 5); listed || twin.ledger.EvidenceFor(readingOf(21, 5).Slot)[0].Denial == nil {
		t.Errorf("the period is listed: %v; or the segment has brought no denial", listed)
	}
}

// A new disk may fetch the later segment first. All that it has is then new.
func TestASegmentThatOnlyAddsAWitnessLeavesNothingToJudge(t *testing.T) {
	first := newSealing(t, twoHigh)
	first.log(first.telling(readingOf(21, 5), 6))
	first.auditor.Challenge(first.sub.view, first.now())
	first.answerAll()
	first.run(3)
	witness := readingOf(23, 5)
	witness.HasReading, witness.Block.Plain = false, []report.Digest{readingOf(21, 5).Claim(first.Plan).Digest(first.ring.For(21))}
	first.log(witness)
	first.run(1)
	parttest.Finish(func() (func(), bool) { return first.history.Seal(first.now()) }) // a new round
	first.run(3)
	var unjudged []bool
	for b := range first.sub.office.Since(nil) {
		for _, r := range office.RecordsOf(b) {
			if e := r.Segment; e != nil && !e.Evidence && e.ID.First <= 5 && 5 <= e.ID.Last {
				unjudged = append(unjudged, e.Unjudged)
			}
		}
	}
	if len(unjudged) != 2 || !unjudged[0] || unjudged[1] {
		t.Errorf("its segments are unjudged: %v", unjudged)
	}
}

func TestAnotherShardsSensorsInItsSegmentAreNoBacklog(t *testing.T) {
	west := newSealing(t, twoHigh, func(c *roster.Config) { c.ShardSize = 3 })
	east := west.another(west.Plan.Replicas)
	east.run(1)
	visitor := readingOf(11, 5)
	visitor.Subregion = 2
	west.log(visitor)
	west.run(3)
	east.readEntries(west)
	east.fetchSegments()
	if _, _, listed := east.ledger.Listed(ledger.Arrived, 3, 5, 5); listed {
		t.Error("they are")
	}
}
