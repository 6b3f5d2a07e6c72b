package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
)

const entryChain signedlog.Incarnation = 77

func (r *rig) readRecord(record office.Record) {
	b := r.Sub.Office.Append(r.Signer, entryChain, [][]byte{codec.Encode(record)})
	r.history.NoteBatch(r.Sub, b.Head, []office.Record{record})
	r.history.Apply(r.Sub, b.Head, record)
}

// fileHour has another replica file a segment, and returns what brings that.
func (r *rig) fileHour(hour roster.Period) (e catalog.Entry, arrive func()) {
	id, signed := (&segment.Segment{Interval: segment.IntervalAt(r.Plan, r.Sub.Index, hour*r.Plan.IntervalPeriods())}).Sign(r.Signer)
	e = catalog.Entry{ID: id, Size: len(signed), Made: r.Now()}
	r.readRecord(office.Record{Segment: &e})
	return e, func() { r.history.catalog.Offer(r.Clock.Steady(), e, signed) }
}

func (r *rig) restarted() *History {
	return New(r.Env, rand.NewChaCha8([32]byte{}), r.Office, r.history.auditor, nil, r)
}

func TestAStartPassesOverOnlyEntriesWhoseSegmentsTheCheckpointHas(t *testing.T) {
	r := newRig(t)
	expect := func(when string, checkpoint bool, want uint64) {
		t.Helper()
		if r.history.settle(r.Sub); checkpoint {
			r.Ledger.Checkpoint(r.Now())
		}
		if got := r.restarted().PassOver(r.Sub).Of(entryChain).Seq; got != want {
			t.Errorf("%s it passes over %d, not %d", when, got, want)
		}
	}
	_, first := r.fileHour(0)
	_, second := r.fileHour(1)
	second()
	expect("with one to come", true, 0)
	first()
	expect("before the checkpoint", false, 0)
	expect("after it", true, 2)
	r.readRecord(office.Record{})
	_, third := r.fileHour(2)
	third()
	expect("with another record in the chain", true, 2)
}

func TestAfterAStartNoCopyCountsAndNothingIsDeletedUntilTheHoldersHaveShownWhatWasPassedOver(t *testing.T) {
	r := newRig(t)
	_, first := r.fileHour(0)
	last, second := r.fileHour(1)
	first()
	second()
	r.history.settle(r.Sub)
	r.Ledger.Checkpoint(r.Now())

	r.history, r.Sent = r.restarted(), nil
	r.history.PassOver(r.Sub)
	for _, all := range []bool{false, true} {
		if all {
			r.deliverSegments()
		}
		list := r.history.catalog
		if _, safe := list.Safe(last.ID.Interval, list.Arrivals(), steady.Never); safe != all || list.Holds(r.Sub.Index, 0, roster.Never) != all {
			t.Errorf("all are shown: %v; safe: %v", all, safe)
		}
	}
}

// marksAtAStart reports whether reading an adopted segment's entry, or else its sensor's accusation, marks its disputed slot.
// The segment has only one of the two versions, so adopting it leaves the track as 0.4.0 did.
func marksAtAStart(t *testing.T, entrySaysDisputed bool) bool {
	r := newRig(t)
	slot := roster.Slot{Sensor: r.Plan.Members(r.Sub.Index)[0]}
	seg := &segment.Segment{Interval: segment.IntervalAt(r.Plan, r.Sub.Index, 0), Readings: segment.Readings{{Slot: slot, Value: 400}}, Conflicts: []roster.Slot{slot}}
	id, signed := seg.Sign(r.Signer)
	r.history.catalog.Store.Put(id, signed)
	r.Ledger.Adopt(id)
	marked := func() []roster.Slot {
		end := r.Plan.PeriodStart(3)
		return r.Ledger.DisputedFor(query.Query{Kind: r.Plan.Kind(slot.Sensor), From: r.Plan.PeriodStart(1), To: end, Watermark: end}, roster.Span{First: r.Sub.Index, Last: r.Sub.Index})
	}
	if got := marked(); got != nil {
		t.Fatalf("%v is marked already", got)
	}
	r.readRecord(office.Record{Segment: &catalog.Entry{ID: id, Size: len(signed), Made: r.Now(), Disputed: entrySaysDisputed}})
	if !entrySaysDisputed { // 0.2.0 left only this
		r.readRecord(office.Record{Event: &alarm.Event{Step: alarm.Raise, Proven: []message.Name{message.SensorName(slot.Sensor)}}})
	}
	return slices.Equal(marked(), seg.Conflicts)
}

func TestAStartThatReadsADisputedEntryMarksItsSlots(t *testing.T) {
	if !marksAtAStart(t, true) {
		t.Error("the slot is not marked")
	}
}

func TestTheFirstStartMarksADisputeThatTheSecondReleaseSealed(t *testing.T) {
	if !marksAtAStart(t, false) {
		t.Error("the slot is not marked")
	}
}
