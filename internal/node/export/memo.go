package export

import (
	"bytes"
	"reflect"
	"slices"
	"sync/atomic"

	"example.com/levee/api"
)

// A crowd asks about the same few minutes, so its answers share most rows. The
// text of each run of rows is kept, and used again only for rows that are equal
// to those it was made from. So it cannot be stale, and nothing has to withdraw it.
const (
	// runLength, in milliseconds, cuts rows into runs at times that do not depend on the window.
	runLength = 1 << 17
	// maxRun rows make a small part of a Piece.
	maxRun = 64
	// An answer of more than maxShared rows is an export, which no one else is likely to want.
	maxShared = 50_000

	memoBits = 17
	// A memo that has taken in memoBytes gives way to an empty one.
	memoBytes = 32 << 20
)

// memo is safe for concurrent use.
type memo struct {
	slots [1 << memoBits]atomic.Pointer[run]
	bytes atomic.Int64
}

// run does not change.
type run struct {
	rows []api.Reading
	text []byte
}

var currentMemo atomic.Pointer[memo]

func sharedMemo() *memo {
	m := currentMemo.Load()
	if m == nil || m.bytes.Load() > memoBytes {
		m = new(memo)
		currentMemo.Store(m)
	}
	return m
}

// firstRun returns the run that begins a list of rows.
func firstRun(rows []api.Reading) []api.Reading {
	rows = rows[:min(len(rows), maxRun)]
	for i := 1; i < len(rows); i++ {
		if rows[i].Subregion != rows[0].Subregion || rows[i].Time/runLength != rows[0].Time/runLength {
			return rows[:i]
		}
	}
	return rows
}

// appendRows does what the function of that name does.
func (m *memo) appendRows(buf []byte, rows []api.Reading) []byte {
	const mix = 0x9E3779B97F4A7C15
	hash := (uint64(rows[0].Sensor)<<40 ^ uint64(rows[0].Time)) * mix
	hash = (hash ^ uint64(len(rows))<<24 ^ uint64(rows[len(rows)-1].Sensor)) * mix
	slot := &m.slots[hash>>(64-memoBits)]
	if known := slot.Load(); known != nil && slices.Equal(known.rows, rows) {
		return append(buf, known.text...)
	}
	start := len(buf)
	buf = appendRows(buf, rows)
	made := &run{slices.Clone(rows), bytes.Clone(buf[start:])}
	slot.Store(made)
	m.bytes.Add(int64(cap(made.text) + cap(made.rows)*int(reflect.TypeFor[api.Reading]().Size())))
	return buf
}
