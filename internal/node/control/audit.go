package control

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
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

// tableDenial holds the replies to a challenge: subregion, period, id.
const tableDenial = 'N'

// auditor holds what storage nodes sign against their own logs.
type auditor struct {
	plan      *roster.Plan
	clock     *timekeeping
	inquiries *inquirer
	layout    *layout
	startup   *startup
	public    *keys.Public
	ledger    *ledger.Ledger
	disk      disk.Disk
	// random is seeded with the Authority's secret, so no node can foresee it.
	random *rand.ChaCha8
	// office files what has been proven.
	office  *office
	peers   *peers
	history *history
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
	// brokenOff is set if the last audit failed part way, and late then covers all that it left. The
	// next goes on from there: over a backhaul, one of an hour might never get through in one go.
	brokenOff            bool
	audits               int
	auditAt, challengeAt roster.Time
	// reviewed is how far the round of older rows has got, or 0 before it has begun.
	reviewed roster.Time
	// sharedAt is when a peer last told of an audit.
	sharedAt steady.Time
}

func (s *auditState) audited() roster.Time { return roster.Time(s.signedTo.Load()) }

func (s *auditState) reaudit(taken roster.Time) {
	if s.late == 0 || taken < s.late {
		s.late = taken
	}
}

// auditEvery is short because the watermark passes no audit. It also leaves
// time for several to fail before the last is older than lag.
func (a *auditor) auditEvery() time.Duration { return a.plan.Lag / 7 }

func (a *auditor) audit(sub *subregion) {
	if sub.audit.auditing || a.clock.Now() < sub.audit.auditAt {
		return
	}
	if primary := sub.holders[0].node; primary.leader != nil && a.clock.Steady().Sub(max(sub.audit.sharedAt, primary.routedAt)) < a.plan.Lag/2 {
		return
	}
	if !sub.audit.brokenOff {
		sub.audit.reaudit(sub.audit.audited() + 1)
	}
	began, to := a.clock.Now(), a.clock.Date()
	from := max(min(sub.audit.late, to)-1, to.Add(-ledger.Recent), a.plan.Start-1)
	sub.audit.auditing, sub.audit.late = true, 0
	a.auditWindow(sub, from, to, func(left []signedlog.Scope) {
		sub.audit.auditing, sub.audit.brokenOff = false, len(left) > 0
		for _, scope := range left {
			sub.audit.reaudit(scope.From + 1)
		}
		if len(left) > 0 {
			return
		}
		sub.audit.signedTo.Store(int64(to))
		sub.audit.auditAt = began.Add(a.auditEvery())
		sub.audit.audits++
		if a.clock.Verdict() == clock.InStep {
			a.peers.tell(sub.index, &message.Message{Audited: &message.Audited{Subregion: sub.index, To: to, Late: sub.audit.late, Records: a.office.written(sub)}})
		}
		if sub.audit.audits%reviewEvery == 0 {
			a.review(sub)
		}
	})
}

// takeAudited relies on a peer's audit, once this process has read what that put on record.
// It does so while one of its own is unanswered too, since its own link may be the one that is cut.
func (a *auditor) takeAudited(m *message.Audited) {
	if !a.layout.owned.Contains(m.Subregion) || a.clock.Verdict() != clock.InStep {
		return
	}
	sub := a.layout.subregion(m.Subregion)
	if !sub.office.Has(m.Records) {
		return
	}
	sub.audit.signedTo.Store(int64(min(m.To, a.clock.Date())))
	sub.audit.sharedAt = a.clock.Steady()
	if !sub.audit.auditing {
		sub.audit.late, sub.audit.brokenOff = m.Late, false
	} else if m.Late != 0 {
		sub.audit.reaudit(m.Late)
	}
}

// auditWindow has the primary sign for every row in a window, oldest first.
func (a *auditor) auditWindow(sub *subregion, from, to roster.Time, done func(left []signedlog.Scope)) {
	span := a.plan.Period * auditRows / time.Duration(a.plan.Sensors[sub.index])
	whole := []signedlog.Scope{{From: from, To: to, Values: signedlog.Everything}}
	a.inquiries.askSeries(&inquirySeries{sub: sub, left: whole, span: span, patience: auditPatience, done: done, take: func(ask *signedlog.Inquiry, signed codec.Signed) bool {
		s := a.inquiries.openStatement(sub.holders[0].node, ask, signed)
		return s != nil && a.judge(sub, s, signed)
	}})
}

// review audits the next of the rows that the log still holds, and after the
// newest begins again, so that tampering with any of them comes to light. It
// starts anywhere, or a process that often restarts would see only the oldest.
func (a *auditor) review(sub *subregion) {
	oldest, now, state := a.plan.PeriodStart(sub.data.FirstPeriod())-1, a.clock.Date(), &sub.audit
	switch {
	case oldest >= now:
		return
	case state.reviewed == 0:
		state.reviewed = oldest + roster.Time(a.random.Uint64()%uint64(now-oldest))
	case state.reviewed >= now:
		state.reviewed = oldest
	}
	from := max(state.reviewed, oldest)
	state.reviewed = from.Add(a.plan.Period * reviewRows / time.Duration(a.plan.Sensors[sub.index]))
	if state.reviewed >= now {
		state.reviewed = roster.Never
	}
	a.auditWindow(sub, from, min(state.reviewed, now), func([]signedlog.Scope) {})
}

// challenge asks every holder about the witnessed readings that are still
// missing, in time for the verdict to be in when the watermark reaches them.
func (a *auditor) challenge(sub *subregion, watermark roster.Time) {
	// A denial is about the log as far as this process has read it, which is too little until the primary has been compared.
	if sub.audit.challenging || a.clock.Now() < sub.audit.challengeAt || sub.holders[0].debt.stale || !sub.denials.Left(a.clock.Steady()) {
		return
	}
	lead := challengeEvery + 2*heartbeat
	if sub.holders[0].node.leader != nil {
		lead = -challengeEvery
	}
	slots := a.toChallenge(sub, watermark.Add(lead))
	if len(slots) == 0 {
		return
	}
	for len(slots) > 1 && !fits(sub, a.challengeAbout(sub, slots)) {
		slots = slots[:len(slots)/2]
	}
	sub.audit.challenging, sub.audit.challengeAt = true, a.clock.Now().Add(challengeEvery)
	c := &challenge{sub: sub, slots: slots}
	for _, h := range sub.holders {
		if h.node.down {
			continue
		}
		ask := a.challengeAbout(sub, slots)
		c.awaiting++
		h.node.challenged++
		a.inquiries.inquire(&inquiry{holder: h, ask: ask, reply: func(signed codec.Signed) { a.takeDenial(c, h, ask, signed) }}, challengeEvery)
	}
}

// toChallenge returns the oldest missing readings. A captured sensor can always
// list more of those, so after a challenge about old ones the latest go first.
func (a *auditor) toChallenge(sub *subregion, by roster.Time) (slots []roster.Slot) {
	unseen, latest := a.history.unseen(sub), a.plan.PeriodAt(by)-latestPeriods
	if sub.audit.challengedOld {
		slots = a.ledger.UnexplainedBut(sub.index, by, maxChallenged, challengePeriods, func(p roster.Period) bool { return p < latest || unseen(p) })
	}
	if len(slots) == 0 {
		slots = a.ledger.UnexplainedBut(sub.index, by, maxChallenged, challengePeriods, unseen)
	}
	sub.audit.challengedOld = len(slots) > 0 && slots[0].Period < latest
	return slots
}

// unseen returns a test of whether a period may have had readings that are in no log any more, and that the ledger
// lacks: they have expired, or are in a segment that is unread or lost. Every holder would deny those.
func (hist *history) unseen(sub *subregion) func(roster.Period) bool {
	from, until := hist.catalog.Unread(roster.Span{First: sub.index, Last: sub.index}, roster.Never)
	horizon, _ := sub.data.Horizon()
	expired := max(horizon.Time, hist.clock.Date().Add(-hist.plan.Retention))
	lost := hist.catalog.Lost(sub.index)
	return func(p roster.Period) bool {
		start := hist.plan.PeriodStart(p)
		return start < expired || from <= start && start < until || slices.ContainsFunc(lost, func(e catalog.Entry) bool { return e.ID.First <= p && p <= e.ID.Last })
	}
}

func (a *auditor) challengeAbout(sub *subregion, slots []roster.Slot) *signedlog.Inquiry {
	ask, _ := a.inquiries.newInquiry(sub, signedlog.Scope{From: a.plan.TimeOf(slots[0]) - 1, To: a.plan.TimeOf(slots[len(slots)-1]), Values: signedlog.Everything})
	ask.Slots = slots
	return ask
}

type challenge struct {
	sub      *subregion
	slots    []roster.Slot
	awaiting int
	// id is that of the inquiry that the primary answered.
	id uint64
	// replies has the primary's first, if byPrimary.
	replies   []codec.Signed
	byPrimary bool
}

// takeDenial counts a reply that matches the log. The ledger has every
// authentic row in that log, so such a reply denies each slot still missing.
func (a *auditor) takeDenial(c *challenge, h *holder, ask *signedlog.Inquiry, signed codec.Signed) {
	c.awaiting--
	if c.awaiting == 0 {
		c.sub.audit.challenging = false
	}
	s := a.inquiries.openStatement(h.node, ask, signed)
	if s == nil {
		return
	}
	switch rows, _ := c.sub.data.Rows(ask); {
	case h == c.sub.holders[0]:
		// One with made-up rows is proof against the primary. It is also a denial, unless they swell it.
		c.byPrimary = a.judge(c.sub, s, signed) && len(s.Rows) <= len(rows)+len(c.slots)
		c.replies = slices.Insert(c.replies, 0, signed)
		c.id = ask.ID
	case slices.Equal(rows, s.Rows):
		c.replies = append(c.replies, signed)
	default:
		return
	}
	c.sub.denials.Spend(a.clock.Steady(), len(signed))
	if c.byPrimary && len(c.replies) > 1 {
		denied := &message.Denied{Subregion: c.sub.index, ID: c.id, Slots: c.slots, Replies: slices.Clone(c.replies)}
		a.takeDenied(denied)
		a.peers.tell(c.sub.index, &message.Message{Denied: denied})
	}
}

// takePeersDenied charges the ration too, or a cheat could spend one at each replica.
func (a *auditor) takePeersDenied(m *message.Denied) {
	if a.layout.owned.Contains(m.Subregion) {
		for _, signed := range m.Replies {
			a.layout.subregion(m.Subregion).denials.Spend(a.clock.Steady(), len(signed))
		}
	}
	a.takeDenied(m)
}

// takeDenied records the outcome of a challenge, this process's or a peer's.
func (a *auditor) takeDenied(m *message.Denied) {
	if a.layout.owned.Contains(m.Subregion) && len(m.Slots) > 0 {
		denial := ledger.Denial{Period: m.Slots[len(m.Slots)-1].Period, ID: m.ID}
		a.disk.Write(disk.Change{Key: denialKey(m.Subregion, denial), Value: codec.Encode(m.Replies)})
		a.ledger.Deny(m.Subregion, m.Slots, denial)
	}
}

// storedReplies returns the replies behind a denial, unless they have expired. It leaves out the padded ones that an earlier release has kept.
func storedReplies(from disk.Disk, s int, d ledger.Denial) (replies []codec.Signed, found bool) {
	if codec.DecodeOwn(from.Get(denialKey(s, d)), &replies) != nil {
		return nil, false
	}
	return slices.DeleteFunc(replies, signedlog.Padded), true
}

func denialKey(s int, d ledger.Denial) []byte {
	k := binary.BigEndian.AppendUint16([]byte{tableDenial}, uint16(s))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(k, uint32(d.Period)), d.ID)
}
