package control

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// audit lets an audit come due, answers it, and returns what it asked.
func (r *rig) audit(lies ...func(*signedlog.Statement)) []*signedlog.Inquiry {
	r.after(r.auditor.auditEvery())
	r.auditor.audit(r.sub)
	return r.answerAll(lies...)
}

// requireCover requires inquiries to ask once about each time in a window, in pieces of at most a span.
func (r *rig) requireCover(asked []*signedlog.Inquiry, from, to roster.Time, span time.Duration) {
	r.t.Helper()
	for _, q := range asked {
		if q.From != from || q.To.Sub(q.From) > span {
			r.t.Fatalf("after %v it asks from %v to %v", from, q.From, q.To)
		}
		from = q.To
	}
	if from != to {
		r.t.Fatalf("it asks up to %v, not %v", from, to)
	}
}

func TestAnAuditAsksForWhatIsNewOrWasLoggedLate(t *testing.T) {
	r := newRig(t)
	r.after(time.Hour / 2)
	first := r.audit()
	r.requireCover(first, r.Plan.Start-1, r.now(), time.Hour)
	if r.auditor.audit(r.sub); len(r.asked()) > 0 {
		t.Error("the next audit follows at once")
	}
	for _, late := range [][]*report.Report{nil, {readingOf(21, 9), readingOf(21, 5), readingOf(21, 7)}, nil, {readingOf(21, 999)}} {
		from := r.sub.audit.audited()
		for _, rep := range late {
			from = min(from, r.Plan.TimeOf(rep.Slot)-1)
			r.log(rep)
		}
		asked := r.audit()
		r.requireCover(asked, from, r.now(), time.Hour)
	}
}

func TestAnAuditGoesInPiecesOneAtATime(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors[2] = 200 })
	r.auditor.audit(r.sub)
	m := r.onlyAsked()
	if r.auditor.audit(r.sub); len(r.asked()) > 0 {
		t.Error("a second audit begins during the first")
	}
	r.reply(m, r.statement(m))
	all := append([]*signedlog.Inquiry{&m.Inquiry.Inquiry}, r.answerAll()...)
	r.requireCover(all, r.Plan.Start-1, r.now(), auditRows*r.Plan.Period/200)
	if len(all) != 2 || r.primary.asked != 2 {
		t.Errorf("it takes %d pieces, and counts %d", len(all), r.primary.asked)
	}
}

func TestAStatementThatCannotBeJudgedMovesNoAudit(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *signedlog.Statement){
		"the log has expired under it": func(r *rig, s *signedlog.Statement) { r.expireTo(signedlog.Horizon{Floor: s.Inquiry.AsOf}) },
		"it is too large": func(r *rig, s *signedlog.Statement) {
			for len(s.Sign(r.signers[2].Signer)) <= signedlog.MaxStatementSize {
				s.Rows = slices.Repeat(s.Rows, 2)
			}
		},
	} {
		r := newRig(t)
		r.at(r.Plan.PeriodStart(2))
		r.log(readingOf(21, 0))
		if r.audit(func(s *signedlog.Statement) { spoil(r, s) }); r.sub.audit.audited() != 0 {
			t.Errorf("%s, and it counts", name)
		}
	}
}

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
		head, from, finished := r.log(readingOf(21, 0)).Head, r.Plan.PeriodStart(50), false
		r.auditor.auditWindow(r.sub, from, r.now(), func(left []signedlog.Scope) { finished = len(left) > 0 })
		m := r.onlyAsked()
		if tc.floor {
			r.expireTo(signedlog.Horizon{Floor: signedlog.Vector{head}, Time: from.Add(tc.horizon)})
		}
		r.primary.down = tc.down
		if r.reply(m, nil); (len(r.asked()) > 0) != tc.again || finished == tc.again {
			t.Errorf("%s: it gives up: %v", name, finished)
		}
	}
}

func TestInquiriesFailInTheOrderOfAsking(t *testing.T) {
	r := newRig(t)
	var failed []int
	for i := range 20 {
		r.auditor.auditWindow(r.sub, r.now()-1, r.now(), func([]signedlog.Scope) { failed = append(failed, i) })
	}
	if r.inquiries.fail(func(*inquiry) bool { return true }); len(failed) != 20 || !slices.IsSorted(failed) {
		t.Errorf("they fail as %v", failed)
	}
}

func TestReviewsGoRoundAllThatTheLogHolds(t *testing.T) {
	const sensors, stride = 200, 10 * time.Second * reviewRows / 200
	r := newRig(t, func(c *roster.Config) { c.Sensors[2] = sensors })
	if r.auditor.review(r.sub); len(r.asked()) > 0 {
		t.Error("it reviews an empty log")
	}
	r.log(readingOf(21, 40))
	oldest := r.Plan.PeriodStart(40) - 1
	r.at(oldest)
	if r.auditor.review(r.sub); len(r.asked()) > 0 {
		t.Error("it reviews what is not yet past")
	}
	r.at(oldest.Add(3 * stride))
	round := func() (asked []*signedlog.Inquiry) {
		for reviews := 0; len(asked) == 0 || asked[len(asked)-1].To < r.now(); reviews++ {
			if r.auditor.review(r.sub); reviews == 3 {
				t.Fatal("the round does not end")
			}
			asked = append(asked, r.answerAll()...)
		}
		return asked
	}
	first := round()
	if first[0].From <= oldest {
		t.Error("a start begins at the oldest")
	}
	r.requireCover(first, first[0].From, r.now(), stride)
	for range 2 {
		r.requireCover(round(), oldest, r.now(), stride)
	}
	// A round that ends at the present begins again.
	r.sub.audit.reviewed = r.now()
	r.requireCover(round(), oldest, r.now(), stride)
	// The round begins again even though there are newer rows by then.
	r.after(time.Hour)
	for _, from := range []roster.Time{oldest, oldest.Add(stride)} {
		r.auditor.review(r.sub)
		if asked := r.answerAll(); asked[0].From != from {
			t.Errorf("it goes on from %v, not %v", asked[0].From, from)
		}
	}
}

func TestEveryEighthAuditReviewsThePast(t *testing.T) {
	r := newRig(t)
	r.log(readingOf(21, 0))
	r.audit()
	for n := 2; n <= 2*reviewEvery; n++ {
		if asked := r.audit(); (len(asked) > 1) != (n%reviewEvery == 0) {
			t.Errorf("audit %d sends %d inquiries", n, len(asked))
		}
	}
}

func TestChallengesArePacedAndEachKeepsItsOwnReplies(t *testing.T) {
	r := newRig(t)
	challenge := func() []sentMessage {
		r.auditor.challenge(r.sub, r.now())
		return r.asked()
	}
	lost := []*report.Report{readingOf(21, 50), readingOf(23, 51), readingOf(25, 52)}
	r.log(r.telling(lost[0], 55), r.telling(lost[1], 55))
	r.layout.node(3).down = true
	first := challenge()
	if len(first) != 2 || len(first[0].Inquiry.Slots) != 2 {
		t.Fatalf("it sends %+v", first)
	}
	r.log(r.telling(lost[2], 55))
	r.after(challengeEvery)
	for _, m := range first {
		if len(challenge()) > 0 {
			t.Fatal("a second challenge begins during the first")
		}
		r.reply(m, r.statement(m))
	}
	for _, m := range challenge() {
		r.reply(m, r.statement(m))
	}
	r.log(r.telling(readingOf(27, 53), 55))
	if r.after(challengeEvery - 1); len(challenge()) > 0 {
		t.Error("the next challenge comes too soon")
	}
	for _, rep := range lost {
		replies := r.Evidence(rep.Slot)[0].Replies
		if taken := r.Plan.TimeOf(rep.Slot).Stamp(); len(replies) != 2 || replies[0].Node != 2 || taken < replies[0].From || taken > replies[0].To {
			t.Errorf("the replies about %v are %+v", rep.Slot, replies)
		}
	}

	// They expire with the challenge's newest slot.
	denial := r.ledger.EvidenceFor(lost[0].Slot)[0].Denial
	for floor, kept := range []bool{true, false} {
		r.expirer.agreement.time = r.Plan.PeriodStart(roster.Period(52 + floor)).Add(r.Plan.Retention)
		if r.expirer.expire(r.sub); (r.Disk.Get(denialKey(2, *denial)) != nil) != kept {
			t.Errorf("with the floor at %d, they are kept: %v", 51+floor, !kept)
		}
	}
}

func hideAll(s *signedlog.Statement) { s.Rows = nil }

func TestACheatIsAccusedOnceAndItsFurtherProofsAreRationed(t *testing.T) {
	r := newRig(t)
	r.at(r.Plan.PeriodStart(2))
	hide := func(rep ...*report.Report) (events, proofs int) {
		for _, one := range rep {
			r.log(one)
		}
		r.audit(hideAll)
		for _, filed := range r.records() {
			if proofs++; filed.Event != nil {
				events++
			}
		}
		return events, proofs
	}
	for range 2 {
		if !r.sub.proofs.Take(r.steady(), 2*maxProofBytes) {
			t.Error("one audit cannot bring many proofs to light")
		}
	}
	r.sub.proofs.Saved, r.sub.proofs.PerSecond = 0, 1
	for i, step := range []struct {
		hidden         []*report.Report
		events, proofs int
	}{
		{[]*report.Report{readingOf(21, 1), readingOf(23, 1)}, 1, 1},
		{[]*report.Report{readingOf(21, 2)}, 1, 2}, // that spends the ration
		{[]*report.Report{readingOf(21, 3)}, 1, 2},
		{[]*report.Report{readingOf(21, 0)}, 2, 3}, // an earlier time comes into doubt, so it is on record regardless
	} {
		r.after(r.Plan.Period)
		if events, proofs := hide(step.hidden...); events != step.events || proofs != step.proofs {
			t.Errorf("step %d: %d accusations in %d records", i, events, proofs)
		}
	}
}

func TestAnInventedRowIsOnRecordOnce(t *testing.T) {
	r := newRig(t)
	invent := func(s *signedlog.Statement) { s.Rows = signedlog.Rows{{Slot: roster.Slot{Sensor: 21}}} }
	for range 3 {
		r.audit(invent)
	}
	if filed := r.records(); len(filed) != 1 || filed[0].Event == nil {
		t.Errorf("it files %+v", filed)
	}
}

func TestAHoleInItsOwnIndexAccusesNobodyHoweverLateItOpens(t *testing.T) {
	r := newRig(t)
	r.audit()
	rep := readingOf(21, 60)
	r.log(rep)
	r.after(r.Plan.Period)
	r.auditor.audit(r.sub)
	m := r.onlyAsked()
	honest := r.statement(m)
	disk.Clear(r.Disk, []byte{'i'}, []byte{'i' + 1})
	defer func() {
		if recover() == nil || len(r.records()) > 0 {
			t.Errorf("it goes on, and has filed %+v", r.records())
		}
	}()
	r.reply(m, honest)
}

func TestOnlyItsOwnShardAccusesASensor(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.ShardSize = 2 })
	other := readingOf(21, 3)
	other.Value = 100
	if r.log(readingOf(21, 3), other); len(r.records()) > 0 {
		t.Errorf("it files %+v", r.records())
	}
}

// overfill logs more rows of two slots than one statement holds.
func (r *rig) overfill(slots ...*report.Report) {
	for _, rep := range slots {
		header := r.entries(rep)[0]
		for batch := range signedlog.MaxRows / signedlog.MaxEntries * 5 / 8 {
			entries := make([][]byte, signedlog.MaxEntries)
			for i := range entries {
				entries[i] = slices.Clone(header)
				binary.BigEndian.PutUint16(entries[i][len(header)-keys.TagSize-2:], uint16(1000+batch*signedlog.MaxEntries+i))
			}
			r.sub.data.Append(r.signers[2].Signer, live, entries)
		}
	}
}

func TestNoInquiryAsksForMoreThanAStatementHoldsAndNoneIsJudgedOnMore(t *testing.T) {
	r := newRig(t)
	lost := []*report.Report{readingOf(21, 50), readingOf(23, 51)}
	r.log(r.telling(lost[0], 55), r.telling(lost[1], 55))
	r.overfill(lost...)
	r.auditor.challenge(r.sub, r.now())
	if slots := r.asked()[0].Inquiry.Slots; len(slots) != 1 {
		t.Errorf("it challenges %v", slots)
	}
	ask, _ := r.inquiries.newInquiry(r.sub, signedlog.Scope{To: r.now(), Values: signedlog.Everything})
	if r.auditor.judge(r.sub, &signedlog.Statement{Inquiry: *ask, Rows: signedlog.Rows{{Slot: lost[0].Slot}}}, nil) || len(r.records()) > 0 {
		t.Errorf("it judges, and files %+v", r.records())
	}
}

func TestEachWithheldVersionIsShownWithItsOwnProofAndWitnesses(t *testing.T) {
	r := newRig(t)
	r.at(r.Plan.PeriodStart(3))
	hidden := []*report.Report{readingOf(23, 1), readingOf(21, 1), readingOf(21, 1)}
	hidden[2].Value = 1000
	carrier := readingOf(22, 2)
	carrier.HasReading, carrier.Block.Plain = false, []report.Digest{hidden[1].Claim(r.Plan).Digest(r.ring.For(21))}
	var batches []*signedlog.Batch
	for _, rep := range hidden {
		batches = append(batches, r.log(rep))
	}
	r.log(carrier)
	r.audit(hideAll)
	versions := r.Evidence(hidden[1].Slot)
	for i, e := range versions {
		if *e.Value != hidden[1+i].Value.Float() || !slices.Equal(e.Batch, batches[1+i].Signed) || e.Replies[0].Challenge || len(e.Witnesses) != 1-i {
			t.Errorf("version %d: %+v", i, e)
		}
	}
	if len(versions) != 2 {
		t.Errorf("there are %d versions", len(versions))
	}
}

func TestAnAuditThatBreaksOffGoesOnFromThere(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors[2] = 200 })
	r.auditor.audit(r.sub)
	first := r.onlyAsked()
	r.reply(first, r.statement(first))
	second := r.onlyAsked()
	r.reply(second, nil)
	r.auditor.audit(r.sub)
	if again := r.onlyAsked(); again.Inquiry.From != second.Inquiry.From || r.sub.audit.audited() != 0 {
		t.Errorf("it broke off at %v, goes on at %v, and counts as audited up to %v", second.Inquiry.From, again.Inquiry.From, r.sub.audit.audited())
	}
}
