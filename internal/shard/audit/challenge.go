package audit

import (
	"slices"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// Challenge asks every holder about the witnessed readings that are still
// missing, in time for the verdict to be in when the watermark reaches them.
func (a *Auditor) Challenge(sub *view.Subregion, watermark roster.Time) {
	state := a.states.Of(sub)
	// A denial is about the log as far as this process has read it, which is too little until the primary has been compared.
	if state.challenging || a.clock.Now() < state.challengeAt || sub.Holders[0].Stale() || !a.states.Of(sub).denials.Left(a.clock.Steady()) {
		return
	}
	lead := challengeEvery + 2*view.Heartbeat
	if sub.Primary().Relayed() {
		lead = -challengeEvery
	}
	slots := a.toChallenge(sub, watermark.Add(lead))
	if len(slots) == 0 {
		return
	}
	for len(slots) > 1 && !fits(sub, a.challengeAbout(sub, slots)) {
		slots = slots[:len(slots)/2]
	}
	if state.challengedOld {
		state.nextOld = slots[len(slots)-1].Period + 1
	}
	state.challenging, state.challengeAt = true, a.clock.Now().Add(challengeEvery)
	c := &challenge{sub: sub, slots: slots}
	for _, h := range sub.Holders {
		if h.Node().Down() {
			continue
		}
		ask := a.challengeAbout(sub, slots)
		c.awaiting++
		a.challenged[h.Node()]++
		a.inquiries.inquire(&inquiry{sub: sub, node: h.Node(), ask: ask, reply: func(signed codec.Signed) { a.takeDenial(c, h, ask, signed) }}, challengeEvery)
	}
}

// toChallenge returns the oldest missing readings. A captured sensor can always list more of those. So after a challenge
// about old ones the latest go first, and the next about old ones goes on from the period where that ended.
func (a *Auditor) toChallenge(sub *view.Subregion, by roster.Time) (slots []roster.Slot) {
	state, unseen, latest := a.states.Of(sub), a.host.Unseen(sub), a.plan.PeriodAt(by)-latestPeriods
	from := func(first roster.Period) []roster.Slot {
		return a.ledger.UnexplainedBut(sub.Index, by, maxChallenged, challengePeriods, func(p roster.Period) bool { return p < first || unseen(p) })
	}
	if state.challengedOld {
		if slots, state.challengedOld = from(latest), false; len(slots) > 0 {
			return slots
		}
	}
	if slots = from(state.nextOld); state.nextOld > 0 && (len(slots) == 0 || slots[0].Period >= latest) {
		slots = from(0)
	}
	state.challengedOld, state.nextOld = len(slots) > 0 && slots[0].Period < latest, 0
	return slots
}

func (a *Auditor) challengeAbout(sub *view.Subregion, slots []roster.Slot) *signedlog.Inquiry {
	ask, _ := a.inquiries.newInquiry(sub, signedlog.Scope{From: a.plan.TimeOf(slots[0]) - 1, To: a.plan.TimeOf(slots[len(slots)-1]), Values: signedlog.Everything})
	ask.Slots = slots
	return ask
}

type challenge struct {
	sub      *view.Subregion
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
func (a *Auditor) takeDenial(c *challenge, h view.Holder, ask *signedlog.Inquiry, signed codec.Signed) {
	c.awaiting--
	if c.awaiting == 0 {
		a.states.Of(c.sub).challenging = false
	}
	s := a.inquiries.openStatement(h.Node(), ask, signed)
	if s == nil {
		return
	}
	switch rows, _ := c.sub.Data.Rows(ask); {
	case h == c.sub.Holders[0]:
		// One with made-up rows is proof against the primary. It is also a denial, unless they swell it.
		c.byPrimary = a.judge(c.sub, s, signed) && len(s.Rows) <= len(rows)+len(c.slots)
		c.replies = slices.Insert(c.replies, 0, signed)
		c.id = ask.ID
	case slices.Equal(rows, s.Rows):
		c.replies = append(c.replies, signed)
	default:
		return
	}
	a.states.Of(c.sub).denials.Spend(a.clock.Steady(), len(signed))
	if c.byPrimary && len(c.replies) > 1 {
		denied := &message.Denied{Subregion: c.sub.Index, ID: c.id, Slots: c.slots, Replies: slices.Clone(c.replies)}
		a.takeDenied(denied)
		a.host.TellPeers(c.sub.Index, &message.Message{Denied: denied})
	}
}

// TakePeersDenied charges the ration too, or a cheat could spend one at each replica.
func (a *Auditor) TakePeersDenied(m *message.Denied) {
	if a.layout.Owned.Contains(m.Subregion) {
		for _, signed := range m.Replies {
			a.states.Of(a.layout.Subregion(m.Subregion)).denials.Spend(a.clock.Steady(), len(signed))
		}
	}
	a.takeDenied(m)
}

// takeDenied records the outcome of a challenge, this process's or a peer's.
func (a *Auditor) takeDenied(m *message.Denied) {
	if a.layout.Owned.Contains(m.Subregion) && len(m.Slots) > 0 {
		denial := ledger.Denial{Period: m.Slots[len(m.Slots)-1].Period, ID: m.ID}
		a.disk.Write(disk.Change{Key: denialKey(m.Subregion, denial), Value: codec.Encode(m.Replies)})
		a.ledger.Deny(m.Subregion, m.Slots, denial)
	}
}
