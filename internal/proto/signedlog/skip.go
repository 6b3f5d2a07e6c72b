package signedlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// A chain can be read only from its floor, which may lie hours back. So a copy that must answer for the present may skip
// the older batches, and fetch them afterwards. Meanwhile it stands for them as it does for those that have expired.
//
// Invariant: a batch above a skip's floor is added only if its hashes lead back to that very floor. So whatever is
// true of the floor's ancestors is true of everything that the copy has skipped on the way to that batch.

// skip is the part of a log that a copy has yet to fetch. It is a stored format.
type skip struct {
	// Floors has, for each chain, the last batch that was skipped. None of those has a report of period Before or later.
	Floors Vector
	Before roster.Period
	// Whole is the copy's position before it first skipped.
	Whole Vector
}

func (a *Archive) skipKey() []byte {
	return fmt.Appendf(nil, "Skipped/%d", a.Log.Subregion)
}

func (a *Archive) loadSkip() error {
	if a.Log.Office {
		return nil
	}
	if blob := a.disk.Get(a.skipKey()); blob != nil {
		return codec.DecodeOwn(blob, &a.skip)
	}
	return nil
}

// OlderThan returns, for at most so many chains, the last batch before the first that has a report of a given period or
// later. It leaves out a chain that has forked. The copy must have skipped nothing.
func (a *Archive) OlderThan(p roster.Period, most int) (floors Vector) {
	firstRecent := map[Incarnation]uint64{}
	a.disk.Scan(a.indexKey(p), disk.End(a.key(tableIndex)), func(key, _ []byte) bool {
		inc, seq := Incarnation(binary.BigEndian.Uint64(key[positionAt:])), binary.BigEndian.Uint64(key[positionAt+8:])
		if first, found := firstRecent[inc]; (!found || seq < first) && !a.Expired(Head{Incarnation: inc, Seq: seq}) {
			firstRecent[inc] = seq
		}
		return true
	})
	for _, floor := range a.Vector() {
		if seq, found := firstRecent[floor.Incarnation]; found {
			floor = mustParse(a.disk.Get(a.position(tableBatch, floor.Incarnation, seq))).Parent
		}
		if floor.Seq > 0 && !a.Vector().Forked(floor.Incarnation) && len(floors) < most {
			floors = append(floors, floor)
		}
	}
	return floors
}

// Skip moves the copy on to some heads, and reports whether it was short of any. An honest holder must have given each as OlderThan that period.
// A copy that has skipped anything then stands for no report before that period.
func (a *Archive) Skip(before roster.Period, floors Vector) (moved bool) {
	next := a.skip
	if len(next.Floors) == 0 {
		next.Whole = a.Vector()
	}
	var changes []disk.Change
	for _, floor := range floors {
		if floor.Seq > a.Vector().Of(floor.Incarnation).Seq && !a.Vector().Forked(floor.Incarnation) {
			next.Floors, changes = next.Floors.With(floor), append(changes, a.tips.raise(floor)...)
		}
	}
	if len(next.Floors) == 0 || changes == nil && before <= next.Before {
		return false
	}
	next.Before = max(next.Before, before)
	a.skip = next
	a.disk.Write(append(changes, disk.Change{Key: a.skipKey(), Value: codec.Encode(next)})...)
	return changes != nil
}

// Skipped reports whether a batch's number is among those that the copy has yet to fetch.
func (a *Archive) Skipped(h Head) bool {
	return len(a.skip.Floors) > 0 && h.Seq <= a.skip.Floors.Of(h.Incarnation).Seq && !a.Expired(h)
}

// SkippedUpTo returns the last skipped batch of each chain. It is empty for a copy that is whole.
func (a *Archive) SkippedUpTo() Vector { return a.skip.Floors }

// SkippedBefore returns a period from which on the copy lacks no report by having skipped, or 0 if it is whole.
func (a *Archive) SkippedBefore() roster.Period { return a.skip.Before }

// Older returns the copy that the skipped batches are to be added to, which must take no others. It keeps
// them where this one finds them. Its position is forgotten at a start, so it then takes them all again.
func (a *Archive) Older() *Archive {
	if a.older == nil {
		a.older = &Archive{Log: a.Log, plan: a.plan, public: a.public, disk: a.disk, lastRival: new(arrival), horizon: a.horizon, signedHorizon: a.signedHorizon,
			tips: tips{table: a.key(tableOlderHead), vector: a.skip.Whole, rivalKeys: map[Head][]byte{}}}
		for _, floor := range a.horizon.Floor {
			a.older.tips.raise(floor)
		}
	}
	return a.older
}

// Filled reports whether Older has every batch that was skipped.
func (a *Archive) Filled() bool {
	return !slices.ContainsFunc(a.skip.Floors, func(floor Head) bool { return !a.Older().Has(floor) })
}

// Rejoin makes a copy that is Filled whole again. Any rival branch that came with the skipped batches becomes one of its own.
func (a *Archive) Rejoin() {
	changes := []disk.Change{disk.Delete(a.skipKey()), {Key: a.key(tableOlderHead), End: disk.End(a.key(tableOlderHead))}}
	for _, tip := range a.Older().Vector() {
		if a.Skipped(tip) && !a.skip.Floors.Contains(tip) {
			changes = append(changes, a.tips.advance(Head{}, tip))
		}
	}
	a.skip, a.older = skip{}, nil
	a.disk.Write(changes...)
}
