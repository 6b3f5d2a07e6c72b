package control

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// The one node that a process hears may be a thief, so nothing of its logs is kept. But it may also be the only way out of a flood.
// Alarming readings prove themselves by their tags, and count as carried. To date them, its clock counts as that of any node that may be captured.

func (n *Node) overhear(node *storageNode, m *message.Message) {
	switch {
	case m.Carried != nil:
		n.takeCarried(node, m.Carried)
	case m.Rolls != nil:
		n.takeRolls(node, m.Rolls)
	case m.Push != nil:
		n.overhearBatch(node, m.Push)
	case m.Status != nil:
		if _, sent, _, ok := node.probing.Answer(m.Status.Serial, nil); ok {
			n.links.compareClock(node, n.clock.Steady().Sub(sent), m.Status.Now)
		}
	}
}

func (n *Node) overhearBatch(node *storageNode, b *signedlog.Batch) {
	_, h := node.source(b.Log)
	if h == nil || b.Log.Office || !h.sub.repeats.Take(n.clock.Steady(), catchup.Cost(b)) {
		return
	}
	reports := n.ledger.Verify(b)
	n.reader.tellTimes(reports, n.clock.hearAny)
	n.reader.tellTimes(reports, n.clock.hearPushed(h))
	var load []report.Carried
	for _, r := range reports {
		if r.HasReading {
			load = append(load, n.ledger.DigestOf(r.Claim(n.Plan)).Carried(n.Plan))
		}
	}
	n.carried.Take(load)
}
