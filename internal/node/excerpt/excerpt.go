// Package excerpt lets answers share rows. The ledger makes an excerpt once for
// each state of some pages, and an answer lists the runs of it that it needs. The
// rows' text is made once too, by the first answer that asks for it.
package excerpt

import (
	"slices"
	"sync"

	"example.com/levee/api"
)

// RowBytes is about what a row of an excerpt keeps in memory, with its text.
const RowBytes = 144

// Excerpt is some readings of one subregion, in order of time.
type Excerpt struct {
	// Readings never change.
	Readings []api.Reading

	once sync.Once
	// Reading i is text[ends[i]:ends[i+1]].
	text []byte
	ends []int32
}

// Run is the readings of an excerpt from First up to End.
type Run struct {
	*Excerpt
	First, End int32
}

// Rows returns the run's readings, which must not be changed.
func (r Run) Rows() []api.Reading { return r.Readings[r.First:r.End] }

// Text returns what write appends for the run's readings, which must not be
// changed. All callers must give the same function.
func (r Run) Text(write func(buf []byte, rows []api.Reading) []byte) []byte {
	r.once.Do(func() {
		const usualText = 90
		r.text, r.ends = make([]byte, 0, usualText*len(r.Readings)), make([]int32, len(r.Readings)+1)
		for i := range r.Readings {
			r.text = write(r.text, r.Readings[i:i+1])
			r.ends[i+1] = int32(len(r.text))
		}
	})
	return r.text[r.ends[r.First]:r.ends[r.End]]
}

// List is the rows of an answer that follow its own Readings. A nil *List is empty.
type List struct {
	runs []Run
	// rows counts those of the runs, and kept those of the excerpts that they keep in memory.
	rows, kept int
}

// Add appends a run.
func (l *List) Add(r Run) {
	if last := len(l.runs) - 1; last < 0 || l.runs[last].Excerpt != r.Excerpt {
		l.kept += len(r.Readings)
	}
	l.runs, l.rows = append(l.runs, r), l.rows+int(r.End-r.First)
}

// Runs returns the list's runs, in order.
func (l *List) Runs() []Run {
	if l == nil {
		return nil
	}
	return l.runs
}

// Len returns the number of rows.
func (l *List) Len() int {
	if l == nil {
		return 0
	}
	return l.rows
}

// Bytes returns the memory that the list would keep if the ledger dropped all its excerpts.
func (l *List) Bytes() int64 {
	if l == nil {
		return 0
	}
	const runBytes = 16
	return int64(l.kept)*RowBytes + int64(cap(l.runs))*runBytes
}

// MoveTo appends the rows to an answer's own, and empties the list.
func (l *List) MoveTo(a *api.Answer) {
	if l.Len() == 0 {
		return
	}
	a.Readings = slices.Grow(a.Readings, l.rows)
	for _, r := range l.runs {
		a.Readings = append(a.Readings, r.Rows()...)
	}
	l.Reset()
}

// Reset empties the list, and lets go of its excerpts.
func (l *List) Reset() {
	clear(l.runs)
	*l = List{runs: l.runs[:0]}
}
