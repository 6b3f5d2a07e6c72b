package control

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/network"
)

// The audit asks each primary for all its new rows, by the same inquiry that
// a query would make. Its pace is its own, so neither audits nor challenges
// multiply with queries.
const (
	auditPatience = 10 * time.Second
	// Every sampleEvery-th audit also asks for sampleSpan of history.
	sampleEvery = 8
	sampleSpan  = time.Minute
	// auditRows is about how many rows one inquiry asks for, so that a slow link can carry the reply.
	auditRows = 8192

	// challengeEvery gives a node, which holds up to four logs, at most two
	// challenges a second from a shard's two replicas.
	challengeEvery = 4 * time.Second
	maxChallenged  = 256
)

// tableDenial holds the replies to a challenge: subregion, period, id.
const tableDenial = 'N'

type auditState struct {
	// audited is the time up to which the primary has signed for its rows.
	audited network.Time
	// late is the oldest reading logged since the last audit was sent, or 0.
	late                  network.Time
	auditing, challenging bool
	audits                int
	auditAt, challengeAt  network.Time
}

func (a *auditState) reaudit(taken network.Time) {
	if a.late == 0 || taken < a.late {
		a.late = taken
	}
}

// auditEvery leaves time for a few failed audits before the watermark overtakes the last.
func (n *Node) auditEvery() time.Duration { return n.Plan.Lag / 4 }

func (n *Node) audit(sub *subregion) {
	if sub.auditing || n.now < sub.auditAt {
		return
	}
	sub.reaudit(sub.audited + 1)
	from, to := max(sub.late-1, n.now.Add(-ledger.Recent), n.Plan.Start-1), n.now
	sub.auditing, sub.late = true, 0
	n.auditWindow(sub, from, to, func(left []archive.Scope) {
		sub.auditing = false
		if len(left) > 0 {
			sub.reaudit(left[0].From + 1)
			return
		}
		sub.audited, sub.auditAt = to, to.Add(n.auditEvery())
		sub.audits++
		if sub.audits%sampleEvery == 0 {
			n.sampleHistory(sub)
		}
	})
}

// auditWindow has the primary sign for every row in a window, oldest first.
func (n *Node) auditWindow(sub *subregion, from, to network.Time, done func(left []archive.Scope)) {
	piece := n.Plan.Period * auditRows / time.Duration(n.Plan.Sensors[sub.index])
	var pieces []archive.Scope
	for more := true; more; from = from.Add(piece) {
		more = to.Sub(from) > piece
		pieces = append(pieces, archive.Scope{From: from, To: min(to, from.Add(piece)), Values: archive.Everything})
	}
	n.askSeries(&series{sub: sub, left: pieces, patience: auditPatience, done: done, take: func(ask *archive.Inquiry, signed codec.Signed) bool {
		s := n.openStatement(sub.holders[0].node, ask, signed)
		return s != nil && n.judge(sub, s, signed)
	}})
}

// sampleHistory audits a minute that the node cannot foresee.
func (n *Node) sampleHistory(sub *subregion) {
	oldest := max(n.Plan.Start, n.now.Add(-n.Plan.Retention))
	if n.now <= oldest {
		return
	}
	draw := n.dice.Uint64()
	from := oldest + network.Time(draw%uint64(n.now-oldest))
	n.auditWindow(sub, from, from.Add(sampleSpan), func([]archive.Scope) {})
}

// challenge asks every holder about the witnessed readings that are still
// missing, in time for the verdict to be in when the watermark reaches them.
func (n *Node) challenge(sub *subregion) {
	if sub.challenging || n.now < sub.challengeAt {
		return
	}
	slots := n.ledger.Unexplained(sub.index, n.Watermark(n.now).Add(challengeEvery+2*heartbeat), maxChallenged, historyPiece)
	if len(slots) == 0 {
		return
	}
	for len(slots) > 1 && !fits(sub, n.challengeAbout(sub, slots)) {
		slots = slots[:len(slots)/2]
	}
	sub.challenging, sub.challengeAt = true, n.now.Add(challengeEvery)
	c := &challenge{sub: sub, slots: slots}
	for _, h := range sub.holders {
		if h.node.down {
			continue
		}
		ask := n.challengeAbout(sub, slots)
		c.awaiting++
		h.node.challenged++
		n.inquire(&inquiry{node: h.node, ask: ask, reply: func(signed codec.Signed) { n.takeDenial(c, h, ask, signed) }}, challengeEvery)
	}
}

func (n *Node) challengeAbout(sub *subregion, slots []network.Slot) *archive.Inquiry {
	ask, _ := n.newInquiry(sub, archive.Scope{From: n.Plan.TimeOf(slots[0]) - 1, To: n.Plan.TimeOf(slots[len(slots)-1]), Values: archive.Everything})
	ask.Slots = slots
	return ask
}

type challenge struct {
	sub      *subregion
	slots    []network.Slot
	awaiting int
	denial   ledger.Denial
	// replies has the primary's first, if byPrimary.
	replies   []codec.Signed
	byPrimary bool
}

// takeDenial counts a reply that matches the log. The ledger has every
// authentic row in that log, so such a reply denies each slot still missing.
func (n *Node) takeDenial(c *challenge, h *holder, ask *archive.Inquiry, signed codec.Signed) {
	if c.awaiting--; c.awaiting == 0 {
		c.sub.challenging = false
	}
	s := n.openStatement(h.node, ask, signed)
	if s == nil {
		return
	}
	if h == c.sub.holders[0] {
		c.byPrimary = n.judge(c.sub, s, signed)
		c.replies = slices.Insert(c.replies, 0, signed)
		c.denial = ledger.Denial{Period: c.slots[len(c.slots)-1].Period, ID: ask.ID}
	} else if rows, _ := c.sub.data.Rows(ask); slices.Equal(rows, s.Rows) {
		c.replies = append(c.replies, signed)
	}
	if c.byPrimary && len(c.replies) > 1 {
		n.Disk.Write(disk.Change{Key: denialKey(c.sub.index, c.denial), Value: codec.Encode(c.replies)})
		n.ledger.Deny(c.sub.index, c.slots, c.denial)
	}
}

func denialKey(s int, d ledger.Denial) []byte {
	k := binary.BigEndian.AppendUint16([]byte{tableDenial}, uint16(s))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(k, uint32(d.Period)), d.ID)
}
