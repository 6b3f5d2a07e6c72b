package office

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// A process that restarts before its order has left it still has its turn to read the logs again. Nobody else can
// have confirmed an order that they do not have. It may have left in the last moment, so the primaries must show that it has not.

// takingPrefix, followed by a sensor, is in the store from before that is revoked until the order is known
// to be on another disk. It holds how many revisions there were before the order.
const takingPrefix = "Revoking/"

func takingKey(id roster.SensorID) []byte {
	return binary.BigEndian.AppendUint32([]byte(takingPrefix), uint32(id))
}

func (r *Revoker) noteTaking(id roster.SensorID) {
	r.disk.Write(disk.Change{Key: takingKey(id), Value: binary.BigEndian.AppendUint32(nil, uint32(r.book.State().Len()))})
}

// resumeTurns must come after the first follow.
func (r *Revoker) resumeTurns() {
	var stale []disk.Change
	r.disk.Scan([]byte(takingPrefix), []byte(takingPrefix+"\xff"), func(key, value []byte) bool {
		id := roster.SensorID(binary.BigEndian.Uint32(key[len(takingPrefix):]))
		if l := r.lockouts[id]; l != nil {
			l.taken, l.resumed, l.before = true, true, int(binary.BigEndian.Uint32(value))
		} else {
			stale = append(stale, disk.Delete(takingKey(id)))
		}
		return true
	})
	if stale != nil {
		r.disk.Write(stale...)
	}
}

// mayHaveLeft reports whether an order of an earlier start may have reached the primary of one of some logs.
func (r *Revoker) mayHaveLeft(l *lockout, logs []int) bool {
	return l.resumed && slices.ContainsFunc(logs, func(s int) bool {
		return !r.gossip.BeganWithAtMost(r.layout.Subregion(s).Primary().Addr(), l.before)
	})
}
