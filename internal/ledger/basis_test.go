package ledger_test

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

func TestOnlyAClaimOfItsSlotAndPlaceTellsOfAReferenceAndOfAMissingReadingOnlyInItsBand(t *testing.T) {
	a := newAccount(t)
	of := reading(a.id, 3, 2, 900)
	for i, tc := range []struct {
		claim             ledger.Verified
		sighting, missing bool
	}{{of, true, true}, {reading(a.id, 3, 2, 100), true, false}, {reading(a.id, 3, 3, 900), false, false}, {reading(a.id, 4, 2, 900), false, false}} {
		ref, claim := ledger.Reference{Slot: of.Slot, Subregion: 2}, tc.claim.Claim(a.plan)
		sighting := ref.ToldBy(claim)
		if ref.Missing, ref.Band = true, of.Claim(a.plan).Band; sighting != tc.sighting || ref.ToldBy(claim) != tc.missing {
			t.Errorf("claim %d: %v and %v", i, sighting, ref.ToldBy(claim))
		}
	}
}

// Its reports may be gone, and the search for them would read every log to its end.
func TestAMissingReadingThatIsSealedNeedsNoReport(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.enter(a.digest(reading(a.id, 0, 2, 1), a.id+1))
	a.adopt(a.drafts()...)
	_, refs := a.Basis(query.Query{Kind: a.plan.Kind(a.id), To: a.now, Watermark: a.now}, roster.Span{First: 2, Last: 2})
	if slices.ContainsFunc(refs, func(r ledger.Reference) bool { return r.Missing }) {
		t.Errorf("it refers to %+v", refs)
	}
}

// Only a missing reading is sought in reports of every date.
func TestABandThatBoundsASilenceIsAMissingReadingUntilItIsSealed(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	before, after := reading(a.id, 0, 2, 900), reading(a.id, 8, 2, 1)
	a.enter(a.digest(before, a.id), after)
	q := query.Query{Kind: a.plan.Kind(a.id), From: a.plan.PeriodStart(3), To: a.plan.PeriodStart(5), Watermark: a.now}
	want := []ledger.Reference{{Slot: before.Slot, Subregion: 2, Missing: true, Band: before.Claim(a.plan).Band}, {Slot: after.Slot, Subregion: 2}}
	if _, refs := a.Basis(q, roster.Span{First: 2, Last: 2}); !slices.Equal(refs, want) {
		t.Errorf("it refers to %+v", refs)
	}
	a.adopt(a.drafts()...)
	want[0] = ledger.Reference{Slot: before.Slot, Subregion: 2}
	if _, refs := a.Basis(q, roster.Span{First: 2, Last: 2}); !slices.Equal(refs, want) {
		t.Errorf("once sealed, it refers to %+v", refs)
	}
}

func TestSightingsStandInOnlyForReportsThatExpireAndAccountForNoSlotOfTheWindow(t *testing.T) {
	a := newAccount(t)
	a.enter(reading(a.id, 2, 2, 1), reading(a.id+1, 2, 2, 1), reading(a.id+2, 3, 2, 1), reading(a.id+4, 4, 2, 1), reading(a.id+6, 1, 2, 1))
	q, span := query.Query{Kind: a.plan.Kind(a.id), From: a.plan.PeriodStart(8), To: a.now, Watermark: a.now}, roster.Span{First: 2, Last: 2}
	early := a.ExpiredSightings(q, span)
	a.Expire(a.plan.PeriodStart(2))
	all := a.ExpiredSightings(q, span)
	if len(early) > 0 || len(all) != 3 || all[0].Sensor != a.id || all[1].Sensor != a.id+2 {
		t.Fatalf("it gives %+v, and then %+v", early, all)
	}
	verifier, stranger, foreign := newAccount(t), all[0], all[0]
	stranger.Sensor, foreign.Sensor = roster.MaxSensors-1, a.plan.Members(8)[0]
	if verifier.Recall(stranger, q.From) || verifier.Recall(foreign, q.From) || verifier.Recall(all[0], a.plan.PeriodStart(2)) {
		t.Error("it takes one of no sensor, of a sensor far away, or from within the window")
	}
	if !verifier.Recall(all[0], a.plan.PeriodStart(3)) || verifier.silent(a.id, 2) != "[0-1 3-9]" {
		t.Errorf("the sensor is silent in %s", verifier.silent(a.id, 2))
	}
}

func TestAVoidNamesTheFirstSlotHeardOfEachRetirement(t *testing.T) {
	a := newAccount(t)
	order := func(id roster.SensorID, verb ledger.Verb, at roster.Time, first roster.Period) ledger.Order {
		return ledger.Order{Sensor: id, Verb: verb, At: at, First: first}
	}
	for _, o := range []ledger.Order{order(a.id, ledger.Retire, 1, 1), order(a.id, ledger.Enroll, 2, 4), order(a.id, ledger.Retire, 3, 6), order(a.id+1, ledger.Retire, 1, 1)} {
		a.Obey(o)
	}
	got := a.Voids([]ledger.Verified{reading(a.id, 3, 2, 1), reading(a.id, 2, 2, 1), reading(a.id, 7, 2, 1), reading(a.id+1, 5, 2, 1)})
	if !slices.Equal(got, []ledger.Order{order(a.id, ledger.Void, 1, 2), order(a.id, ledger.Void, 3, 7), order(a.id+1, ledger.Void, 1, 5)}) {
		t.Errorf("it gives %+v", got)
	}
}

// A replica that did not know of the enrolment may have heard the sensor after it.
func TestAVoidCountsOnlyIfItsSlotIsWithinTheRetirement(t *testing.T) {
	for _, tc := range []struct {
		firsts []roster.Period
		owed   string
	}{{[]roster.Period{4}, "[0-9]"}, {[]roster.Period{5}, "[0-1 5-9]"}, {[]roster.Period{5, 4}, "[0-9]"}} {
		a := newAccount(t)
		a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, At: 1, First: 2})
		a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Enroll, At: 9, First: 5})
		for i, first := range tc.firsts {
			a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Void, At: roster.Time(1 + i), First: first})
		}
		if got := a.silent(a.id, 2); got != tc.owed {
			t.Errorf("with voids from %v, it owes %s", tc.firsts, got)
		}
	}
}

func TestOnlyWhileStorageIsAwayAreSlotsThatAreNotYetOverdueSparedFromSilence(t *testing.T) {
	a := newAccount(t)
	silent := func(storage availability.Reason, overdue roster.Time) int {
		var answer api.Answer
		a.AppendPart(&answer, query.Query{Values: roster.AllValues, To: a.now - 1, Watermark: a.now}, 2, ledger.Standing{Facts: availability.Facts{Storage: storage}, Overdue: overdue})
		return answer.Subregions[0].Silent
	}
	half, all := a.plan.PeriodStart(5)-1, silent(availability.Available, 0)
	if up, away := silent(availability.Available, half), silent(availability.NodeDown, half); up != all || away != all/2 {
		t.Errorf("of %d slots, %d are silent while it is up, and %d while it is away", all, up, away)
	}
}

func TestEnrolledSparesComeInOrder(t *testing.T) {
	a := newAccount(t)
	for _, id := range []roster.SensorID{a.spare + 2, a.spare, a.spare + 1} {
		a.Obey(ledger.Order{Sensor: id, Verb: ledger.Enroll})
	}
	for range 10 {
		if ids := a.EnrolledSpares(2); len(ids) != 3 || !slices.IsSorted(ids) {
			t.Fatalf("got %v", ids)
		}
	}
}
