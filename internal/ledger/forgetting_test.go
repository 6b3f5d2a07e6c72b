package ledger_test

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func (a *account) savedBytes() (size int) {
	a.disk.Scan([]byte{0}, []byte{255}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}

func TestALedgerThatExpiresStopsGrowing(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var sizes []int
	for period := roster.Period(300); period < 400; period += 2 {
		a.Expire(a.plan.PeriodStart(period - 6))
		a.enter(a.digest(reading(a.id, period, 2, 1), a.id+1))
		a.Checkpoint(a.now)
		sizes = append(sizes, a.savedBytes())
	}
	if sizes[len(sizes)-1] != sizes[10] {
		t.Errorf("it takes %v bytes", sizes)
	}
	if a.disk.Write(ledger.Discard()...); a.savedBytes() > 16 {
		t.Errorf("%d bytes are left of a discarded ledger", a.savedBytes())
	}
}

func TestOnlyRecentPagesStayInMemory(t *testing.T) {
	plan := sealingPlan(t)
	now := plan.Start.Add(2 * ledger.Recent)
	for at, stays := range map[roster.Time]bool{plan.Start: false, now: true, now.Add(2 * ledger.Recent): false} {
		a := accountOf(t, plan)
		a.enter(a.digest(reading(a.id, plan.PeriodAt(at), 2, 1), a.id+1))
		a.Checkpoint(now)
		a.disk.Write(disk.Change{Key: []byte{0}, End: []byte{255}})
		if stops(func() { a.EvidenceFor(roster.Slot{Sensor: a.id, Period: plan.PeriodAt(at)}) }) == stays {
			t.Errorf("a page of %v should stay: %v", at, stays)
		}
	}
}

func TestALedgerWithUnreadableTracksDoesNotOpen(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	if a.disk.Write(disk.Change{Key: []byte{'D', 0, 2}, Value: []byte{0xff}}); a.open() == nil {
		t.Error("it opens")
	}
}

func TestASegmentMayListAnySensorsInAnyOrder(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var here, edge segment.Readings
	for i := range roster.SensorID(6) {
		here = append(here, segment.Reading{Slot: roster.Slot{Sensor: a.id + i}})
		edge = append(edge, segment.Reading{Slot: roster.Slot{Sensor: i}})
	}
	slices.SortFunc(here, func(x, y segment.Reading) int { return int(a.plan.Phase(y.Sensor) - a.plan.Phase(x.Sensor)) })
	a.adopt(&segment.Segment{Interval: segment.IntervalAt(a.plan, 2, 0), Readings: here}, &segment.Segment{Interval: segment.IntervalAt(a.plan, 0, 0), Readings: edge})
	for _, r := range here {
		a.enter(a.digest(reading(r.Sensor, 0, 2, 0), a.spare))
	}
	if a.Unsaved() != 0 {
		t.Error("the digest of a sealed reading is taken for a missing one")
	}
}

func TestASensorKeepsItsExactPositionAndItsState(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.enter(reading(a.id, 0, 2, 1), a.digest(reading(a.id, 0, 2, 900), a.id+1), reading(a.spare, 0, 2, 1))
	all := a.Sensors(2, a.plan.Start-1)
	if all[0].Y/a.plan.Width*256 != 64.5 || all[1].State != "reporting" {
		t.Errorf("got %+v", all[:2])
	}
}

func TestALedgerOfRetiredSensorsKnowsNoTime(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	for _, id := range slices.Concat(a.plan.Members(2), a.plan.Members(3)) {
		a.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire})
	}
	if a.Reported() != 0 {
		t.Errorf("they have reported %v", a.Reported())
	}
}

func TestAProofIsLedToASensorsFirstReadingAfterTheWindow(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	first := reading(a.id, 5, 2, 1)
	a.enter(first)
	q := query.Query{Kind: a.plan.Kind(a.id), To: a.plan.PeriodStart(2), Watermark: a.now}
	if _, refs := a.Basis(q, roster.Span{First: 2, Last: 2}); !slices.Equal(refs, []ledger.Reference{{Slot: first.Slot, Subregion: 2}}) {
		t.Errorf("it is led to %v", refs)
	}
}

func TestAPageThatSaysNoMoreThanItsSegmentsGoes(t *testing.T) {
	for _, saved := range []bool{false, true} {
		a := accountOf(t, sealingPlan(t))
		first := reading(a.id, 0, 2, 1)
		a.enter(first)
		if saved {
			a.Checkpoint(a.now)
		}
		left := func() int { return len(a.Unsealed(2, roster.MaxPeriods)) }
		if a.adopt(a.drafts()...); left() != 0 || a.Unsaved() != 0 {
			t.Errorf("once sealed, %d intervals have pages, and %d pages are unsaved", left(), a.Unsaved())
		}
		// A verdict that comes after the reading opens the page again, and adds nothing.
		a.Deny(2, []roster.Slot{first.Slot}, ledger.Denial{})
		if opened := left(); opened != 1 || a.drafts() != nil || left() != 0 {
			t.Errorf("%d are opened, and %d are left", opened, left())
		}
	}
}

func TestARevocationIsNoRetirementToBeVoided(t *testing.T) {
	a := newAccount(t)
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, At: a.at(a.id, 2), First: 3})
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Revoke, First: 9})
	if voids := a.Voids([]ledger.Verified{reading(a.id, 5, 2, 1)}); len(voids) != 1 {
		t.Errorf("it gives %+v", voids)
	}
}

func TestAGapLongAfterTheLastReadingHasNoPlace(t *testing.T) {
	a := newAccount(t)
	a.enter(reading(a.id, 0, 2, 1), a.digest(reading(a.id, 9, 2, 1), a.id+1))
	gaps := a.about(a.id, 2).Gaps
	if i := slices.IndexFunc(gaps, func(g api.Gap) bool { return g.Band != nil }); i < 0 || gaps[i].KM != nil {
		t.Errorf("gaps: %+v", gaps)
	}
}
