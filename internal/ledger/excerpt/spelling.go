package excerpt

import (
	"runtime"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A calm answer's few rows are much the same for everybody, and to copy their text takes a third of the time that writing it does.
// A flood's text would not stay in the processor's cache, so it is not kept. See journal/small-answers-again.md.
const (
	mostSpelt = 64
	// speltRowBytes is about the memory of a row's text.
	speltRowBytes = 96
)

// Spelling is some rows that never change, and their text once an answer has needed it.
type Spelling struct {
	run     Run
	written sync.Once
	// Row i is text[ends[i]:ends[i+1]].
	text []byte
	ends [mostSpelt + 1]uint16
}

// SpellingOf returns nil unless the rows are worth one.
func SpellingOf(r Run) *Spelling {
	if len(r.Rows) == 0 || len(r.Rows) > mostSpelt {
		return nil
	}
	return &Spelling{run: r}
}

// Bytes returns the memory that it may come to take, without the rows'.
func (s *Spelling) Bytes() int {
	const emptyBytes = 208
	if s == nil {
		return 0
	}
	return emptyBytes + speltRowBytes*len(s.run.Rows)
}

func (s *Spelling) spell(write func([]byte, api.Reading) []byte) {
	s.written.Do(func() {
		s.text = make([]byte, 0, speltRowBytes*len(s.run.Rows))
		for i, r := range s.run.Rows {
			s.text = write(s.text, s.run.Reading(r))
			s.ends[i+1] = uint16(len(s.text))
		}
	})
}

// selection is those of a Spelling's rows from first up to end whose values are in range. There are so many.
type selection struct {
	*Spelling
	first, end, count int
	values            roster.Range
}

// AddSpelt is Add for a Spelling's rows from first up to end.
func (l *List) AddSpelt(s *Spelling, first, end int, values roster.Range) {
	before := len(l.rows)
	l.Add(Run{s.run.Places, s.run.Rows[first:end]}, values)
	if count := len(l.rows) - before; count > 0 {
		l.spelt = append(l.spelt, selection{s, first, end, count, values})
		l.speltRows, l.speltBytes = l.speltRows+count, l.speltBytes+s.Bytes()
	}
}

// AllSpelt reports whether the list has rows, and they all came by AddSpelt.
func (l *List) AllSpelt() bool { return l.Len() > 0 && l.speltRows == len(l.rows) }

// AppendSpelt appends what write would for each row that came by AddSpelt. All callers must give the same function.
func (l *List) AppendSpelt(buf []byte, write func([]byte, api.Reading) []byte) []byte {
	l.warm(write)
	for _, s := range l.spelt {
		if s.count == s.end-s.first {
			buf = append(buf, s.text[s.ends[s.first]:s.ends[s.end]]...)
			continue
		}
		for i := s.first; i < s.end; i++ {
			if s.values.Contains(s.run.Rows[i].Value) {
				buf = append(buf, s.text[s.ends[i]:s.ends[i+1]]...)
			}
		}
	}
	return buf
}

// warm makes the texts, and loads them in a short loop, so that their misses of the processor's cache overlap.
func (l *List) warm(write func([]byte, api.Reading) []byte) {
	const cacheLine = 64
	for _, s := range l.spelt {
		s.spell(write)
	}
	sum := byte(0)
	for _, s := range l.spelt {
		for i := int(s.ends[s.first]); i < int(s.ends[s.end]); i += cacheLine {
			sum += s.text[i]
		}
	}
	runtime.KeepAlive(sum)
}
