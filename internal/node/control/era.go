package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

// lostLingers is how long after a restore the lost network's sensors may still have been running.
const lostLingers = time.Hour

// saved is a record of how much of its office log the backup had, from which an era began. It is a stored format.
type saved struct {
	Era     revision.Era
	Records signedlog.Vector
}

// eraKey holds the last era in which the store has been opened.
var eraKey = []byte("Era")

// enterEra has the logs read. A store that has anything from before the era is the backup's.
// It says in the logs how far that went, since a captured node may have kept later records of the lost network.
func (n *Node) enterEra(read func() error) error {
	era, opened := n.Revisions.State().MarkedEra, revision.Era(0)
	if blob := n.Disk.Get(eraKey); blob != nil {
		if err := codec.DecodeOwn(blob, &opened); err != nil {
			return fmt.Errorf("the store's era is damaged; empty this directory to rebuild it from storage: %w", err)
		}
	}
	if opened >= era {
		return read()
	}
	used := func(sub *subregion) bool { return len(sub.data.Vector())+len(sub.office.Vector()) > 0 }
	restored := n.Disk.Get(cursorsKey) != nil || slices.ContainsFunc(n.layout.subregions, used)
	if restored {
		for _, sub := range n.layout.ownedSubregions() {
			r := record{Saved: &saved{era, sub.office.Vector()}}
			sub.office.Append(n.office.signer, n.office.incarnation, [][]byte{codec.Encode(r)})
		}
	}
	if err := read(); err != nil {
		return err
	}
	if restored {
		n.dateBackup(era)
	}
	n.Disk.Write(disk.Change{Key: eraKey, Value: codec.Encode(era)})
	return nil
}

// blameable returns the witness records with false tags that may be held against a report's sender. The lost
// network may have had sensors that the backup lacks, and a record of one spoils all that share its tag.
func (rd *reader) blameable(t ledger.Verified) []report.Claim {
	if rd.planMayBeBehind() {
		return nil
	}
	unknown := func(c report.Claim) bool { return !c.Possible(rd.plan) }
	if slices.ContainsFunc(t.Spoiled, unknown) && rd.plan.TimeOf(t.Slot) < rd.restoration.at().Add(lostLingers) {
		return nil
	}
	return t.Spoiled
}
