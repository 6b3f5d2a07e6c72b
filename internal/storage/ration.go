package storage

import (
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// An honest node is never refused, since it saves up less than the control center allows. Each start
// begins a chain, which is dear, so the savings are on the disk: a node that keeps restarting then
// logs nothing until its starts together have been up for long enough to pay, and runs up no debt.

// savingsKey holds the ration's savings when they were last noted. The time since is unknown, and earns nothing.
var savingsKey = []byte("Savings")

// noteSavingsEvery is the most that a start can earn in vain, while it saves up for its chain.
const noteSavingsEvery = 250 * time.Millisecond

// allowance keeps the node's own writes within what the control center will take.
type allowance struct {
	ration *catchup.Ration
	// savingUp is set until the start can pay for its chain. It next notes its savings at noteAt.
	savingUp bool
	noteAt   steady.Time
}

func (n *Node) resumeRation() error {
	n.ration = catchup.WriteRation(n.Plan, n.Index)
	n.ration.Saved = steady.Seldom * 3 / 4
	stored := n.Disk.Get(savingsKey)
	if stored == nil {
		return nil
	}
	var savings time.Duration
	err := codec.Decode(stored, &savings)
	n.ration.Restore(n.now, savings)
	n.savingUp, n.noteAt = !n.ration.CoversChain(n.now), n.now.Add(noteSavingsEvery)
	return err
}

// mayLog has a start pay for its chain beforehand. Otherwise its first batch would put it in debt for the rest of a short life.
func (n *Node) mayLog() bool { return !n.savingUp && n.ration.Left(n.now) }

func (n *Node) savingsDue() steady.Time {
	if n.savingUp {
		return n.noteAt
	}
	return steady.Never
}

func (n *Node) tickSavings() {
	if n.now >= n.savingsDue() {
		n.savingUp, n.noteAt = !n.ration.CoversChain(n.now), n.now.Add(noteSavingsEvery)
		n.noteSavings()
		n.sync(nil)
	}
}

func (n *Node) payFor(b *signedlog.Batch) {
	n.ration.Spend(n.now, catchup.AuthorsCost(b))
	n.noteSavings()
}

func (n *Node) noteSavings() {
	n.Disk.Write(disk.Change{Key: savingsKey, Value: codec.Encode(n.ration.Savings(n.now))})
}
