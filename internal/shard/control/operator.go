package control

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// ActOnAlarm acknowledges or clears one episode of an alarm, as it was shown. It calls
// confirmed once the action is on two disks. An acknowledgement must have passed MayAcknowledge where it was taken.
func (n *Node) ActOnAlarm(now roster.Time, e alarm.Episode, a api.Action, by *revision.Bearer, confirmed func()) error {
	n.lock(now)
	defer n.mu.Unlock()
	return n.office.ActOnAlarm(e, a, by, confirmed)
}

// MayAcknowledge refuses an episode that has had news since its operator acted, which was so long ago.
// The action's date cannot tell that, since it may be by another clock: see CheckClockRoughly.
func (n *Node) MayAcknowledge(now roster.Time, e alarm.Episode, waited time.Duration) error {
	if waited <= office.PromptWithin {
		return nil
	}
	n.lock(now)
	defer n.mu.Unlock()
	return n.office.MayAcknowledge(e, waited)
}

// Actions returns what operators have done in the owned subregions, oldest first.
func (n *Node) Actions() (all []api.Action) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.office.Actions()
}

// Nodes describes the storage node of each owned subregion.
func (n *Node) Nodes(now roster.Time) (all []api.Node) {
	n.lock(now)
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		primary := sub.holders[0].node
		node := api.Node{Subregion: sub.index, Incarnation: view.IncarnationName(primary.incarnation),
			Audited: n.auditor.Audited(sub.view).Stamp(), Dropped: n.ledger.Dropped(sub.index)}
		node.Inquiries, node.Challenges = n.auditor.Asked(primary)
		facts := n.assessor.shownFacts(sub)
		reason := availability.Of(n.Plan, sub.index, facts, availability.Window{From: now, To: now, Watermark: n.Watermark(now)})
		node.State = string(reason.State())
		if reason.State() != availability.Up || reason == availability.BeforeAdded {
			node.Reason = n.watcher.Explain(facts, reason, sub.index)
		}
		sealedBy := n.history.SealedBy(sub.view)
		for place, h := range sub.holders {
			if h.IsCopy() && n.history.Catalog().Holds(sub.index, place, sealedBy) {
				node.Copies++
			}
		}
		if from := n.history.OriginalsFrom(sub.view); from != 0 {
			node.OriginalsFrom = new(from.Stamp())
		}
		if taken, found := n.ledger.Newest(sub.index, n.clock.Date()); found {
			node.Newest = new(taken.Stamp())
		}
		all = append(all, node)
	}
	return all
}

// Sensors describes the sensors of an owned home subregion.
func (n *Node) Sensors(now roster.Time, home int) []api.Sensor {
	return n.markUnheard(home, n.ledger.Sensors(home, n.Watermark(now)))
}

// Batches returns the signed batches, of one followed log, that hold a report
// from a period that overlaps the window.
func (n *Node) Batches(subregion int, from, to roster.Time) []*signedlog.Batch {
	return n.layout.view.Batches(subregion, from, to)
}

// Episodes returns the alarm history of the subregions that the process answers for.
func (n *Node) Episodes() []alarm.Episode {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.layout.episodes()
}

// Evidence returns what the process holds about each missing or withheld
// version of a slot. An honest sensor gives one.
func (n *Node) Evidence(slot roster.Slot) (versions []api.Evidence) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.auditor.Evidence(slot)
}

// Import seals what the ledger lacks of some sifted readings of an owned subregion, and adds the outcome to a reply.
// The subregion is pending until a later call finds them in the ledger, and their entries on every holder.
func (n *Node) Import(now roster.Time, seg *segment.Segment, reply *api.Imported) {
	n.lock(now)
	defer n.mu.Unlock()
	n.history.Import(seg, reply)
}

// Unstored reports whether only control processes have an action that this one has taken, and has put on two disks.
func (n *Node) Unstored(a api.Action) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.office.Unstored(a)
}
