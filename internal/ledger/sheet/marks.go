package sheet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"unique"

	"example.com/levee/internal/proto/roster"
)

// A process that asks another shard for sheets says which it holds, by their hashes. The shard leaves those out of its
// reply. It remembers nothing, and hashes do not depend on the replica, so any replica may answer any time.

// mark names a subregion's sheets from a first period to a last, and has a hash of them.
type mark string

// These are where a mark's fields begin.
const (
	firstAt   = 2
	lastAt    = firstAt + 4
	hashAt    = lastAt + 4
	markBytes = hashAt + 16
)

func appendMark(text []byte, subregion int, first, last roster.Period, hash [sha256.Size]byte) []byte {
	text = binary.BigEndian.AppendUint16(text, uint16(subregion))
	text = binary.BigEndian.AppendUint32(text, uint32(first))
	text = binary.BigEndian.AppendUint32(text, uint32(last))
	return append(text, hash[:markBytes-hashAt]...)
}

func markOf(s Sheet) mark { return mark(s.Value()[:markBytes]) }

func (m mark) subregion() int { return int(binary.BigEndian.Uint16([]byte(m[:firstAt]))) }

func (m mark) first() roster.Period {
	return roster.Period(binary.BigEndian.Uint32([]byte(m[firstAt:lastAt])))
}

func (m mark) last() roster.Period {
	return roster.Period(binary.BigEndian.Uint32([]byte(m[lastAt:hashAt])))
}

// placeOf returns a number by which sheets sort.
func placeOf(subregion int, period roster.Period) int64 { return int64(subregion)<<32 + int64(period) }

func (m mark) place() int64 { return placeOf(m.subregion(), m.first()) }

// from returns the index of the first sheet that is not before a place.
func from(sheets []Sheet, place int64) int {
	return sort.Search(len(sheets), func(i int) bool { return markOf(sheets[i]).place() >= place })
}

// span returns the bounds of the sheets that the mark names.
func (m mark) span(sheets []Sheet) (first, end int) {
	return from(sheets, m.place()), from(sheets, placeOf(m.subregion(), m.last())+1)
}

// appendMarkOfRun appends the mark of some sheets of one subregion. There must be at least one.
func appendMarkOfRun(text []byte, run []Sheet) []byte {
	marks := make([]byte, 0, 16*markBytes)
	for _, s := range run {
		marks = append(marks, markOf(s)...)
	}
	oldest, newest := markOf(run[0]), markOf(run[len(run)-1])
	return appendMark(text, oldest.subregion(), oldest.first(), newest.last(), sha256.Sum256(marks))
}

// Marks is a row of marks, in the order of their sheets.
type Marks []byte

func (ms Marks) len() int { return len(ms) / markBytes }

func (ms Marks) at(i int) mark { return mark(ms[i*markBytes : (i+1)*markBytes]) }

// MarksOf names some sheets in a few marks for each subregion. Newer sheets change more often, so their
// runs are shorter. The oldest is about to leave the window, so it has a mark of its own.
func MarksOf(sheets []Sheet) (ms Marks) {
	for len(sheets) > 0 {
		s := SubregionOf(sheets[0])
		n := len(Within(sheets, s, s))
		ms = appendRuns(appendMarkOfRun(ms, sheets[:1]), sheets[1:n], 0)
		sheets = sheets[n:]
	}
	return ms
}

// appendRuns appends the marks of a subregion's sheets, which so many newer ones follow.
func appendRuns(ms Marks, sheets []Sheet, newer int) Marks {
	if len(sheets) == 0 {
		return ms
	}
	length := min(len(sheets), max(1, newer*newer))
	older := len(sheets) - length
	return appendMarkOfRun(appendRuns(ms, sheets[:older], newer+length), sheets[older:])
}

// Within returns the marks of the subregions from first to last.
func (ms Marks) Within(first, last int) Marks {
	from := func(subregion int) int {
		return markBytes * sort.Search(ms.len(), func(i int) bool { return ms.at(i).subregion() >= subregion })
	}
	return ms[from(first):from(last+1)]
}

// Abridge puts a bare mark in the place of each run of sheets that the asker holds. It works in place.
//
// Runs that follow each other share one, and it has no hash. So most are the same from one round to the next, and cost little to intern.
func Abridge(sheets []Sheet, held Marks) []Sheet {
	abridged, rest := sheets[:0], sheets
	room := make([]byte, 0, markBytes)
	// oldest and newest are the ends of the marks in a row that have matched, or empty.
	var oldest, newest mark
	endRun := func() {
		if oldest != "" {
			abridged = append(abridged, bareMark(oldest, newest))
		}
		oldest = ""
	}
	for all := string(held); len(all) >= markBytes; all = all[markBytes:] {
		m := mark(all[:markBytes])
		first, end := m.span(rest)
		if first >= end || string(appendMarkOfRun(room, rest[first:end])) != string(m) {
			endRun()
			continue
		}
		if first > 0 || oldest != "" && oldest.subregion() != m.subregion() {
			endRun()
		}
		abridged, rest = append(abridged, rest[:first]...), rest[end:]
		oldest, newest = cmp.Or(oldest, m), m
	}
	endRun()
	return append(abridged, rest...)
}

// bareMark stands for the asker's sheets from one mark to another of the same subregion.
func bareMark(oldest, newest mark) Sheet {
	return unique.Make(string(appendMark(make([]byte, 0, markBytes), oldest.subregion(), oldest.first(), newest.last(), [sha256.Size]byte{})))
}

var errNotSheets = errors.New("a shard's reply has rows that are damaged, or refers to some that this process does not hold")

// Restore undoes Abridge, given the sheets that the marks were made of. It returns a new list.
func Restore(abridged, held []Sheet) ([]Sheet, error) {
	if slices.ContainsFunc(abridged, func(s Sheet) bool { return Bytes(s) < markBytes || (Bytes(s)-markBytes)%rowBytes != 0 }) {
		return nil, errNotSheets
	}
	sheets := make([]Sheet, 0, max(len(abridged), len(held)))
	for _, s := range abridged {
		if Bytes(s) > markBytes {
			sheets = append(sheets, s)
			continue
		}
		first, end := markOf(s).span(held)
		if first >= end {
			return nil, errNotSheets
		}
		sheets = append(sheets, held[first:end]...)
	}
	return sheets, nil
}
