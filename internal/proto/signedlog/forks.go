package signedlog

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/levee/internal/platform/disk"
)

// A cheat may sign two batches with one number. A receipt may rest on either,
// so every copy keeps both, and the branches that grow from them.

// Fork returns two batches of a chain that share a number, or nil if there are none.
func (a *Archive) Fork(inc Incarnation) []*Batch {
	for rival := range a.scanBatches(a.position(tableFork, inc, 0), a.chainEnd(tableFork, inc)) {
		if pair := a.Rivals(rival); pair != nil {
			return pair
		}
	}
	return nil
}

// Rivals returns a held batch and another with its number, or nil if there is none.
func (a *Archive) Rivals(b *Batch) []*Batch {
	for other := range a.After(Head{Incarnation: b.Head.Incarnation, Seq: b.Head.Seq}) {
		if other.Head.Seq != b.Head.Seq {
			break
		}
		if other.Head != b.Head {
			return []*Batch{other, b}
		}
	}
	return nil
}

// Includes reports whether a copy at position v holds the batch h. This copy must hold h. In a
// forked chain it may wrongly say no, if v's tips are far beyond h; it never wrongly says yes.
func (a *Archive) Includes(v Vector, h Head) bool {
	const longestWalk = 64
	switch {
	case !a.Vector().Forked(h.Incarnation):
		return v.Of(h.Incarnation).Seq >= h.Seq
	case v.Contains(h) || a.Expired(h):
		return true
	case a.Vector().Contains(h):
		return false
	}
	return slices.ContainsFunc(v.Tips(h.Incarnation), func(tip Head) bool {
		for tip.Seq > h.Seq && tip.Seq-h.Seq <= longestWalk {
			b := a.Batch(tip)
			if b == nil {
				return false
			}
			tip = b.Parent
		}
		return tip == h
	})
}

// arrival is a node in the linked list of rival batches, oldest first. The archive points only to the
// last node. Earlier ones stay in memory only while a Snapshot points to them.
type arrival struct {
	head Head
	next atomic.Pointer[arrival]
}

// Snapshot is what a copy held at one moment. It is safe for concurrent use.
type Snapshot struct {
	vector Vector
	last   *arrival
}

// Snapshot returns what the copy holds now.
func (a *Archive) Snapshot() Snapshot { return Snapshot{a.Vector(), a.lastRival} }

// Holds reports whether a batch that the copy holds now was there then.
func (s Snapshot) Holds(h Head) bool {
	for later := s.last.next.Load(); later != nil; later = later.next.Load() {
		if later.head == h {
			return false
		}
	}
	return h.Seq <= s.vector.Of(h.Incarnation).Seq
}

// Rivalled reports whether a rival batch has come since.
func (s Snapshot) Rivalled() bool { return s.last.next.Load() != nil }

// NoteRivalTips is the migration from format 1, in which the control center
// kept rival batches without recording the tips of their branches.
func NoteRivalTips(d disk.Disk) error {
	var logs []Log
	d.Scan([]byte{tableFork}, []byte{tableFork + 1}, func(key, _ []byte) bool {
		logs = append(logs, Log{Subregion: int(binary.BigEndian.Uint16(key[1:]))})
		return true
	})
	for _, log := range slices.Compact(logs) {
		a, err := Open(nil, nil, d, log)
		if err != nil {
			return err
		}
		if len(a.tips.rivalKeys) > 0 {
			continue // done before a crash
		}
		var changes []disk.Change
		for b := range a.scanBatches(a.key(tableFork), disk.End(a.key(tableFork))) {
			if !a.Expired(b.Head) {
				changes = append(changes, a.tips.advance(a.tipBefore(b), b.Head))
			}
		}
		d.Write(changes...)
	}
	return nil
}
