package ledger_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestAMissingReadingOfZeroCanBeProvenWithheld(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	zero := reading(a.id, 0, 2, 0)
	a.enter(a.digest(zero, a.id+1))
	first, again := a.Withhold(&zero.Header, signedlog.Head{Seq: 1}), a.Withhold(&zero.Header, signedlog.Head{Seq: 1})
	a.Rewitness([]ledger.Verified{a.digest(zero, a.id+1)})
	if !first || !again || a.Withhold(&zero.Header, signedlog.Head{Seq: 1}) {
		t.Error("it should ask for witnesses until it has one")
	}
	if got := a.about(a.id, 2); got.Label != api.Suspect || len(got.Readings) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestADenialOfAnExpiredSlotBringsNoPageBack(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.Expire(a.plan.PeriodStart(1))
	if a.Deny(2, []roster.Slot{{Sensor: a.id}}, ledger.Denial{}); a.Unsaved() != 0 {
		t.Error("it does")
	}
}

func TestOnlyWantedSensorsCountAsRetiredAndAnInterruptedPartIsNone(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire})
	a.Obey(ledger.Order{Sensor: a.id + 2, Verb: ledger.Retire})
	q := query.Query{Kind: a.plan.Kind(a.id), From: a.plan.Start, To: a.now, Watermark: a.now, Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
	answer, stepping := new(api.Answer), query.Stepping{Periods: 1}
	a.AppendPart(answer, q, 2, ledger.Standing{})
	if trend, _ := a.Trend(q, stepping, 2, ledger.Standing{}, carryOn); answer.Subregions[0].Retired != 1 || trend.Retired != 1 {
		t.Errorf("%d and %d are retired", answer.Subregions[0].Retired, trend.Retired)
	}
	stop := func() error { return errors.ErrUnsupported }
	if _, err := a.Trend(q, stepping, 2, ledger.Standing{}, stop); err == nil || a.AppendLongPart(answer, nil, q, 2, ledger.Standing{}, stop) == nil {
		t.Error("it went on")
	}
}

// The holders may have such a reading, and have given a receipt for it, beyond the revocation's place in the log.
func TestARevokedSensorsReadingIsNotCalledLostInTransit(t *testing.T) {
	a := newAccount(t)
	other := a.id + 2
	a.Revoke(revision.Revocation{Sensor: a.id, First: 1})
	for id, want := range map[roster.SensorID]api.Cause{a.id: api.Undetermined, other: api.LostInTransit} {
		r := reading(id, 0, 2, 400)
		a.enter(a.digest(r, a.id+1))
		a.Deny(2, []roster.Slot{r.Slot}, ledger.Denial{ID: 1})
		gaps := slices.DeleteFunc(a.about(id, 2).Gaps, func(g api.Gap) bool { return g.Band == nil })
		if len(gaps) != 1 || gaps[0].Cause != want {
			t.Errorf("sensor %d has %+v, want one that is %s", id, gaps, want)
		}
	}
}

// The reading may have come since the denial, and be a row at another replica.
func TestAReadingIsNotCalledLostInTransitWhileItsLogMayBeUnread(t *testing.T) {
	a := newAccount(t)
	r := reading(a.id, 0, 2, 400)
	a.enter(a.digest(r, a.id+1))
	a.Deny(2, []roster.Slot{r.Slot}, ledger.Denial{})
	q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, To: a.now, Watermark: a.now}
	for _, c := range []struct {
		facts availability.Facts
		want  api.Cause
	}{
		{availability.Sound(), api.LostInTransit},
		{availability.Facts{Storage: availability.RadioCut}, api.LostInTransit},
		{availability.Facts{Storage: availability.NodeDown}, api.Undetermined},
		{availability.Facts{Storage: availability.LogUnread}, api.Undetermined},
		{availability.Facts{Storage: availability.Restarted}, api.Undetermined},
		{availability.Facts{Storage: availability.Available, UnreadUntil: a.now}, api.Undetermined},
	} {
		answer := new(api.Answer)
		a.AppendPart(answer, q, 2, ledger.Standing{Facts: c.facts})
		if i := slices.IndexFunc(answer.Gaps, func(g api.Gap) bool { return g.Band != nil }); i < 0 || answer.Gaps[i].Cause != c.want {
			t.Errorf("with %+v, no gap is %s", c.facts, c.want)
		}
	}
}

func TestAWitnessedReadingIsLeftOutOnlyWhileItsTimeIsSkipped(t *testing.T) {
	a := newAccount(t)
	r := reading(a.id, 0, 2, 400)
	a.enter(a.digest(r, a.id+1))
	q, taken := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, To: a.now, Watermark: a.now}, a.plan.TimeOf(r.Slot)
	for _, c := range []struct {
		skipped, unread roster.Time
		listed          bool
	}{{taken + 1, taken + 1, false}, {taken, a.now, true}, {0, a.now, true}, {a.now, 0, true}} {
		answer, facts := new(api.Answer), availability.Sound()
		facts.Skipped, facts.UnreadUntil = c.skipped, c.unread
		a.AppendPart(answer, q, 2, ledger.Standing{Facts: facts})
		listed := slices.ContainsFunc(answer.Gaps, func(g api.Gap) bool { return g.Band != nil })
		if listed != c.listed || !listed && answer.Label != api.Unavailable {
			t.Errorf("with %+v, the answer is %s and lists it: %v", c, answer.Label, listed)
		}
	}
}

func TestTheEvidenceOfACarriedGapHasItsBand(t *testing.T) {
	a := newAccount(t)
	r := reading(a.id+1, 5, 2, 900)
	a.allBut(r.Sensor)
	a.carry(r)
	gap := a.pressures(2, roster.Range{Min: 801, Max: roster.MaxValue}).Gaps[0]
	if got := a.EvidenceFor(r.Slot); len(got) != 1 || got[0].Subregion != gap.Subregion || !reflect.DeepEqual(got[0].Band, *gap.Band) {
		t.Errorf("the evidence for %+v is %+v", gap, got)
	}
	if a.enter(r); len(a.EvidenceFor(r.Slot)) > 0 {
		t.Error("it outlasts the gap")
	}
}
