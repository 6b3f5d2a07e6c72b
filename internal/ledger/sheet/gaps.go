package sheet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"unique"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// A sheet of gaps has the silent and carried slots of those of a subregion's sensors whose phases lie in one part of the period.
// It depends on no query, which brings its own window. Its mark has the number of that part in the place of a period.
// Such sheets are kept in lists of their own, and are restored and paired as those of rows are.
//
// As time passes, a gap changes only when an end of the window passes its sensor's turn in the period, or there is news of that sensor.
// So most sheets give the same gaps from one round to the next. See journal/gaps-once.md.

// A run takes three words: its sensor, phase and band; its first and last periods; and its km.
const runBytes = 24

const carriedBit = 1 << 8

// OfGaps returns a subregion's nth sheet, which has some runs. There must be at least one.
func OfGaps(subregion, nth int, runs []excerpt.Silence) Sheet {
	text := make([]byte, markBytes, markBytes+runBytes*len(runs))
	for i := range runs {
		r := &runs[i]
		word := uint64(r.Sensor)<<32 | uint64(r.Phase)<<16 | uint64(r.Band)
		if r.Carried {
			word |= carriedBit
		}
		for _, word := range [...]uint64{word, uint64(r.First)<<32 | uint64(r.Last), math.Float64bits(r.KM)} {
			text = binary.LittleEndian.AppendUint64(text, word)
		}
	}
	appendMark(text[:0], subregion, roster.Period(nth), roster.Period(nth), sha256.Sum256(text[markBytes:]))
	return unique.Make(string(text))
}

// AppendRuns appends those of a sheet from OfGaps, or none for the zero Sheet.
func AppendRuns(runs []excerpt.Silence, s Sheet) []excerpt.Silence {
	if s == (Sheet{}) {
		return runs
	}
	text, first := s.Value()[markBytes:], len(runs)
	runs = slices.Grow(runs, len(text)/runBytes)[:first+len(text)/runBytes]
	for i := first; i < len(runs); i, text = i+1, text[runBytes:] {
		r, word, periods := &runs[i], wordAt(text, 0), wordAt(text, 8)
		r.Sensor, r.Phase, r.Band, r.Carried = int32(word>>32), phaseOf(word), roster.Band(word), word&carriedBit != 0
		r.First, r.Last, r.KM = roster.Period(periods>>32), roster.Period(uint32(periods)), math.Float64frombits(wordAt(text, 16))
	}
	return runs
}

func wordAt(text string, at int) uint64 { return binary.LittleEndian.Uint64([]byte(text[at : at+8])) }

func phaseOf(word uint64) int32 { return int32(uint16(word >> 16)) }

// PhasesOf returns the first and the last phase in a sheet from OfGaps.
func PhasesOf(s Sheet) (first, last int32) {
	text := s.Value()
	return phaseOf(wordAt(text, markBytes)), phaseOf(wordAt(text, len(text)-runBytes))
}

// MarksOfEach is MarksOf for sheets of gaps, of which any may be the next to change.
func MarksOfEach(sheets []Sheet) Marks {
	ms := make(Marks, 0, markBytes*len(sheets))
	for _, s := range sheets {
		ms = append(ms, markOf(s)...)
	}
	return ms
}

// AbridgeEach is Abridge for an asker that has given its MarksOfEach.
func AbridgeEach(sheets []Sheet, held Marks) []Sheet {
	abridged, left := sheets[:0], string(held)
	// oldest and newest are the ends of the marks in a row that have matched, or empty.
	var oldest, newest mark
	endRun := func() {
		if oldest != "" {
			abridged = append(abridged, bareMark(oldest, newest))
		}
		oldest = ""
	}
	for _, s := range sheets {
		m := markOf(s)
		for ; len(left) >= markBytes && mark(left).place() < m.place(); left = left[markBytes:] {
			endRun() // the asker has a sheet that is gone
		}
		isHeld := len(left) >= markBytes && mark(left[:markBytes]) == m
		if !isHeld || oldest != "" && oldest.subregion() != m.subregion() {
			endRun()
		}
		if isHeld {
			oldest, newest, left = cmp.Or(oldest, m), m, left[markBytes:]
		} else {
			abridged = append(abridged, s)
		}
	}
	endRun()
	return abridged
}
