package local

import (
	"encoding/binary"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// A replica raises an alarm for a twin that is down. When all are down nobody is left to, and the readings
// are complete again afterwards. So each keeps a record of when it was there, on its own disk alone.

// attendedPrefix, followed by the start of a spell, holds its end.
const attendedPrefix = "Attended/"

// Attendance is the record of the spells in which the process could show the levee. It is for one goroutine.
type Attendance struct {
	notes           *Notes
	from, to, saved roster.Time
	// unproven are the spells that began since the sensors last confirmed the clock. All the servers may share a wrong one.
	unproven []spellStart
}

type spellStart struct {
	date   roster.Time
	moment view.Moment
}

func spellKey(from roster.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(attendedPrefix), uint64(from))
}

// Note must be called about once a heartbeat. A crash takes up to downAfter off the last spell.
func (a *Attendance) Note(wall roster.Time) {
	n := a.notes
	n.mu.LockAt(wall)
	defer n.mu.Unlock()
	if !n.process.Ready() || n.clock.Verdict() != clock.InStep {
		return
	}
	date := n.clock.Date()
	if date.Sub(a.to).Abs() > view.DownAfter {
		a.from, a.saved = date, 0
		a.unproven = append(a.unproven, spellStart{date, n.clock.Moment()})
	}
	if n.clock.Confirmed() {
		a.dropMisdated(date)
	}
	a.to = date
	n.disk.Write(disk.Change{Key: spellKey(a.from), Value: binary.BigEndian.AppendUint64(nil, uint64(a.to))})
	if date.Sub(a.saved) >= view.DownAfter-time.Second {
		a.saved = date
		n.sync()
	}
}

// dropMisdated deletes the spells that a confirmed clock dates otherwise. They could cover a time in which nobody was there.
func (a *Attendance) dropMisdated(now roster.Time) {
	for _, start := range a.unproven {
		if a.notes.clock.DateOf(start.moment).Sub(start.date).Abs() <= clock.Tolerance {
			continue
		}
		a.notes.disk.Write(disk.Delete(spellKey(start.date)))
		if a.saved = 0; start.date == a.from {
			a.from = now
		}
	}
	a.unproven = nil
}

// Attended returns the spells on record, the oldest first.
func (n *Notes) Attended() (spells []api.Interval) {
	stamp := func(b []byte) api.Time { return roster.Time(binary.BigEndian.Uint64(b)).Stamp() }
	n.disk.Scan([]byte(attendedPrefix), []byte(attendedPrefix+"\xff"), func(key, value []byte) bool {
		spells = append(spells, api.Interval{From: stamp(key[len(attendedPrefix):]), To: stamp(value)})
		return true
	})
	return spells
}
