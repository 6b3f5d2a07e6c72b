package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// A backlog comes with its alarming readings first, which breaks a week of a sensor's track into thousands of runs.
// So a checkpoint saves only each track's last run with its subregion, and of the earlier runs those chunks that have changed.

// tableRuns holds the chunks: subregion, number, member.
const tableRuns = 'Z'

// chunk is the runs of one track, but for its last, that begin in the same chunkOfPeriods.
type chunk struct {
	number roster.Period
	member int
}

const chunkOfPeriods = 256

func (c chunk) key(s int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key(tableRuns, s), uint32(c.number)), uint32(c.member))
}

// earlier returns all runs but the last.
func (t track) earlier() track { return t[:max(0, len(t)-1)] }

// unsave has the next checkpoint write the chunks of some runs of a member's track.
func (d *subregionState) unsave(member int, runs track) {
	for _, r := range runs {
		d.unsavedChunks[chunk{r.First.Period / chunkOfPeriods, member}], d.dirty = true, true
	}
}

// spareRuns is the room that a track may always keep, so that the usual late readings never move it.
const spareRuns = 16

// hear is track.hearBy for a member's track.
func (d *subregionState) hear(member int, f fix, firstStands bool) (before bool) {
	t := &d.Tracks[member]
	// A fix changes at most the run that it meets and the next. One that begins a last run makes an earlier one of the last.
	i := min(t.from(f.Period-1), len(t.earlier()))
	unsave := func() { d.unsave(member, t.earlier()[min(i, len(t.earlier())):min(i+2, len(t.earlier()))]) }
	unsave()
	before, d.dirty = t.hearBy(f, firstStands), true
	unsave()
	if cap(*t) > spareRuns+2*len(*t) { // a backlog has filled its holes
		*t = slices.Clone(*t)
	}
	return before
}

// expireTracks is track.expire for all of them.
func (d *subregionState) expireTracks(floor roster.Period) {
	for member, before := range d.Tracks {
		d.Tracks[member].expire(floor)
		d.unsave(member, before[:len(before)-len(d.Tracks[member])])
	}
}

// withLastRuns returns what is saved with the subregion.
func (s saved) withLastRuns() *saved {
	s.Tracks = slices.Clone(s.Tracks)
	for member, t := range s.Tracks {
		s.Tracks[member] = t[len(t.earlier()):]
	}
	return &s
}

// saveChunks appends the changes of a subregion's chunks.
func (l *Ledger) saveChunks(changes []disk.Change, s int) []disk.Change {
	sub := l.subregion(s)
	for _, c := range slices.SortedFunc(maps.Keys(sub.unsavedChunks), func(a, b chunk) int { return cmp.Or(cmp.Compare(a.number, b.number), a.member-b.member) }) {
		t := sub.Tracks[c.member].earlier()
		from := func(number roster.Period) int {
			return sort.Search(len(t), func(i int) bool { return t[i].First.Period/chunkOfPeriods >= number })
		}
		if runs := t[from(c.number):from(c.number+1)]; len(runs) > 0 {
			packed, _ := runs.MarshalBinary() // it cannot fail
			changes, sub.firstChunk = append(changes, disk.Change{Key: c.key(s), Value: packed}), min(sub.firstChunk, c.number)
		} else if c.number >= sub.firstChunk && l.disk.Get(c.key(s)) != nil {
			changes = append(changes, disk.Change{Key: c.key(s), End: append(c.key(s), 0)})
		}
	}
	clear(sub.unsavedChunks)
	return changes
}

// loadChunks puts the earlier runs before those that were saved with the subregion. An earlier release saved them all there.
func (l *Ledger) loadChunks(s int) (err error) {
	sub := l.subregion(s)
	sub.unsavedChunks, sub.firstChunk = map[chunk]bool{}, roster.MaxPeriods
	earlier := make([]track, len(sub.Tracks))
	l.disk.Scan(key(tableRuns, s), disk.End(key(tableRuns, s)), func(k, blob []byte) bool {
		var runs track
		member := int(binary.BigEndian.Uint32(k[7:]))
		if member >= len(earlier) || len(sub.Tracks[member]) != 1 || runs.UnmarshalBinary(blob) != nil {
			err = fmt.Errorf("the ledger of subregion %d is damaged: it has a part of a track without its end", s)
			return false
		}
		earlier[member], sub.firstChunk = append(earlier[member], runs...), min(sub.firstChunk, roster.Period(binary.BigEndian.Uint32(k[3:])))
		return true
	})
	for member, t := range sub.Tracks {
		sub.unsave(member, t.earlier())
		sub.Tracks[member] = append(earlier[member], t...)
	}
	return err
}
