package audit

import (
	"encoding/binary"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// undeniedKey is present until the new ledger has the verdicts of the old one's challenges.
var undeniedKey = []byte("Format 1")

// RestoreDenials gives a rebuilt ledger its causes back, from what the nodes signed.
func (a *Auditor) RestoreDenials(checkpoint func()) {
	if a.disk.Get(undeniedKey) == nil {
		return
	}
	for s := range a.layout.Owned.All {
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

// DenialsLost returns the change that must go with throwing a ledger away.
func DenialsLost() disk.Change { return disk.Change{Key: undeniedKey, Value: []byte{}} }
