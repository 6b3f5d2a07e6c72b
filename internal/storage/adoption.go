package storage

import (
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A storage node logs any report that it hears, even a neighbour's. The report's own primary
// holds a copy of that log, finds the overheard report there, and adopts it into its own log.
//
// The neighbour may have forged such reports, so they are adopted at a limited pace. None is
// dropped for that: what does not fit in the queue waits on the disk. The newest go first, or
// the junk of a neighbour that was once captured would hold up true readings for hours.
const (
	// maxQueued bounds each queue of reports that the node keeps in memory.
	maxQueued = 4096
	// One neighbour can use 1/adoptionDivisor of the node's own write ration. A node has at most four
	// neighbours whose logs it copies. Little more than one batch's worth can be saved up: a larger burst of
	// forgeries would take seconds to cross a narrow link, ahead of the node's own readings.
	adoptionDivisor = 6
)

// adoptedKey holds a position in each copy, up to which every overheard report is in the node's own log.
var adoptedKey = []byte("Adopted")

// overheardReport is a report in a neighbour's log that this node should log too.
type overheardReport struct {
	encoded []byte
	// via is the node whose radio is to send the receipt.
	via int
	// live is false for a report found while catching up, which may be old news.
	live bool
}

// adopts reports whether the copy is of a neighbour's reports.
func (n *Node) adopts(c *logCopy) bool { return !c.Log.Office && c.Log.Subregion != n.Index }

// adopt queues the overheard reports of a batch that has just been written, if it is the
// next in its chain and there is room. Otherwise readOverheard will come to it.
func (n *Node) adopt(c *logCopy, b *signedlog.Batch, live bool) {
	if !n.adopts(c) {
		return
	}
	if len(n.open) == 0 && !n.adopting() {
		n.flushAt = n.now.Add(roster.BatchWait)
	}
	switch read := c.read.Of(b.Head.Incarnation); {
	case signedlog.CompareHeads(b.Head, read) < 0:
		// A rival of a batch that was read. Its writer is a cheat, and the
		// overheard reports that overflow stay only in the copies of its log.
		if len(c.overheard) < maxQueued {
			c.overheard = n.appendOverheard(c.overheard, b, live)
		}
	case b.Parent == read && len(c.overheard) < signedlog.MaxEntries && !c.unread:
		c.overheard = n.appendOverheard(c.overheard, b, live)
		c.read = c.read.With(b.Head)
	default:
		c.unread = true
		if live {
			c.latest = n.appendOverheard(c.latest, b, live)
			c.latest = c.latest[max(0, len(c.latest)-maxQueued):]
		}
	}
}

// appendOverheard takes this subregion's reports, and those of the subregion
// beyond, whose primary has no copy of that neighbour's log.
func (n *Node) appendOverheard(overheard []overheardReport, b *signedlog.Batch, live bool) []overheardReport {
	for _, encoded := range b.Entries {
		switch h, ok := n.admissible(encoded); {
		case !ok:
		case h.Subregion == n.Index && (live || h.HasReading):
			overheard = append(overheard, overheardReport{encoded, b.Log.Subregion, live})
		case h.Subregion+b.Log.Subregion == 2*n.Index && h.HasReading:
			overheard = append(overheard, overheardReport{encoded, n.Index, live}) // the sensor has its custody note already
		}
	}
	return overheard
}

// readOverheard queues the overheard reports of batches that adopt passed over.
func (n *Node) readOverheard(c *logCopy) {
	budget := catchup.Portion
	for _, tip := range c.Vector().Highest() {
		read := c.read.Of(tip.Incarnation)
		if read == tip {
			continue
		}
		for b := range c.After(read) {
			if budget <= 0 || len(c.overheard) >= maxQueued {
				return
			}
			c.overheard = n.appendOverheard(c.overheard, b, false)
			c.read, budget = c.read.With(b.Head), budget-len(b.Signed)
		}
		c.read = c.read.With(tip) // which may have expired
	}
	c.unread = false
}

// adopting reports whether any overheard or stray report may be waiting.
func (n *Node) adopting() bool {
	return slices.ContainsFunc(n.copies, func(c *logCopy) bool { return c.unread || len(c.overheard)+len(c.latest) > 0 })
}

// takeOverheard waits out an outage, in which accept would pass over some of them for good.
func (n *Node) takeOverheard() {
	if n.cutOff() {
		return
	}
	for _, c := range n.copies {
		if c.unread {
			n.readOverheard(c)
		}
		for range signedlog.MaxEntries {
			if len(c.overheard)+len(c.latest) == 0 || !c.adopted.Left(n.now) || !n.accepting() {
				break
			}
			s := c.nextOverheard()
			if h, ok := n.admissible(s.encoded); ok && (s.live || !n.logged(h)) {
				c.adopted.Spend(n.now, len(s.encoded))
				n.accept(h, s.encoded, s.via)
			}
		}
		c.unread = c.unread || len(c.overheard) > 0 // so that what comes next passes what is left
	}
}

// nextOverheard takes one off a queue. They must not both be empty.
func (c *logCopy) nextOverheard() (s overheardReport) {
	if last := len(c.latest) - 1; last >= 0 {
		s, c.latest = c.latest[last], c.latest[:last]
	} else {
		s, c.overheard = c.overheard[0], c.overheard[1:]
	}
	return s
}

// logged reports whether the node's own log holds the header's reading.
func (n *Node) logged(h report.Header) bool {
	return n.own.Contains(signedlog.Row{Slot: h.Slot, Value: h.Value})
}

// markAdopted needs no sync: the disk keeps its order, so the mark cannot
// outlast the batches that it stands for.
func (n *Node) markAdopted() {
	marks := make([]signedlog.Vector, len(n.copies))
	for i, c := range n.copies {
		if len(c.overheard) == 0 {
			c.mark = c.read
		}
		marks[i] = c.mark
	}
	n.Disk.Write(disk.Change{Key: adoptedKey, Value: codec.Encode(marks)})
	n.markAt = n.now.Add(steady.Stall)
}

// resumeAdoption goes back to the overheard reports that the last incarnation may have
// stored and not adopted. Their sensors may have rebooted since.
func (n *Node) resumeAdoption() error {
	marks := make([]signedlog.Vector, len(n.copies))
	blob := n.Disk.Get(adoptedKey)
	if blob != nil {
		if err := codec.DecodeOwn(blob, &marks); err != nil || len(marks) < len(n.copies) && len(n.Plan.Growth) == 0 {
			return fmt.Errorf("the record of adopted reports is damaged; empty this directory to rebuild it from the backups: %w", err)
		}
		// The logs of added subregions come last. So do those of void growth, whose marks are dropped.
		marks = append(marks, make([]signedlog.Vector, max(0, len(n.copies)-len(marks)))...)
	}
	for i, c := range n.copies {
		if blob == nil {
			marks[i] = c.Vector().Highest()
		}
		if n.adopts(c) {
			c.read, c.mark, c.unread = marks[i], marks[i], !slices.Equal(marks[i], c.Vector().Highest())
		}
	}
	n.markAdopted()
	return nil
}
