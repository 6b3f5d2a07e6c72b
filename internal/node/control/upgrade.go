package control

import (
	"encoding/binary"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A store of format 1 may have a hole that nothing in it reveals. So its logs
// are checked, and its ledger is thrown away and made again from them.

// undeniedKey is present until the new ledger has the verdicts of the old one's challenges.
var undeniedKey = []byte("Format 1")

func migrations(plan *roster.Plan, followed roster.Span) []disk.Migration {
	return []disk.Migration{
		{From: disk.Format1, Run: signedlog.NoteRivalTips},
		signedlog.Recheck(plan, followed.All),
		{From: disk.Format1, Run: func(d disk.Disk) error {
			d.Write(append(ledger.Discard(), disk.Delete(cursorsKey), disk.Change{Key: undeniedKey, Value: []byte{}})...)
			return nil
		}},
	}
}

// restoreDenials gives a rebuilt ledger its causes back, from what the nodes signed.
func (a *auditor) restoreDenials(checkpoint func()) {
	if a.disk.Get(undeniedKey) == nil {
		return
	}
	for s := range a.layout.owned.All {
		var denials []ledger.Denial
		first := denialKey(s, ledger.Denial{})
		a.disk.Scan(first, denialKey(s+1, ledger.Denial{}), func(key, _ []byte) bool {
			denials = append(denials, ledger.Denial{Period: roster.Period(binary.BigEndian.Uint32(key[3:])), ID: binary.BigEndian.Uint64(key[7:])})
			return true
		})
		for _, denial := range denials {
			var replies []codec.Signed
			if codec.DecodeOwn(a.disk.Get(denialKey(s, denial)), &replies) != nil || len(replies) == 0 {
				continue
			}
			if statement, err := signedlog.OpenStatement(replies[0], a.public); err == nil {
				a.ledger.Deny(s, statement.Inquiry.Slots, denial)
			}
		}
		checkpoint()
	}
	a.disk.Write(disk.Delete(undeniedKey))
}
