package audit

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// tableDenial holds the replies to a challenge: subregion, period, id.
const tableDenial = 'N'

func denialKey(s int, d ledger.Denial) []byte {
	k := binary.BigEndian.AppendUint16([]byte{tableDenial}, uint16(s))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(k, uint32(d.Period)), d.ID)
}

// storedReplies returns the replies behind a denial, unless they have expired. It leaves out the padded ones that an earlier release has kept.
func storedReplies(from disk.Disk, s int, d ledger.Denial) (replies []codec.Signed, found bool) {
	if codec.DecodeOwn(from.Get(denialKey(s, d)), &replies) != nil {
		return nil, false
	}
	return slices.DeleteFunc(replies, signedlog.Padded), true
}

// RepliesFor returns what storage nodes signed about a draft's missing readings.
func (a *Auditor) RepliesFor(seg *segment.Segment) (all []segment.Replies) {
	seen := map[segment.Denial]bool{}
	for _, note := range seg.Notes {
		if note.Denial == nil || seen[*note.Denial] {
			continue
		}
		seen[*note.Denial] = true
		if statements, found := storedReplies(a.disk, seg.Subregion, *note.Denial); found {
			all = append(all, segment.Replies{Denial: *note.Denial, Statements: statements})
		}
	}
	return all
}

// KeepReplies stores those that have come in a segment.
func (a *Auditor) KeepReplies(seg *segment.Segment) {
	for _, r := range seg.Replies {
		a.disk.Write(disk.Change{Key: denialKey(seg.Subregion, r.Denial), Value: codec.Encode(r.Statements)})
	}
}

// ExpireReplies deletes those about a subregion's periods before a given one.
func (a *Auditor) ExpireReplies(s int, before roster.Period) {
	a.disk.Write(disk.Change{Key: denialKey(s, ledger.Denial{}), End: denialKey(s, ledger.Denial{Period: before})})
}
