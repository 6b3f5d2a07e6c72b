// Package excerpt lets answers share rows. The ledger makes an excerpt once for
// each state of some pages, and an answer lists the selections from it that it needs.
// The rows' text is made once too, by the first answer that asks for it. Silences are shared likewise.
package excerpt

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// About what a row of an excerpt keeps in memory, and its text if that is kept.
const RowBytes, TextBytes = 12, 94

// Excerpt is some readings of one subregion, in order of time. Its exported fields never
// change, but for KeepsText.
type Excerpt struct {
	Rows []Row
	// KeepsText is set once there is memory for the rows' text.
	KeepsText atomic.Bool
	written   sync.Once
	// hasText is set once written has run.
	hasText atomic.Bool
	// Row i is text[ends[i]:ends[i+1]].
	text []byte
	ends []int32

	Subregion int
	Began     api.Time
	// KM has the position of each X.
	KM *[256]float64
}

// Row is a reading, in a third of the memory of an api.Reading.
type Row struct {
	// Millis is the time since Began.
	Millis, Sensor int32
	Value          roster.Value
	X              uint8
}

// Reading returns one of the excerpt's rows in full.
func (e *Excerpt) Reading(r Row) api.Reading {
	return api.Reading{Sensor: int(r.Sensor), Subregion: e.Subregion, Time: e.Began + api.Time(r.Millis), Value: r.Value.Float(), KM: e.KM[r.X]}
}

// Selection is those of an excerpt's rows from First up to End whose values are in range.
type Selection struct {
	*Excerpt
	First, End int32
	Values     roster.Range
}

// AppendReadings appends the selected rows.
func (s Selection) AppendReadings(readings []api.Reading) []api.Reading {
	for _, r := range s.Rows[s.First:s.End] {
		if s.Values.Contains(r.Value) {
			readings = append(readings, s.Reading(r))
		}
	}
	return readings
}

// AppendText appends what write would for each selected row. All callers must give the same function.
func (s Selection) AppendText(buf []byte, write func([]byte, api.Reading) []byte) []byte {
	if !s.KeepsText.Load() {
		for _, r := range s.Rows[s.First:s.End] {
			if s.Values.Contains(r.Value) {
				buf = write(buf, s.Reading(r))
			}
		}
		return buf
	}
	s.written.Do(func() {
		s.text, s.ends = make([]byte, 0, (TextBytes-4)*len(s.Rows)), make([]int32, len(s.Rows)+1)
		for i, r := range s.Rows {
			s.text = write(s.text, s.Reading(r))
			s.ends[i+1] = int32(len(s.text))
		}
		s.hasText.Store(true)
	})
	if s.Values == roster.AllValues {
		return append(buf, s.text[s.ends[s.First]:s.ends[s.End]]...)
	}
	for first := s.First; first < s.End; first += 64 {
		ends := s.ends[first:]
		for wanted := inRange(s.Rows[first:min(first+64, s.End)], s.Values); wanted != 0; {
			past := wanted + wanted&-wanted // carries through the lowest run of ones
			buf = append(buf, s.text[ends[bits.TrailingZeros64(wanted)]:ends[bits.TrailingZeros64(past)]]...)
			wanted &= past
		}
	}
	return buf
}

// inRange has a bit for each of up to 64 rows. It takes no branch on a value, which would often be mispredicted.
func inRange(rows []Row, values roster.Range) (wanted uint64) {
	low, high := int64(values.Min), int64(values.Max)
	for i := range rows {
		v := int64(rows[i].Value)
		wanted |= uint64(^((v - low) | (high - v))) >> 63 << (i & 63)
	}
	return wanted
}

// List is the rows of an answer that follow its own Readings, and the silences among its own Gaps. A nil *List is empty.
type List struct {
	// WantsText says that AppendText will be called. Only then does the list take silences.
	WantsText  bool
	selections []Selection
	// most counts the rows of the selections, in range or not, and kept all those of their excerpts.
	most, kept int

	cuts     []Cut
	silences []cutSilences
	// keptBytes is the memory of their sources.
	keptBytes int
}

// Add appends a selection.
func (l *List) Add(s Selection) {
	l.selections, l.most, l.kept = append(l.selections, s), l.most+int(s.End-s.First), l.kept+len(s.Rows)
}

// Warm loads the beginnings of the selections' text in short loops, so that their misses of the processor's cache overlap.
func (l *List) Warm() {
	const line, most = 64, 1024 // beyond that, the processor reads ahead by itself
	if !l.WantsText {
		return
	}
	sum := 0
	for _, s := range l.selections {
		if s.hasText.Load() {
			sum += int(s.ends[s.First] + s.ends[s.End])
		}
	}
	for _, s := range l.selections {
		if s.hasText.Load() {
			text := s.text[s.ends[s.First]:s.ends[s.End]]
			for i := 0; i < min(len(text), most); i += line {
				sum += int(text[i])
			}
		}
	}
	runtime.KeepAlive(sum)
}

// Selections returns them in order.
func (l *List) Selections() []Selection {
	if l == nil {
		return nil
	}
	return l.selections
}

// Most returns a number of rows that the list does not exceed.
func (l *List) Most() int {
	if l == nil {
		return 0
	}
	return l.most
}

// Bytes returns the memory that the list could keep if the ledger dropped all its excerpts and views.
func (l *List) Bytes() int64 {
	if l == nil {
		return 0
	}
	return int64(l.kept)*(RowBytes+TextBytes) + int64(l.keptBytes) + int64(len(l.cuts))*cutBytes
}

// MoveTo appends the rows to an answer's own, and takes them off the list.
func (l *List) MoveTo(a *api.Answer) {
	if l.Most() == 0 {
		return
	}
	for _, s := range l.selections {
		a.Readings = s.AppendReadings(a.Readings)
	}
	l.dropRows()
}

// Reset empties the list, and lets go of its excerpts.
func (l *List) Reset() {
	l.dropRows()
	clear(l.silences)
	l.cuts, l.silences, l.keptBytes = l.cuts[:0], l.silences[:0], 0
}

func (l *List) dropRows() {
	clear(l.selections)
	l.selections, l.most, l.kept = l.selections[:0], 0, 0
}
