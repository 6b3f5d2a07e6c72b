package audit

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// The audit asks each primary for all its new rows, and goes round the older
// ones. Its pace is its own: no query causes an audit or a challenge. A node's
// leader tells its peers the outcome, and they ask for themselves only if that is overdue.
const (
	auditPatience = 10 * time.Second
	// Every reviewEvery-th audit also asks for about reviewRows older rows.
	reviewEvery = 8
	reviewRows  = 1024
	// One inquiry asks for about auditRows rows.
	auditRows = 8192

	// challengeEvery gives a node, which holds up to four logs, at most two
	// challenges a second, even from two leaders.
	challengeEvery = 4 * time.Second
	// One challenge names at most maxChallenged slots, within challengePeriods.
	maxChallenged    = 256
	challengePeriods = 240
	// Every other challenge is about the latestPeriods, if they have a missing reading.
	latestPeriods = 30
	// denialsSaved is how much of the ration for replies is saved up: those to one challenge of the largest size.
	denialsSaved = 5 * time.Minute
)

// Host is what an Auditor needs of its process.
type Host interface {
	// TellPeers sends a message to the other control processes that follow a subregion.
	TellPeers(s int, m *message.Message)
	// Unread reports whether some holder may have something that the process has not read since it started.
	Unread(*view.Subregion) bool
	// Unseen returns a test of whether a period may have had readings that are in no log any more, and that the ledger lacks.
	Unseen(*view.Subregion) func(roster.Period) bool
}

// Office files what has been proven.
type Office interface {
	Record(sub *view.Subregion, r office.Record, confirmed func())
	Written(*view.Subregion) signedlog.Vector
}

// Auditor audits and challenges the storage nodes of the owned subregions.
type Auditor struct {
	plan    *roster.Plan
	clock   view.Clock
	process view.Process
	layout  *view.Layout
	public  *keys.Public
	ledger  *ledger.Ledger
	disk    disk.Disk
	random  *rand.ChaCha8
	office  Office
	host    Host

	inquiries  inquirer
	states     view.Table[auditState]
	challenged map[view.Node]int
}

// New returns an auditor. No storage node must be able to foresee what random draws.
func New(e view.Env, random *rand.ChaCha8, o Office, host Host) *Auditor {
	a := &Auditor{plan: e.Plan, clock: e.Clock, process: e.Process, layout: e.Layout, public: e.Public, ledger: e.Ledger, disk: e.Disk, random: random, office: o, host: host,
		inquiries: inquirer{out: e.Out, clock: e.Clock, public: e.Public, serial: uint64(e.Incarnation) >> 2, open: map[uint64]*inquiry{}, asked: map[view.Node]int{}},
		states:    view.NewTable[auditState](e.Layout), challenged: map[view.Node]int{}}
	for _, sub := range e.Layout.Subregions {
		state := a.states.Of(sub)
		state.proofs, state.denials = catchup.WriteRation(e.Plan, sub.Index), catchup.WriteRation(e.Plan, sub.Index)
		state.denials.Saved = denialsSaved
	}
	return a
}

// Audited returns the time up to which a subregion's primary has signed for its rows. It needs no lock.
func (a *Auditor) Audited(sub *view.Subregion) roster.Time { return a.states.Of(sub).audited() }

// Reaudit has the next audit go back to a reading that was taken at a given time.
func (a *Auditor) Reaudit(sub *view.Subregion, taken roster.Time) { a.states.Of(sub).reaudit(taken) }

// Late returns the oldest time that Reaudit has been given since the last audit was sent, or 0.
func (a *Auditor) Late(sub *view.Subregion) roster.Time { return a.states.Of(sub).late }

// Asked returns how many inquiries a node has been sent, and how many of those were challenges.
func (a *Auditor) Asked(node view.Node) (inquiries, challenges int) {
	return a.inquiries.asked[node], a.challenged[node]
}

// TakeAnswer takes a node's answer to an inquiry.
func (a *Auditor) TakeAnswer(node view.Node, answer *message.Answer) {
	a.inquiries.takeAnswer(node, answer)
}

// FailOverdue gives up the inquiries whose answers are late.
func (a *Auditor) FailOverdue() {
	a.inquiries.fail(func(q *inquiry) bool { return a.clock.Steady() >= q.deadline })
}

// FailAt gives up the inquiries that a node's restart or broken link may have lost.
func (a *Auditor) FailAt(node view.Node) {
	a.inquiries.fail(func(q *inquiry) bool { return q.node == node })
}

// auditState is the auditor's record of one subregion.
type auditState struct {
	// signedTo is the time up to which the primary has signed for its rows. Queries read it without the lock.
	signedTo atomic.Int64
	// late is the oldest reading logged since the last audit was sent, or 0.
	late                  roster.Time
	auditing, challenging bool
	// challengedOld is set if the last challenge began before the latestPeriods.
	challengedOld bool
	// nextOld is the period after the last such challenge.
	nextOld roster.Period
	// brokenOff is set if the last audit failed part way, and late then covers all that it left. The
	// next goes on from there: over a backhaul, one of an hour might never get through in one go.
	brokenOff            bool
	audits               int
	auditAt, challengeAt roster.Time
	// reviewed is how far the round of older rows has got, or 0 before it has begun.
	reviewed roster.Time
	// sharedAt is when a peer last told of an audit.
	sharedAt steady.Time

	fork fork
	// proofs rations the records of a primary that stands accused, and denials the challenges by their replies, whose rows it chooses.
	proofs, denials *catchup.Ration
}

func (s *auditState) audited() roster.Time { return roster.Time(s.signedTo.Load()) }

func (s *auditState) reaudit(taken roster.Time) {
	if s.late == 0 || taken < s.late {
		s.late = taken
	}
}

// auditEvery is short because the watermark passes no audit. It also leaves
// time for several to fail before the last is older than lag.
func (a *Auditor) auditEvery() time.Duration { return a.plan.Lag / 7 }

func (a *Auditor) Audit(sub *view.Subregion) {
	state := a.states.Of(sub)
	if state.auditing || a.clock.Now() < state.auditAt {
		return
	}
	if primary := sub.Primary(); primary.Relayed() && a.clock.Steady().Sub(max(state.sharedAt, primary.RoutedAt())) < a.plan.Lag/2 {
		return
	}
	if !state.brokenOff {
		state.reaudit(state.audited() + 1)
	}
	began, to := a.clock.Now(), a.clock.Date()
	from := max(min(state.late, to)-1, to.Add(-ledger.Recent), a.plan.Start-1)
	state.auditing, state.late = true, 0
	a.auditWindow(sub, from, to, func(left []signedlog.Scope) {
		state.auditing, state.brokenOff = false, len(left) > 0
		for _, scope := range left {
			state.reaudit(scope.From + 1)
		}
		if len(left) > 0 {
			return
		}
		state.signedTo.Store(int64(to))
		state.auditAt = began.Add(a.auditEvery())
		state.audits++
		if a.clock.Verdict() == clock.InStep {
			a.host.TellPeers(sub.Index, &message.Message{Audited: &message.Audited{Subregion: sub.Index, To: to, Late: state.late, Records: a.office.Written(sub)}})
		}
		if state.audits%reviewEvery == 0 {
			a.review(sub)
		}
	})
}

// TakeAudited relies on a peer's audit, once this process has read what that put on record.
// It does so while one of its own is unanswered too, since its own link may be the one that is cut.
func (a *Auditor) TakeAudited(m *message.Audited) {
	if !a.layout.Owned.Contains(m.Subregion) || a.clock.Verdict() != clock.InStep {
		return
	}
	sub := a.layout.Subregion(m.Subregion)
	state := a.states.Of(sub)
	if slices.ContainsFunc(m.Records, func(tip signedlog.Head) bool { return !sub.Office.Has(tip) }) {
		return
	}
	state.signedTo.Store(int64(min(m.To, a.clock.Date())))
	state.sharedAt = a.clock.Steady()
	if !state.auditing {
		state.late, state.brokenOff = m.Late, false
	} else if m.Late != 0 {
		state.reaudit(m.Late)
	}
}

// auditWindow has the primary sign for every row in a window, oldest first.
func (a *Auditor) auditWindow(sub *view.Subregion, from, to roster.Time, done func(left []signedlog.Scope)) {
	span := a.plan.Period * auditRows / time.Duration(a.plan.Sensors[sub.Index])
	whole := []signedlog.Scope{{From: from, To: to, Values: signedlog.Everything}}
	a.inquiries.askSeries(&inquirySeries{sub: sub, left: whole, span: span, patience: auditPatience, done: done, take: func(ask *signedlog.Inquiry, signed codec.Signed) bool {
		s := a.inquiries.openStatement(sub.Primary(), ask, signed)
		return s != nil && a.judge(sub, s, signed)
	}})
}

// review audits the next of the rows that the log still holds, and after the
// newest begins again, so that tampering with any of them comes to light. It
// starts anywhere, or a process that often restarts would see only the oldest.
func (a *Auditor) review(sub *view.Subregion) {
	oldest, now, state := a.plan.PeriodStart(sub.Data.FirstPeriod())-1, a.clock.Date(), a.states.Of(sub)
	switch {
	case oldest >= now:
		return
	case state.reviewed == 0:
		state.reviewed = oldest + roster.Time(a.random.Uint64()%uint64(now-oldest))
	case state.reviewed >= now:
		state.reviewed = oldest
	}
	from := max(state.reviewed, oldest)
	state.reviewed = from.Add(a.plan.Period * reviewRows / time.Duration(a.plan.Sensors[sub.Index]))
	if state.reviewed >= now {
		state.reviewed = roster.Never
	}
	a.auditWindow(sub, from, min(state.reviewed, now), func([]signedlog.Scope) {})
}
