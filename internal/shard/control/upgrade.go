package control

import (
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/audit"
)

// A store of format 1 may have a hole that nothing in it reveals. So its logs
// are checked, and its ledger is thrown away and made again from them.

func migrations(plan *roster.Plan, followed roster.Span) []disk.Migration {
	return []disk.Migration{
		{From: disk.Format1, Run: signedlog.NoteRivalTips},
		signedlog.Recheck(plan, followed.All),
		{From: disk.Format1, Run: func(d disk.Disk) error {
			d.Write(append(ledger.Discard(), disk.Delete(cursorsKey), audit.DenialsLost())...)
			return nil
		}},
	}
}

// IndexOldHistory is the ledger's, and needs no lock.
func (n *Node) IndexOldHistory() (more bool) { return n.ledger.IndexOldHistory() }
