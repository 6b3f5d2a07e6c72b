package storage

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A node that is cut off gives no receipts, so each report comes again and again,
// from its own sensors and its neighbours'. All that it logs must cross the link
// before its subregion is available. So it logs each reading once, a neighbour's
// only if that is alarming, and no courier's report. A sensor keeps a reading until it has a
// receipt, so a forgery that takes the true report's place only delays it.
//
// The node answers each reading of its own with a custody note. A sensor that reaches no
// backup either then stops sending an ordinary one, and after the repair sends first those that had no note.
const (
	// maxRemembered is about five hours of a subregion's readings. One that is still sent after that is logged once more.
	maxRemembered = 1 << 17
)

// outage is what the node has logged since it was cut off.
type outage struct {
	remembered    map[signedlog.Row]bool
	batchesCutOff int
}

// takeWhileCutOff reports whether a report is worth logging.
func (n *Node) takeWhileCutOff(e *entry) bool {
	h := &e.Header
	if h.HasReading && h.Subregion == n.Index && e.via == n.Index {
		e.late = true
		n.Air(n.hostNow, []report.Receipt{{Report: e.id, Slot: h.Slot, Tag: e.id.CustodyTag(n.ring.For(h.Sensor)), Custody: true}})
	}
	key := signedlog.Row{Slot: h.Slot, Value: h.Value}
	if !h.HasReading || n.remembered[key] || h.Subregion != n.Index && !h.Alarming(n.Plan) {
		return false
	}
	if n.remembered == nil || len(n.remembered) == maxRemembered {
		n.remembered = map[signedlog.Row]bool{}
	}
	n.remembered[key] = true
	return true
}

// leaveChain begins a new chain. A batch counts only after its parent, so this is
// how fresh readings pass a backlog, on their way to answers and to receipts alike.
// It does so seldom, since every holder keeps each chain's tip.
func (n *Node) leaveChain(chain signedlog.Incarnation) (left bool) {
	if chain != n.chain || n.chainAt != 0 && n.now.Sub(n.chainAt) < steady.Seldom {
		return false
	}
	n.chain = signedlog.ChainFor(n.chain.Next(), n.Keys.Signer, n.Public.Storage[n.Index])
	n.chainAt, n.holdings.announced = n.now, nil // the next reply is whole, and so names it
	n.changed()
	return true
}

// endOutage must be called when the node gets a new leader, before that is sent any batch. If the outage has left a backlog, the node
// passes it without waiting to be told. The batches in flight are behind it too, so their alarming readings are logged again, and go first.
func (n *Node) endOutage() {
	backlog := n.batchesCutOff > catchup.LongRun
	if n.outage = (outage{}); !backlog || !n.leaveChain(n.chain) {
		return
	}
	n.name(n.flights)
	behind, newest := n.flights, n.open
	n.flights, n.open, n.openBytes = nil, nil, 0
	for _, f := range behind {
		for i, e := range f.entries {
			if e.abandoned = !e.resendsQuickly() || !e.Alarming(n.Plan); !e.abandoned {
				e.encoded = f.batch.Entries[i]
				n.enqueue(e)
			}
		}
	}
	// A log keeps the order of hearing, which the detector relies on.
	for _, e := range newest {
		n.enqueue(e)
	}
	n.flush()
}
