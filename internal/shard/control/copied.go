package control

import (
	"bytes"

	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/platform/disk"
)

// A process with an empty disk may begin with a copy of a replica's. That is what the replica would find after a crash, so it
// holds all writes up to some point, and the ledger is not ahead of the logs. Like any disk it counts for nothing until it has been
// compared with storage and the replicas. So it does no harm if the replica was behind, or had itself been given an old disk.

// copiedMark is in exchangedKey until the first start with a copy.
var copiedMark = []byte("copied")

// ownMarks begin the keys that tell what one process has done or seen. All others follow from the logs, or are true of the network.
var ownMarks = []string{arrivals.Prefix, "Attended/", "Backup began", "Ending/", "Met", "Pending/", "Relieved", "Revoking/", "Saved revisions", "Webhook/"}

// MayBeCopied reports whether an empty replica would gain by a copy of the process's disk. It takes no lock.
func (n *Node) MayBeCopied() bool { return n.Ready() && !n.Plan.IsStandby(n.Index) }

// AdoptCopy makes a copy of a replica's disk fit for Open. The process must first have saved all the revisions that the replica had.
func AdoptCopy(d disk.Disk) {
	var changes []disk.Change
	for _, prefix := range ownMarks {
		changes = append(changes, disk.Change{Key: []byte(prefix), End: disk.End([]byte(prefix))})
	}
	d.Write(append(changes, disk.Change{Key: exchangedKey, Value: copiedMark})...)
}

// hadRead reports whether an earlier start of this very process had read any of a subregion's log. It is for Open, before loadExchanged.
func (n *Node) hadRead(sub *subregion) bool {
	return len(sub.data.Vector()) > 0 && !bytes.Equal(n.Disk.Get(exchangedKey), copiedMark)
}
