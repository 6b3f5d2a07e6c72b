package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// The pace that package audit keeps to.
const auditRows, reviewEvery, challengeEvery = 8192, 8, 4 * time.Second

// audit lets an audit come due, answers it, and returns what it asked.
func (r *rig) audit(lies ...func(*signedlog.Statement)) []*signedlog.Inquiry {
	r.after(r.Plan.Lag / 7)
	r.auditor.Audit(r.sub.view)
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
	if r.auditor.Audit(r.sub.view); len(r.asked()) > 0 {
		t.Error("the next audit follows at once")
	}
	for _, late := range [][]*report.Report{nil, {readingOf(21, 9), readingOf(21, 5), readingOf(21, 7)}, nil, {readingOf(21, 999)}} {
		from := r.auditor.Audited(r.sub.view)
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
	r.auditor.Audit(r.sub.view)
	m := r.onlyAsked()
	if r.auditor.Audit(r.sub.view); len(r.asked()) > 0 {
		t.Error("a second audit begins during the first")
	}
	r.reply(m, r.statement(m))
	all := append([]*signedlog.Inquiry{&m.Inquiry.Inquiry}, r.answerAll()...)
	r.requireCover(all, r.Plan.Start-1, r.now(), auditRows*r.Plan.Period/200)
	if counted, _ := r.auditor.Asked(r.primary); len(all) != 2 || counted != 2 {
		t.Errorf("it takes %d pieces, and counts %d", len(all), counted)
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
		if r.audit(func(s *signedlog.Statement) { spoil(r, s) }); r.auditor.Audited(r.sub.view) != 0 {
			t.Errorf("%s, and it counts", name)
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
		r.auditor.Challenge(r.sub.view, r.now())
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
	seg := &segment.Segment{Interval: segment.Interval{Subregion: 2}, Notes: []segment.Note{{Denial: denial}}}
	for floor, kept := range []bool{true, false} {
		agreed := r.Plan.PeriodStart(roster.Period(52 + floor)).Add(r.Plan.Retention)
		if r.history.Expire(r.sub.view, agreed); (r.auditor.RepliesFor(seg) != nil) != kept {
			t.Errorf("with the floor at %d, they are kept: %v", 51+floor, !kept)
		}
	}
}

func hideAll(s *signedlog.Statement) { s.Rows = nil }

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
	r.auditor.Audit(r.sub.view)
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
	r.auditor.Audit(r.sub.view)
	first := r.onlyAsked()
	r.reply(first, r.statement(first))
	second := r.onlyAsked()
	r.reply(second, nil)
	r.auditor.Audit(r.sub.view)
	if again := r.onlyAsked(); again.Inquiry.From != second.Inquiry.From || r.auditor.Audited(r.sub.view) != 0 {
		t.Errorf("it broke off at %v, goes on at %v, and counts as audited up to %v", second.Inquiry.From, again.Inquiry.From, r.auditor.Audited(r.sub.view))
	}
}
