package storage

import (
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A node that outlived its network joins the restored one with its readings, and without the lost
// network's plan and horizons. What is left of a chain that those had cut may not fit on to what the backup
// has. The reports in such stray batches prove themselves, so the node logs them again.

// joinedKey holds the last era that the store has been fitted for, and fittedKey the subregions whose copies were. Earlier releases left them out.
var joinedKey, fittedKey = []byte("Joined"), []byte("Fitted")

// straysDivisor is to strays as adoptionDivisor is to one neighbour.
const straysDivisor = 4

// rejoining is the node's way into the present era.
type rejoining struct {
	// era is the one in which the node's copies were opened.
	era int
	// strays are the copies of reports that have stray batches. relogged rations the bytes taken from those.
	strays   []*logCopy
	relogged *catchup.Ration
	showing  showing
	// rejoinedBy is when all that its strays said will be in logs that it has named, as far as can be told so far.
	rejoinedBy steady.Time
}

// rejoin must be called once the copies are open, and before anything reads them.
func (n *Node) rejoin() error {
	n.era = n.Public.Era().Number
	if err := n.fitCopies(); err != nil {
		return err
	}
	n.relogged = catchup.WriteRation(n.Plan, n.Index)
	n.relogged.PerSecond, n.relogged.Saved = n.relogged.PerSecond/straysDivisor, steady.Patience
	for _, c := range n.copies {
		if !c.Log.Office && c.hasStrays() {
			n.strays = append(n.strays, c)
		}
	}
	n.watchStrays()
	return nil
}

func (c *logCopy) hasStrays() bool {
	for range c.Strays() {
		return true
	}
	return false
}

// watchStrays must be called at the start, and then once a Timeout. What has taken the last one's place may take a Stall to be synced.
func (n *Node) watchStrays() {
	if n.era != 0 && slices.ContainsFunc(n.copies, func(c *logCopy) bool { return c.hasStrays() || c.KeepsAny() }) {
		n.rejoinedBy = steady.Never
	} else if n.rejoinedBy == steady.Never {
		n.rejoinedBy = n.now.Add(steady.Stall)
	}
}

// fitCopies fits those for the era that have not been. The disk may have logs of subregions that
// the lost network had added, which are opened only once the restored one has grown as far.
func (n *Node) fitCopies() error {
	held := n.Plan.Held(n.Index)
	joined, fitted := 0, held
	era, list := n.Disk.Get(joinedKey), n.Disk.Get(fittedKey)
	if era != nil {
		if err := codec.DecodeOwn(era, &joined); err != nil || joined > n.era {
			return err
		}
	}
	if list != nil {
		fitted = nil
		if err := codec.DecodeOwn(list, &fitted); err != nil {
			return err
		}
	}
	for i, c := range n.copies {
		if joined == n.era && (n.era == 0 || slices.Contains(fitted, c.Log.Subregion)) {
			continue
		}
		a, err := c.Rejoin(era != nil || int(n.FirstEra) < n.era)
		if err != nil {
			return err
		}
		n.copies[i] = n.newCopy(a)
	}
	if joined < n.era {
		n.Disk.Write(disk.Change{Key: adoptedKey, Value: codec.Encode(make([]signedlog.Vector, len(n.copies)))})
	}
	if n.era != 0 {
		n.Disk.Write(disk.Change{Key: fittedKey, Value: codec.Encode(held)})
	}
	if era == nil || joined < n.era {
		n.Disk.Write(disk.Change{Key: joinedKey, Value: codec.Encode(n.era)})
	}
	return nil
}

// leftBehind reports whether the node has learnt of a restore, and must be opened again to be rid of the lost network's orders.
func (n *Node) leftBehind() bool {
	era := n.Public.Era().Number
	if era != n.era && n.Plan.Edition() == 0 && !slices.ContainsFunc(n.copies, func(c *logCopy) bool { return c.Reminder(0) != nil }) {
		n.era = era // it has had none
	}
	return era != n.era
}

// takeVoid has the node join the era again as a survivor, if it has obeyed a horizon that proves to be the lost network's.
func (n *Node) takeVoid(signed codec.Signed) {
	h, err := signedlog.OpenHorizon(signed, n.Public)
	c := n.copyOf(h.Log)
	if err != nil || c == nil || h.Era == n.era {
		return
	}
	if obeyed, grant := c.Horizon(); grant != nil && obeyed.Covers(h) {
		n.era, n.outdated = h.Era, true
		n.Disk.Write(disk.Change{Key: joinedKey, Value: codec.Encode(n.era)})
		n.sync(nil, n.Reopen)
	}
}

// refit puts a stray back in its log if that has its parent by now, and reports whether it is needed no more.
func (n *Node) refit(c *logCopy, b *signedlog.Batch) bool {
	outcome := c.Add(b)
	if outcome.New() {
		n.changed()
		n.adopt(c, b, false)
	}
	return outcome.Held() || c.Expired(b.Head)
}

// tellStrayRecords shows the control center some of the office logs' strays. Those name segments, and only it can file them again.
func (n *Node) tellStrayRecords() {
	const atOnce = 32
	for _, c := range n.copies {
		if !c.Log.Office || n.era == 0 || n.cutOff() {
			continue
		}
		told := 0
		for b := range c.Strays() {
			if n.tellLeaders(&message.Message{Stray: b}); told == atOnce {
				break
			}
			told++
		}
	}
}

func (n *Node) dropStrayRecord(b *signedlog.Batch) {
	if c := n.copyOf(b.Log); c != nil && c.Log.Office {
		c.DropStray(b.Head)
	}
}

// takeStrays goes on with the first copy that has any. It waits out an outage, as adoption does.
func (n *Node) takeStrays() {
	if len(n.strays) == 0 || n.cutOff() || n.outdated || !n.gossip.Current() {
		return
	}
	c, budget, more := n.strays[0], catchup.Portion, false
	var taken []signedlog.Head
	revoked := n.revokedAt(c)
	for b := range c.Strays() {
		fits := budget > 0 && n.refit(c, b)
		if more = budget <= 0 || !fits && !n.relog(c, b); more {
			break
		}
		if !fits {
			c.keepIfRevoked(b, revoked)
		}
		taken, budget = append(taken, b.Head), budget-len(b.Signed)
	}
	// The disk keeps its order, so no crash can take both a stray and the batch that has its reports.
	n.flush()
	for _, h := range taken {
		c.DropStray(h)
	}
	if !more {
		n.strays = n.strays[1:]
	}
}

// relog reports whether there was room for all of a stray's reports.
func (n *Node) relog(c *logCopy, b *signedlog.Batch) bool {
	if !n.relogged.Left(n.now) {
		return false
	}
	for _, encoded := range b.Entries {
		if !n.accepting() {
			return false
		}
		h, ok := n.admissible(encoded)
		if ok && (!h.HasReading || !c.Contains(signedlog.Row{Slot: h.Slot, Value: h.Value})) {
			n.relogged.Spend(n.now, len(encoded))
			n.accept(h, encoded, n.Index)
		}
	}
	return true
}
