package audit

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/parttest"
)

func TestARefusalIsAskedAgainOnlyIfTheFloorHasMovedUnderIt(t *testing.T) {
	for name, tc := range map[string]struct {
		floor, down bool
		// horizon is how far the horizon's time moves past the start of the window.
		horizon time.Duration
		again   bool
	}{
		"nothing has changed":    {},
		"the floor has moved":    {floor: true, again: true},
		"the primary is down":    {floor: true, down: true},
		"the window has expired": {floor: true, horizon: 1},
	} {
		r := newRig(t)
		if tc.down {
			r.Sub.Holders[0] = downHolder{r.Sub.Holders[0]}
		}
		primary := r.Sub.Primary()
		head, from, finished := r.Report(parttest.Reading(21, 0)).Head, r.Plan.PeriodStart(50), false
		r.auditor.auditWindow(r.Sub, from, r.Now(), func(left []signedlog.Scope) { finished = len(left) > 0 })
		asked := r.asked()
		if tc.floor {
			r.Sub.Data.Expire(signedlog.Horizon{Log: r.Sub.Data.Log, Floor: signedlog.Vector{head}, Time: from.Add(tc.horizon)}.Sign(r.Signer))
		}
		if r.auditor.TakeAnswer(primary, &message.Answer{ID: asked[0].ID}); len(asked) != 1 || (len(r.asked()) > 0) != tc.again || finished == tc.again {
			t.Errorf("%s: it gives up: %v", name, finished)
		}
	}
}

func TestInquiriesFailInTheOrderOfAsking(t *testing.T) {
	r := newRig(t)
	var failed []int
	for i := range 20 {
		r.auditor.auditWindow(r.Sub, r.Now()-1, r.Now(), func([]signedlog.Scope) { failed = append(failed, i) })
	}
	if r.auditor.inquiries.fail(func(*inquiry) bool { return true }); len(failed) != 20 || !slices.IsSorted(failed) {
		t.Errorf("they fail as %v", failed)
	}
}

func TestReviewsGoRoundAllThatTheLogHolds(t *testing.T) {
	const sensors, stride = 200, 10 * time.Second * reviewRows / 200
	r := newRig(t, func(c *roster.Config) { c.Sensors[2] = sensors })
	if r.auditor.review(r.Sub); len(r.asked()) > 0 {
		t.Error("it reviews an empty log")
	}
	r.Report(parttest.Reading(21, 40))
	oldest := r.Plan.PeriodStart(40) - 1
	r.At(oldest)
	if r.auditor.review(r.Sub); len(r.asked()) > 0 {
		t.Error("it reviews what is not yet past")
	}
	r.At(oldest.Add(3 * stride))
	round := func() (asked []*signedlog.Inquiry) {
		for reviews := 0; len(asked) == 0 || asked[len(asked)-1].To < r.Now(); reviews++ {
			if r.auditor.review(r.Sub); reviews == 3 {
				t.Fatal("the round does not end")
			}
			asked = append(asked, r.answerAll(false)...)
		}
		return asked
	}
	first := round()
	if first[0].From <= oldest {
		t.Error("a start begins at the oldest")
	}
	r.requireCover(first, first[0].From, r.Now(), stride)
	for range 2 {
		r.requireCover(round(), oldest, r.Now(), stride)
	}
	// A round that ends at the present begins again.
	r.auditor.states.Of(r.Sub).reviewed = r.Now()
	r.requireCover(round(), oldest, r.Now(), stride)
	// The round begins again even though there are newer rows by then.
	r.After(time.Hour)
	for _, from := range []roster.Time{oldest, oldest.Add(stride)} {
		r.auditor.review(r.Sub)
		if asked := r.answerAll(false); asked[0].From != from {
			t.Errorf("it goes on from %v, not %v", asked[0].From, from)
		}
	}
}

func TestACheatIsAccusedOnceAndItsFurtherProofsAreRationed(t *testing.T) {
	r := newRig(t)
	r.At(r.Plan.PeriodStart(2))
	ration := r.auditor.states.Of(r.Sub).proofs
	hide := func(rep ...*report.Report) (events, proofs int) {
		for _, one := range rep {
			r.Report(one)
			r.auditor.Reaudit(r.Sub, r.Plan.TimeOf(one.Slot))
		}
		r.After(r.auditor.auditEvery())
		r.auditor.Audit(r.Sub)
		r.answerAll(true)
		for _, filed := range r.Records() {
			if proofs++; filed.Event != nil {
				events++
			}
		}
		return events, proofs
	}
	for range 2 {
		if !ration.Take(r.Clock.Steady(), 2*maxProofBytes) {
			t.Error("one audit cannot bring many proofs to light")
		}
	}
	ration.Saved, ration.PerSecond = 0, 1
	for i, step := range []struct {
		hidden         []*report.Report
		events, proofs int
	}{
		{[]*report.Report{parttest.Reading(21, 1), parttest.Reading(23, 1)}, 1, 1},
		{[]*report.Report{parttest.Reading(21, 2)}, 1, 2}, // that spends the ration
		{[]*report.Report{parttest.Reading(21, 3)}, 1, 2},
		{[]*report.Report{parttest.Reading(21, 0)}, 2, 3}, // an earlier time comes into doubt, so it is on record regardless
	} {
		r.After(r.Plan.Period)
		if events, proofs := hide(step.hidden...); events != step.events || proofs != step.proofs {
			t.Errorf("step %d: %d accusations in %d records", i, events, proofs)
		}
	}
}

// overfill logs more rows of two slots than one statement holds.
func (r *rig) overfill(slots ...*report.Report) {
	for _, rep := range slots {
		header := r.Entries(rep)[0]
		for batch := range signedlog.MaxRows / signedlog.MaxEntries * 5 / 8 {
			entries := make([][]byte, signedlog.MaxEntries)
			for i := range entries {
				entries[i] = slices.Clone(header)
				binary.BigEndian.PutUint16(entries[i][len(header)-keys.TagSize-2:], uint16(1000+batch*signedlog.MaxEntries+i))
			}
			r.Sub.Data.Append(r.Authority.Storage(2).Signer, parttest.Chain, entries)
		}
	}
}

func TestNoInquiryAsksForMoreThanAStatementHoldsAndNoneIsJudgedOnMore(t *testing.T) {
	r := newRig(t)
	lost := []*report.Report{parttest.Reading(21, 50), parttest.Reading(23, 51)}
	r.Report(r.Telling(lost[0], 55), r.Telling(lost[1], 55))
	r.overfill(lost...)
	r.auditor.Challenge(r.Sub, r.Now())
	if slots := r.asked()[0].Slots; len(slots) != 1 {
		t.Errorf("it challenges %v", slots)
	}
	ask, _ := r.auditor.inquiries.newInquiry(r.Sub, signedlog.Scope{To: r.Now(), Values: signedlog.Everything})
	if r.auditor.judge(r.Sub, &signedlog.Statement{Inquiry: *ask, Rows: signedlog.Rows{{Slot: lost[0].Slot}}}, nil) || len(r.Records()) > 0 {
		t.Errorf("it judges, and files %+v", r.Records())
	}
}
