package control

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/detect"
	"example.com/levee/internal/shard/office"
)

func TestAStartReadsOnlyWhatCameAfterTheCheckpoint(t *testing.T) {
	r := newRig(t)
	r.allReport(50)
	before := r.office.Sync()
	r.reader.checkpoint()
	synced, reported := r.office.Sync() > before+1, r.ledger.Reported()
	r.log(readingOf(21, 55))
	r.restart()
	if !synced || r.ledger.Reported() != reported || r.auditor.Late(r.sub.view) != r.Plan.TimeOf(readingOf(21, 55).Slot) {
		t.Errorf("it synced: %v, and has read again from %v", synced, r.auditor.Late(r.sub.view))
	}
}

func TestALongLogIsReadInBoundedMemory(t *testing.T) {
	const batches = maxUnsaved/signedlog.MaxEntries + 2
	for _, atStart := range []bool{false, true} {
		r, tip := newRig(t), root
		for i := range roster.Period(batches) {
			var reports []*report.Report
			for p := range roster.Period(signedlog.MaxEntries) {
				reports = append(reports, readingOf(21, i*signedlog.MaxEntries+p))
			}
			b := r.child(tip, reports...)
			if tip = b.Head; atStart {
				r.sub.data.Add(b)
			} else {
				r.brings(1, b)
			}
		}
		for restarts := range 3 {
			// Only the last batch comes after the checkpoint that the limit brings.
			if unsaved := r.ledger.Unsaved(); unsaved != signedlog.MaxEntries && (restarts > 0 || !atStart) {
				t.Errorf("after %d restarts, %d pages are unsaved", restarts, unsaved)
			}
			r.restart()
		}
		if from := r.Plan.PeriodAt(r.auditor.Late(r.sub.view)); from != (batches-1)*signedlog.MaxEntries {
			t.Errorf("a start reads from period %d", from)
		}
	}
}

// The excuse must stay void once the report has expired.
func TestARetiredSensorThatIsHeardIsOnRecord(t *testing.T) {
	r := newRig(t)
	r.Synced(r.now(), r.order(21, api.VerbRetire).ticket)
	r.log(readingOf(21, 62))
	if filed := r.records(); len(filed) != 2 || filed[1].Order.Verb != ledger.Void {
		t.Errorf("it has filed %+v", filed)
	}
}

func TestOrdersOfFormat1KeepTheirMeaning(t *testing.T) {
	// An enrolment that no operator gave stood for a sign of life, which voids the retirement before it.
	for byOperator, want := range map[bool]int{true: 1, false: 0} {
		r := newRig(t)
		enrol := office.Record{OrderV1: &ledger.OrderV1{Sensor: 21, At: r.Plan.PeriodStart(55)}}
		if byOperator {
			enrol.Action = new(api.Action)
		}
		for _, filed := range []office.Record{{OrderV1: &ledger.OrderV1{Sensor: 21, At: r.Plan.PeriodStart(40), Retire: true}, Action: new(api.Action)}, enrol} {
			r.reader.enter(r.sub, r.sub.office.Append(r.Authority.Signer(), 1, [][]byte{codec.Encode(filed)}))
		}
		pending := r.Begin(r.now(), r.pressure(50, 50), func() {})
		if r.replied(0, 1, 2); pending.Answer().Subregions[0].Retired != want {
			t.Errorf("by an operator: %v, the part is %+v", byOperator, pending.Answer().Subregions[0])
		}
	}
}

func TestOnlyAReadingOfItsOwnSubregionSendsAnAuditBack(t *testing.T) {
	r := newRig(t)
	r.log(readingOf(11, 5), r.telling(readingOf(21, 5), 6))
	if r.auditor.Late(r.sub.view) != 0 {
		t.Errorf("it goes back to %v", r.auditor.Late(r.sub.view))
	}
}

func TestOnlyReadingsOfItsOwnSensorsVoteOnTheClock(t *testing.T) {
	for name, tc := range map[string]struct {
		first      roster.SensorID
		hasReading bool
		wrong      bool
	}{"its own": {0, true, true}, "witness reports": {0, false, false}, "another shard's": {20, true, false}} {
		r := newRig(t, func(c *roster.Config) { c.ShardSize = 2 })
		for id := tc.first; id < tc.first+20; id++ {
			ahead := readingOf(id, 100)
			ahead.HasReading = tc.hasReading
			r.log(ahead)
		}
		for range 15 {
			r.clock.Read(r.now().Add(heartbeat))
			r.clock.Review(r.Plan, r.ledger)
		}
		if r.clock.Verdict().Wrong() != tc.wrong {
			t.Errorf("%s: the clock is %v", name, r.clock.Verdict())
		}
	}
}

func TestARecordThatCannotBeReadStopsTheProcess(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it is passed over")
		}
	}()
	office.RecordsOf(&signedlog.Batch{Contents: signedlog.Contents{Entries: [][]byte{[]byte("junk")}}})
}

func TestALedgerThatIsRebuiltGetsItsDenialsBackForGood(t *testing.T) {
	r := newRig(t)
	lost := readingOf(21, 50)
	r.log(r.telling(lost, 55))
	r.auditor.Challenge(r.sub.view, r.now())
	r.answerAll()
	for id, damaged := range [][]byte{[]byte("junk"), codec.Encode([]codec.Signed{}), codec.Encode([]codec.Signed{{1}})} {
		r.Disk.Write(disk.Change{Key: []byte{'N', 0, 2, 14: byte(id)}, Value: damaged}) // replies about subregion 2
	}
	r.Disk.Write(audit.DenialsLost())
	r.restart()
	if r.restart(); r.ledger.EvidenceFor(lost.Slot)[0].Denial == nil || r.Disk.Get(audit.DenialsLost().Key) != nil {
		t.Error("it does not")
	}
}

func TestTheDetectorIsToldOfReportsThatCountAndOfAClearedAccusation(t *testing.T) {
	event := func(s int, kind api.AlarmKind, step alarm.Step) func(*rig) {
		return func(r *rig) {
			r.office.Record(r.layout.subregion(s).view, office.Record{Event: &alarm.Event{At: r.now(), Step: step, Finding: alarm.Finding{Kind: kind}}}, nil)
		}
	}
	for name, tc := range map[string]struct {
		do   func(*rig)
		told bool
	}{
		"a report":              {func(r *rig) { r.log(readingOf(21, 59)) }, true},
		"a revoked sensor's":    {func(r *rig) { r.ledger.Revoke(revision.Revocation{Sensor: 21}); r.log(readingOf(21, 59)) }, false},
		"a cleared accusation":  {event(2, api.Misbehaviour, alarm.Clear), true},
		"an acknowledged one":   {event(2, api.Misbehaviour, alarm.Acknowledge), false},
		"another shard's":       {event(3, api.Misbehaviour, alarm.Clear), false},
		"another kind of alarm": {event(2, api.Disk, alarm.Clear), false},
	} {
		r := newRig(t, func(c *roster.Config) { c.ShardSize = 3 })
		untold, err := detect.Open(r.Plan, r.layout.owned, r.Disk, detect.FalseAlarmsADay)
		if tc.do(r); err != nil || reflect.DeepEqual(r.reader.detector, untold) == tc.told {
			t.Errorf("%s: told is not %v (%v)", name, tc.told, err)
		}
	}
}

func TestASegmentThatHasExpiredIsNotAdopted(t *testing.T) {
	r := newRig(t)
	r.ledger.Expire(r.Plan.PeriodStart(1000))
	id := segment.ID{Interval: segment.IntervalAt(r.Plan, 2, 0)}
	if r.history.Catalog().Arrived(catalog.Entry{ID: id}); r.ledger.Adopted(id) {
		t.Error("it is")
	}
}

// Only the control center writes records, so no node can put off its readiness for ever.
func TestReportsThatArriveDoNotCountAsRecordsStillComing(t *testing.T) {
	r := newRig(t)
	b := r.child(root)
	if r.deliver(r.claims(1, b), b); r.startup.recordsAt != 0 {
		t.Error("they do")
	}
}

func TestAnEnrolmentEndsAnExcuseBeforeItIsOnAnyDisk(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Reach = 0 }) // so that it is filed nowhere else
	r.Synced(r.now(), r.order(21, api.VerbRetire).ticket)
	if r.order(21, api.VerbEnroll); r.ledger.Roster() != r.Plan.Enrolled() {
		t.Error("it does not")
	}
}

func TestAProcessDoesNotStartOnADamagedDetector(t *testing.T) {
	r := newRig(t)
	before := r.Disk.(*disk.Memory).Copy(0)
	r.reader.detector.Dismiss(2, r.now())
	var saved [][]byte
	r.Disk.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		if before.Get(key) == nil {
			saved = append(saved, slices.Clone(key))
		}
		return true
	})
	r.Disk.Write(disk.Change{Key: saved[0], Value: []byte("junk")})
	if _, err := Open(r.now(), r.Options); err == nil {
		t.Error("it starts")
	}
}

func TestABacklogOfDaysSendsNoAuditBack(t *testing.T) {
	r := newRig(t)
	r.after(48 * time.Hour)
	if r.log(readingOf(21, 5)); r.auditor.Late(r.sub.view) != 0 {
		t.Errorf("it goes back to %v", r.auditor.Late(r.sub.view))
	}
}
