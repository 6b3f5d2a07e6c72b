package outlet

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// Judge says of a node's answers whether another replica may have better ones. It is safe for concurrent use.
type Judge struct {
	node *control.Node

	mu       sync.Mutex
	lookedAt roster.Time
	last     shortcomings
}

// NewJudge returns a node's.
func NewJudge(n *control.Node) *Judge { return &Judge{node: n} }

// Verdict is the rank of a replica for one answer.
type Verdict struct {
	Rank message.Rank
	// Doubts tells apart two replicas that are both Behind or CutOff.
	Doubts api.Doubts
	// Passing says that the replica has only a moment's catching up to do, as after any repair.
	Passing bool
}

// LacksHistory reports whether the answer rests on sealed history that the replica has yet to read.
func (v Verdict) LacksHistory() bool { return v.Doubts&api.MayLackRecords != 0 }

// shortcomings are what the node says under its lock.
type shortcomings struct {
	// poorView is set if fewer than half of the shard's storage nodes are up, or the links to them may be poor.
	poorView bool
	// short has the subregions of which a peer may have more readings.
	short []int
	// unread, unreadNear and justBack are the node's UnreadHistory, UnreadNear and JustBack.
	unread     map[int]availability.Span
	unreadNear []int
	justBack   bool
}

var (
	// sharedReasons are those that every replica gives alike whose own links are sound.
	sharedReasons = []availability.Reason{
		availability.Expired, availability.NoSlot, availability.BeforeStart, availability.BeforeAdded, availability.AfterEnd, availability.AfterBackup,
		availability.NodeDown, availability.RadioCut, availability.NoBackup, availability.DiskStalled, availability.LogWithheld,
	}
	// ownReasons are those that say nothing of any other replica.
	ownReasons = []availability.Reason{availability.HistoryUnread, availability.NearUnread, availability.ClockWrong}
)

// Of ranks an answer by its parts of the node's own shard.
func (j *Judge) Of(now roster.Time, a *api.Answer) Verdict {
	n, v := j.node, Verdict{Rank: message.Behind}
	unavailable := j.ownParts(a, func(p *api.Part) bool { return p.Label == api.Unavailable })
	if j.lacksHistory(now, a, unavailable) { // in a wide outage every replica is behind, and this one must not pass for as good
		v.Doubts = api.MayLackRecords
	}
	switch {
	case len(unavailable) > 0 && n.Stranded():
		v.Rank = message.CutOff
	case len(unavailable) > 0 && (v.LacksHistory() || j.seesLittle(now, a)):
	case j.isCatchingUp(now, a, unavailable):
		v.Passing = !n.Limping()
	case n.Limping():
		v.Rank = message.Slow
	default:
		return Verdict{Rank: message.Fit}
	}
	v.Doubts |= Solitude(n)
	return v
}

// Solitude tells apart two replicas that are both cut off from storage. One may still reach a few nodes, or get a flood's carried readings from another shard.
func Solitude(n *control.Node) (doubts api.Doubts) {
	if n.Stranded() {
		doubts |= api.Stranded
	}
	if n.Alone() {
		doubts |= api.Alone
	}
	return doubts
}

// ownParts returns those of the node's shard that meet a condition.
func (j *Judge) ownParts(a *api.Answer, meets func(*api.Part) bool) (parts []*api.Part) {
	if a.Label == api.Complete {
		return nil
	}
	owned := j.node.Plan.Owned(j.node.Index)
	for i := range a.Subregions {
		if p := &a.Subregions[i]; owned.Contains(p.Subregion) && meets(p) {
			parts = append(parts, p)
		}
	}
	return parts
}

func (j *Judge) hasReplicas() bool { return j.node.Plan.Replicas > 1 }

// lacksHistory reports whether an unavailable part rests on sealed history that the node has not read.
// A part gives only its first reason, so the window counts too. The reason counts because the history may have come since.
func (j *Judge) lacksHistory(now roster.Time, a *api.Answer, unavailable []*api.Part) bool {
	return j.hasReplicas() && slices.ContainsFunc(unavailable, func(p *api.Part) bool {
		span, found := j.look(now).unread[p.Subregion]
		return found && a.From < span.Until.Stamp() && span.From.Stamp() <= a.To || says(p, availability.HistoryUnread)
	})
}

// seesLittle reports whether the node's own links may be why parts are unavailable, or a peer may have more of their readings.
func (j *Judge) seesLittle(now roster.Time, a *api.Answer) bool {
	n := j.node
	if n.Limping() || n.Faltering() || n.Trailing() && j.hasReplicas() {
		return true
	}
	state := j.look(now)
	return state.poorView || slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return slices.Contains(state.short, p.Subregion) })
}

// isCatchingUp reports whether a part may be unavailable, or have silent slots, only because the node has yet to read what a replica has.
// Just after it has been held up, every reason counts that is not known to be shared, so a new one does.
func (j *Judge) isCatchingUp(now roster.Time, a *api.Answer, unavailable []*api.Part) bool {
	if !j.hasReplicas() {
		return false
	}
	ownFault := func(p *api.Part) bool {
		return says(p, ownReasons...) || j.look(now).justBack && !says(p, sharedReasons...)
	}
	mayBeNextDoor := func(p *api.Part) bool { return p.Silent > 0 && slices.Contains(j.look(now).unreadNear, p.Subregion) }
	return slices.ContainsFunc(unavailable, ownFault) || j.ownParts(a, mayBeNextDoor) != nil
}

func says(p *api.Part, reasons ...availability.Reason) bool {
	return slices.ContainsFunc(reasons, func(r availability.Reason) bool { return r.SaidBy(p.Reason, p.Subregion) })
}

// look asks the node only now and then. That takes 10 µs of its lock for each subregion, and in an outage most answers need it.
func (j *Judge) look(now roster.Time) shortcomings {
	j.mu.Lock()
	defer j.mu.Unlock()
	n := j.node
	every := max(20, time.Duration(n.Plan.Owned(n.Index).Len())) * time.Millisecond
	if now.Sub(j.lookedAt).Abs() <= every {
		return j.last
	}
	nodes, up := n.Nodes(now), 0
	for _, node := range nodes {
		if node.State == api.StateUp {
			up++
		}
	}
	mostlyDown := 2*up < len(nodes) && (up == 0 || !n.OthersLimp())
	j.lookedAt = now
	j.last = shortcomings{poorView: mostlyDown || n.MayLimp(), short: n.MayLackReadings(), unread: n.UnreadHistory(), unreadNear: n.UnreadNear(), justBack: n.JustBack()}
	return j.last
}
