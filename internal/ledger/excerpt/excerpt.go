// Package excerpt holds an answer's rows and silences in a compact form, from the ledger's lock until they are written out.
//
// The rows are the answer's own copy, so no later change to the ledger can reach them. Their text is shared only
// where they are few, since a flood's takes longer to fetch than to write. See journal/flooded-answers.md.
// Silences, and their text, are shared among answers.
package excerpt

import (
	"iter"
	"math/bits"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// RowBytes is the memory of a Row.
const RowBytes = 16

// Row is a reading of a subregion that is known from elsewhere.
type Row struct {
	Time   api.Time
	Sensor int32
	Value  roster.Value
	X      uint8
}

// Run is some rows of one subregion, in order of time.
type Run struct {
	*Places
	Rows []Row
}

// List is the rows of an answer that follow its own Readings, and the silences among its own Gaps. A nil *List is empty.
type List struct {
	// TakesSilences says that the answer's format can write silences from the list. Otherwise they go among its Gaps.
	TakesSilences bool

	// rows lies in room, which is from rooms. Both are nil until there is a row.
	rows []Row
	room *[]Row
	runs []runEnd
	// spelt is where the text of speltRows of the rows can be found, which keeps speltBytes in memory.
	spelt                 []selection
	speltRows, speltBytes int

	cuts     []Cut
	silences []cutSilences
	// keptBytes is the memory of their sources.
	keptBytes int
}

// runEnd has a List's rows up to end, from where the one before it ends.
type runEnd struct {
	places *Places
	end    int
}

// rooms pools empty slices by the power of two that is their capacity.
var rooms [bits.UintSize]sync.Pool

// leastRoom takes the rows of a usual answer, and floodRoom those of a flood's. Between the two the room grows in long steps, so that few rows are moved.
const leastRoom, floodRoom = 512, 32 << 10

// Room returns space for so many rows after the list's last. Take makes some of them part of it.
func (l *List) Room(rows int) []Row {
	if needed := len(l.rows) + rows; needed > cap(l.rows) {
		power := bits.Len(uint(max(needed, min(8*cap(l.rows), floodRoom), leastRoom) - 1))
		room, _ := rooms[power].Get().(*[]Row)
		if room == nil {
			room = new(make([]Row, 0, 1<<power))
		}
		moved := append(*room, l.rows...)
		l.giveBackRoom()
		l.rows, l.room = moved, room
	}
	return l.rows[len(l.rows):][:rows]
}

func (l *List) giveBackRoom() {
	if l.room != nil {
		rooms[bits.Len(uint(cap(*l.room)-1))].Put(l.room)
	}
	l.rows, l.room = nil, nil
}

// Take appends the first rows of what Room has just returned.
func (l *List) Take(of *Places, rows int) {
	if rows == 0 {
		return
	}
	l.rows = l.rows[:len(l.rows)+rows]
	if last := len(l.runs) - 1; last >= 0 && l.runs[last].places == of {
		l.runs[last].end = len(l.rows)
	} else {
		l.runs = append(l.runs, runEnd{of, len(l.rows)})
	}
}

// Add appends those of a run's rows whose values are in a range, which must not be empty.
func (l *List) Add(r Run, values roster.Range) {
	room, kept := l.Room(len(r.Rows)), 0
	// One unsigned comparison tests both bounds, and the loop takes no branch on it.
	low, width := uint16(values.Min), uint16(values.Max-values.Min)
	for i := range r.Rows {
		room[kept] = r.Rows[i]
		if uint16(r.Rows[i].Value)-low <= width {
			kept++
		}
	}
	l.Take(r.Places, kept)
}

// Runs yields the rows in order. No run is empty.
func (l *List) Runs() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for i, first := 0, 0; l != nil && i < len(l.runs); i++ {
			r := l.runs[i]
			if !yield(Run{r.places, l.rows[first:r.end]}) {
				return
			}
			first = r.end
		}
	}
}

// Len returns the number of rows.
func (l *List) Len() int {
	if l == nil {
		return 0
	}
	return len(l.rows)
}

// Bytes returns the memory that the list would keep if the ledger dropped all its views.
func (l *List) Bytes() int64 {
	if l == nil {
		return 0
	}
	return int64(cap(l.rows))*RowBytes + int64(l.keptBytes+l.speltBytes) + int64(len(l.cuts))*cutBytes
}

// MoveTo appends the rows to an answer's own, and takes them off the list.
func (l *List) MoveTo(a *api.Answer) {
	if l.Len() == 0 {
		return
	}
	a.Readings = slices.Grow(a.Readings, len(l.rows))
	for run := range l.Runs() {
		for _, r := range run.Rows {
			a.Readings = append(a.Readings, run.Reading(r))
		}
	}
	l.dropRows()
}

// Reset empties the list, and lets go of all that it shares with others.
func (l *List) Reset() {
	l.dropRows()
	l.dropSilences()
}

func (l *List) dropRows() {
	l.giveBackRoom()
	clear(l.spelt)
	l.runs, l.spelt, l.speltRows, l.speltBytes = l.runs[:0], l.spelt[:0], 0, 0
}
