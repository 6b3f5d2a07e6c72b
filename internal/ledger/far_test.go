package ledger

import (
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// fixedSensors returns an empty ledger of three subregions, each with one sensor that cannot move.
func fixedSensors(t *testing.T) *Ledger {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares, config.TopSpeed = []int{1, 1, 1}, 0, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.PeriodStart(1000), plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// readIn enters a reading of sensor 0, from the far end of subregion 0.
func readIn(l *Ledger, p roster.Period) {
	l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Period: p}, HasReading: true, Value: 900}}}})
}

func witnessIn(l *Ledger, first, last roster.Period) {
	for p := first; p <= last; p++ {
		h := report.Header{Slot: roster.Slot{Period: p}, HasReading: true, Value: 900}
		l.Enter([]Verified{{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(l.plan)}}})
	}
}

// chargedNextDoor reports whether sensor 0 has a gap in subregion 1 around period 900.
func chargedNextDoor(l *Ledger) bool {
	a := new(api.Answer)
	l.AppendPart(a, lateWindow(l), 1, Standing{Facts: availability.Sound()})
	return slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 0 })
}

func lateWindow(l *Ledger) query.Query {
	return query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, From: l.plan.PeriodStart(900), To: l.plan.PeriodStart(903), Watermark: l.plan.PeriodStart(1000)}
}

func TestADigestLongAfterTheLastReadingLeavesASilenceWhereItWasThroughExpiry(t *testing.T) {
	for _, digests := range []run{{800, 800}, {5, 200}, {20, 20}, {500, 700}} {
		for _, expiredFirst := range []roster.Period{0, min(digests.First-1, 400)} {
			l := fixedSensors(t)
			readIn(l, 4)
			if expiredFirst > 4 {
				l.Expire(l.plan.PeriodStart(expiredFirst))
			}
			witnessIn(l, digests.First, digests.Last)
			for floor := expiredFirst; floor < 890; floor += 7 {
				l.Checkpoint(l.plan.PeriodStart(1000))
				l.Expire(l.plan.PeriodStart(floor))
				restarted, err := Open(l.plan.PeriodStart(1000), l.plan, l.disk, keys.Authority{}, l.owned)
				if err != nil {
					t.Fatal(err)
				}
				if chargedNextDoor(l) || chargedNextDoor(restarted) {
					t.Fatalf("with digests %v that came at floor %d, the next subregion has a gap at floor %d", digests, expiredFirst, floor)
				}
				l = restarted
			}
		}
	}
}

func TestAVerifierCountsOnlyTheFarFixesThatAProofLists(t *testing.T) {
	l, verifier := fixedSensors(t), fixedSensors(t)
	verifier.Override(Overrides{BeyondFrom: new(roster.Period(0))})
	for _, each := range []*Ledger{l, verifier} {
		readIn(each, 4)
		witnessIn(each, 800, 800)
	}
	if !chargedNextDoor(verifier) {
		t.Error("a proof of release 0.5.0 is judged by a fix that its answer went without")
	}
	far := l.FarFor(lateWindow(l), roster.Span{First: 1, Last: 1})
	if verifier.RecallFar(far); chargedNextDoor(verifier) || !reflect.DeepEqual(far, []FarFix{{roster.Slot{Period: 800}, fix{Period: 4, Exact: true}}}) {
		t.Errorf("the proof has %+v", far)
	}
}

// The answer's ledger took no digest from below its floor, but the proof shows the reports that brought them.
func TestAVerifierGoesByTheRecordedPlacesWhateverExpiredDigestsItSees(t *testing.T) {
	for _, late := range []run{{25, 31}, {690, 699}, {700, 700}} {
		l, wiped, verifier := fixedSensors(t), fixedSensors(t), fixedSensors(t)
		readIn(l, 4)
		witnessIn(l, 700, 700)
		wiped.Expire(l.plan.PeriodStart(800))
		wiped.RecallPlaces(l.UnrecordedPlaces(0, 750))
		verifier.Override(Overrides{BeyondFrom: new(wiped.BeyondFrom())})
		witnessIn(wiped, late.First, late.Last)
		witnessIn(verifier, late.First, late.Last)
		q, span := lateWindow(l), roster.Span{First: 1, Last: 1}
		verifier.RecallPlaces(wiped.PlacesFor(q, span))
		verifier.RecallFar(wiped.FarFor(q, span))
		if chargedNextDoor(wiped) || chargedNextDoor(verifier) {
			t.Errorf("with late digests %v, the next subregion has a gap: %t in the answer, %t to a verifier", late, chargedNextDoor(wiped), chargedNextDoor(verifier))
		}
	}
}

func TestANewDiskKnowsTheReadingLongBeforeALastDigest(t *testing.T) {
	l, wiped := fixedSensors(t), fixedSensors(t)
	readIn(l, 4)
	witnessIn(l, 700, 700)
	wiped.Expire(l.plan.PeriodStart(800))
	if wiped.RecallPlaces(l.UnrecordedPlaces(0, 750)); chargedNextDoor(wiped) {
		t.Error("the next subregion has a gap")
	}
}

func TestKnownIssueHundredsOfDigestsWithNoReadingWidenAFixedSensorsSilence(t *testing.T) {
	l := fixedSensors(t)
	readIn(l, 4)
	const last = 4 + beyondPeriods + farPeriods
	if witnessIn(l, 5, last); chargedNextDoor(l) {
		t.Fatal("the next subregion has a gap before the last digest")
	}
	witnessIn(l, last+1, last+1)
	known.IssueIf(t, chargedNextDoor(l), "the next subregion has gained a gap")
}
