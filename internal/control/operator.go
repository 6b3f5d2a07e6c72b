package control

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/archive"
	"example.com/levee/internal/availability"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/network"
)

// ActOnAlarm acknowledges or clears one episode of an alarm. It calls
// confirmed once the action is on two disks.
func (n *Node) ActOnAlarm(now network.Time, e alarm.Episode, a api.Action, confirmed func()) error {
	step, known := map[string]alarm.Step{"ack": alarm.Acknowledge, "clear": alarm.Clear}[a.What]
	if !known {
		return fmt.Errorf("cannot %q an alarm: use ack or clear", a.What)
	}
	if !n.owned.Contains(e.Subregion) {
		return fmt.Errorf("subregion %d belongs to another control shard", e.Subregion)
	}
	n.lock(now)
	defer n.mu.Unlock()
	n.record(n.subregion(e.Subregion), record{Action: &a,
		Event: &alarm.Event{At: max(n.now, e.Opened), Kind: e.Kind, Step: step, Of: e.Opened, Action: &a}}, confirmed)
	return nil
}

// ActOnSensor retires or enrolls a sensor. It calls confirmed once the action is on two disks.
func (n *Node) ActOnSensor(now network.Time, id network.SensorID, a api.Action, confirmed func()) error {
	if a.What != "retire" && a.What != "enroll" {
		return fmt.Errorf("cannot %q a sensor: use retire or enroll", a.What)
	}
	if !n.Plan.Exists(id) {
		return fmt.Errorf("sensor %d is not in the roster", id)
	}
	home, _ := n.Plan.Home(id)
	if !n.owned.Contains(home) {
		return fmt.Errorf("sensor %d belongs to another control shard", id)
	}
	n.lock(now)
	defer n.mu.Unlock()
	order := n.ledger.NewOrder(n.now, id, a.What == "retire")
	if !n.readsAllAround(home) {
		// The sensor's past silence may be only this process's blindness, with
		// stored readings behind it. Only the slots to come can be excused.
		order.Heard = max(order.Heard, n.Plan.LastDue(id, n.now))
	}
	n.record(n.subregion(home), record{Action: &a, Order: &order}, confirmed)
	return nil
}

// readsAllAround reports whether the ledger has every reading that a sensor of
// this home has stored. Each is on two holders, so one may be out of reach.
func (n *Node) readsAllAround(home int) bool {
	for s := range n.Plan.Around(home).All {
		unread := 0
		for _, h := range n.subregion(s).holders {
			if h.node.down || h.lagging || h.fresh == 0 {
				unread++
			}
		}
		if unread > 1 {
			return false
		}
	}
	return true
}

// revive enrols a retired sensor that has sent a report without a reading. Such
// a report leaves no mark in the ledger, as a reading or a digest would.
func (n *Node) revive(slot network.Slot) {
	home, _ := n.Plan.Home(slot.Sensor)
	if alive := n.Plan.TimeOf(slot); n.owned.Contains(home) && alive <= n.now && n.ledger.Revives(slot) {
		n.record(n.subregion(home), record{Order: new(n.ledger.NewOrder(alive, slot.Sensor, false))}, nil)
	}
}

// Actions returns what operators have done in the owned subregions, oldest first.
func (n *Node) Actions() (all []api.Action) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.ownedSubregions() {
		all = append(all, sub.actions...)
	}
	slices.SortStableFunc(all, func(a, b api.Action) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Subject, b.Subject)) })
	return slices.Compact(all)
}

// Nodes describes the storage node of each owned subregion.
func (n *Node) Nodes(now network.Time) (all []api.Node) {
	n.lock(now)
	defer n.mu.Unlock()
	for _, sub := range n.ownedSubregions() {
		primary := sub.holders[0].node
		node := api.Node{Subregion: sub.index, Incarnation: incarnationName(primary.incarnation),
			Audited: sub.audited.Stamp(), Challenges: primary.challenged, Inquiries: primary.asked}
		facts := n.facts(sub)
		reason := availability.Of(n.Plan, facts, availability.Window{From: now, To: now, Watermark: n.Watermark(now)})
		node.State = string(reason.State())
		if reason.State() != availability.Up {
			node.Reason = facts.Explain(reason, sub.index)
		}
		for _, h := range sub.holders {
			if h.isCopy() {
				node.Copies++
			}
		}
		all = append(all, node)
	}
	return all
}

func incarnationName(inc archive.Incarnation) string { return fmt.Sprintf("%016x", uint64(inc)) }

// Sensors describes the sensors of an owned home subregion.
func (n *Node) Sensors(now network.Time, home int) []api.Sensor {
	return n.ledger.Sensors(home, n.Watermark(now))
}

// Evidence returns what the process holds about a missing or withheld reading.
func (n *Node) Evidence(slot network.Slot) api.Evidence {
	e := api.Evidence{Sensor: int(slot.Sensor), Time: n.Plan.TimeOf(slot).Stamp(), Witnesses: []int{}, Replies: []api.Reply{}}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, d := range n.ledger.Dossiers(slot) {
		e.Subregion = d.Subregion
		for _, id := range d.Witnesses {
			e.Witnesses = append(e.Witnesses, int(id))
		}
		var replies []codec.Signed
		if d.Proof != nil {
			replies, e.Batch = n.proofOf(slot, n.subregion(d.Subregion), *d.Proof)
		} else if d.Denial != nil && codec.DecodeOwn(n.Disk.Get(denialKey(d.Subregion, *d.Denial)), &replies) != nil {
			continue // expired
		}
		for _, signed := range replies {
			if s, err := archive.OpenStatement(signed, n.public); err == nil {
				e.Replies = append(e.Replies, api.Reply{Node: s.Node, Incarnation: incarnationName(s.Incarnation), Challenge: len(s.Inquiry.Slots) > 0,
					From: s.Inquiry.From.Stamp(), To: s.Inquiry.To.Stamp(), Rows: len(s.Rows), Signed: signed})
			}
		}
	}
	return e
}

// proofOf returns the statement and the batch that prove a slot withheld.
func (n *Node) proofOf(slot network.Slot, sub *subregion, filed archive.Head) (statement []codec.Signed, batch []byte) {
	for _, office := range sub.office.Next(archive.Head{Incarnation: filed.Incarnation, Seq: filed.Seq}, 1) {
		for _, r := range recordsOf(office) {
			for _, b := range r.Proof.Batches {
				rows, _ := archive.ProveWithheld(n.Plan, n.public, b.Signed, r.Proof.Statement)
				if slices.ContainsFunc(rows, func(r archive.Row) bool { return r.Slot == slot }) {
					return []codec.Signed{r.Proof.Statement}, b.Signed
				}
			}
		}
	}
	return nil, nil
}

// Batches returns the signed batches, of one followed log, that hold a report
// from a period that overlaps the window.
func (n *Node) Batches(subregion int, from, to network.Time) []*archive.Batch {
	if !n.followed.Contains(subregion) {
		return nil
	}
	return slices.Collect(n.subregion(subregion).data.Touching(from, to))
}
