package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// ActOnAlarm acknowledges or clears one episode of an alarm, as it was shown. It calls
// confirmed once the action is on two disks. An acknowledgement must have passed MayAcknowledge where it was taken.
func (n *Node) ActOnAlarm(now roster.Time, e alarm.Episode, a api.Action, by *revision.Bearer, confirmed func()) error {
	step, known := map[string]alarm.Step{api.VerbAck: alarm.Acknowledge, api.VerbClear: alarm.Clear}[a.What]
	if !known {
		return fmt.Errorf("cannot %q an alarm: use ack or clear", a.What)
	}
	if len(e.Events) == 0 {
		return fmt.Errorf("alarm %s was never raised", e.ID())
	}
	if !n.layout.owned.Contains(e.Subregion) {
		return fmt.Errorf("subregion %d belongs to another control shard", e.Subregion)
	}
	n.lock(now)
	defer n.mu.Unlock()
	given := n.clock.given(a)
	if step == alarm.Clear && given < n.clock.Date() {
		if err := refuseAfterNews(e, given, roster.Never); err != nil {
			return err
		}
	}
	asker := n.withdrawer.doubtDate(n.withdrawer.asker(by), a)
	n.office.record(n.layout.subregion(e.Subregion), record{Action: &a, Event: e.Answer(given, step, a), Asker: asker}, confirmed)
	return nil
}

// MayAcknowledge refuses an episode that has had news since its operator acted, which was so long ago.
// The action's date cannot tell that, since it may be by another clock: see CheckClockRoughly.
func (n *Node) MayAcknowledge(now roster.Time, e alarm.Episode, waited time.Duration) error {
	if waited <= PromptWithin {
		return nil
	}
	n.lock(now)
	defer n.mu.Unlock()
	// News that is dated well ahead is by a faster clock, and would refuse every try until this one had reached it.
	return refuseAfterNews(e, n.clock.Date().Add(-waited), n.clock.Date().Add(clock.Tolerance))
}

func refuseAfterNews(e alarm.Episode, after, until roster.Time) error {
	if slices.ContainsFunc(e.Events, func(ev alarm.Event) bool { return ev.Step == alarm.Raise && ev.At > after && ev.At <= until }) {
		return fmt.Errorf("alarm %s has had news while this action waited, so the action is dropped", e.ID())
	}
	return nil
}

// Actions returns what operators have done in the owned subregions, oldest first.
func (n *Node) Actions() (all []api.Action) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		all = append(all, sub.actions...)
	}
	all = append(all, n.Revisions.State().Actions...)
	slices.SortStableFunc(all, func(a, b api.Action) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Subject, b.Subject)) })
	all = slices.Compact(all)
	n.office.pending.mark(all)
	return all
}

// Nodes describes the storage node of each owned subregion.
func (n *Node) Nodes(now roster.Time) (all []api.Node) {
	n.lock(now)
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		primary := sub.holders[0].node
		node := api.Node{Subregion: sub.index, Incarnation: incarnationName(primary.incarnation),
			Audited: sub.audit.audited().Stamp(), Challenges: primary.challenged, Inquiries: primary.asked, Dropped: n.ledger.Dropped(sub.index)}
		facts := n.assessor.shownFacts(sub)
		reason := availability.Of(n.Plan, sub.index, facts, availability.Window{From: now, To: now, Watermark: n.Watermark(now)})
		node.State = string(reason.State())
		if reason.State() != availability.Up || reason == availability.BeforeAdded {
			node.Reason = n.watcher.explain(facts, reason, sub.index)
		}
		sealedBy := n.history.sealedBy(sub)
		for place, h := range sub.holders {
			if h.isCopy() && n.history.catalog.Holds(sub.index, place, sealedBy) {
				node.Copies++
			}
		}
		if from := sub.sealing.originalsFrom; from != 0 {
			node.OriginalsFrom = new(from.Stamp())
		}
		if taken, found := n.ledger.Newest(sub.index, n.clock.Date()); found {
			node.Newest = new(taken.Stamp())
		}
		all = append(all, node)
	}
	return all
}

func incarnationName(inc signedlog.Incarnation) string { return fmt.Sprintf("%016x", uint64(inc)) }

// Sensors describes the sensors of an owned home subregion.
func (n *Node) Sensors(now roster.Time, home int) []api.Sensor {
	return n.markUnheard(home, n.ledger.Sensors(home, n.Watermark(now)))
}

// Batches returns the signed batches, of one followed log, that hold a report
// from a period that overlaps the window.
func (n *Node) Batches(subregion int, from, to roster.Time) []*signedlog.Batch {
	return n.layout.batches(subregion, from, to)
}

// Episodes returns the alarm history of the subregions that the process answers for.
func (n *Node) Episodes() []alarm.Episode {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.layout.episodes()
}

// AlarmEvents returns the events from which Episodes follow.
func (n *Node) AlarmEvents() (all []alarm.PlacedEvent) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		all = sub.alarms.AppendEvents(all)
	}
	return all
}
