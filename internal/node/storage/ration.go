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
// logs nothing until it has stayed up for long enough to pay, and runs up no debt.

// savingsKey holds the ration's savings at the last batch. The time since is unknown, and earns nothing.
var savingsKey = []byte("Savings")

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
	return err
}

func (n *Node) payFor(b *signedlog.Batch) {
	n.ration.Spend(n.now, catchup.AuthorsCost(b))
	n.Disk.Write(disk.Change{Key: savingsKey, Value: codec.Encode(n.ration.Savings(n.now))})
}
