package loadgen

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"example.com/levee/api"
)

// A flood's answer has 30,000 rows, nearly all of which were in earlier answers, and in the same order. So the writer
// and the reader of a recording both keep the recent rows of each subregion and kind on a shelf, in order of time.
// A body's rows are then recorded as runs along the shelves, and a row is decoded once. See journal/checking-a-flood.md.
const (
	// Only answers that reach back no further than shelfLife use the shelves.
	shelfLife = 20 * time.Minute
	// Older rows are dropped together, once the oldest has outstayed shelfLife by shelfSlack.
	shelfSlack = 5 * time.Minute
	// lookAhead is how many rows the writer tries beyond the next, before it decodes a row to find its place.
	lookAhead = 256
)

// shelved is the rows of one body, as steps along the shelves. Each step is a uvarint: its number, times shelfSteps, plus its sort.
type shelved struct {
	Steps []byte
	// New has the row of each insertStep, and Shelves the subregion of each shelfStep.
	New     []api.Reading
	Shelves []int
	Rows    int
}

// The sorts of step. Each acts at a place on the present shelf.
const (
	// shelfStep goes to the start of another shelf, and seekStep to the place of its number.
	shelfStep = iota
	seekStep
	// skipStep passes so many rows, and copyStep takes so many into the answer.
	skipStep
	copyStep
	// insertStep puts a new row at the place, and stays before it.
	insertStep
	// dropStep takes so many rows off the start of the shelf.
	dropStep
	shelfSteps = 8
)

type shelfName struct {
	kind      string
	subregion int
}

// fitsShelves reports whether a query's rows are recent enough to be worth keeping.
func fitsShelves(q *api.Query) bool { return q.Last > 0 && q.Last <= shelfLife }

// rowKey orders a shelf.
type rowKey struct {
	time   api.Time
	sensor int
}

func (k rowKey) compare(o rowKey) int { return cmp.Or(cmp.Compare(k.time, o.time), k.sensor-o.sensor) }

// hashedShelf knows each row by the hash of its text. A row is compared with a few hundred at most, so 64 bits never mistake one.
type hashedShelf struct {
	hashes []uint64
	keys   []rowKey
}

type shelfWriter struct {
	seed    maphash.Seed
	shelves map[shelfName]*hashedShelf
	out     shelved
	rest    []byte

	// The next row is expected at place on shelf. The run of rows before it has yet to be written as a step.
	shelf      *hashedShelf
	place, run int
}

var rowsBegin = []byte(`"readings":[`)

// write takes the rows out of a body, and returns them and the rest, which the next call overwrites. It stops at
// anything but a row that is followed by another or by the end of the list. So the rest is valid JSON only if the body is.
func (w *shelfWriter) write(kind string, body []byte) (*shelved, []byte) {
	head, text, found := bytes.Cut(body, rowsBegin)
	if !found {
		return nil, body
	}
	if w.shelves == nil {
		w.seed, w.shelves = maphash.MakeSeed(), map[shelfName]*hashedShelf{}
	}
	w.out, w.shelf, w.place = shelved{w.out.Steps[:0], w.out.New[:0], w.out.Shelves[:0], 0}, &hashedShelf{}, 0
	for {
		end := bytes.IndexByte(text, '}') + 1
		last, more := bytes.HasPrefix(text[end:], []byte("]")), bytes.HasPrefix(text[end:], []byte(",{"))
		if end == 0 || text[0] != '{' || !last && !more || !w.take(kind, text[:end]) {
			break
		}
		if text = text[end:]; more {
			text = text[1:]
		}
	}
	w.endRun()
	w.rest = append(append(append(w.rest[:0], head...), rowsBegin...), text...)
	return &w.out, w.rest
}

// take adds a row to the run, or reports that the text is none.
func (w *shelfWriter) take(kind string, text []byte) bool {
	hash, ahead := maphash.Bytes(w.seed, text), w.shelf.hashes[w.place:]
	switch skip := slices.Index(ahead[:min(len(ahead), lookAhead)], hash); {
	case skip > 0:
		w.endRun()
		w.step(skipStep, skip)
		w.place += skip
	case skip < 0:
		var row api.Reading
		if json.Unmarshal(text, &row) != nil {
			return false
		}
		w.endRun()
		w.seek(kind, row, hash)
	}
	w.place++
	w.run++
	return true
}

// seek goes to a row's place, and puts it there if it is new.
func (w *shelfWriter) seek(kind string, row api.Reading, hash uint64) {
	name, key := shelfName{kind, row.Subregion}, rowKey{row.Time, row.Sensor}
	s := w.shelves[name]
	if s == nil {
		s = new(hashedShelf)
		w.shelves[name] = s
	}
	if s != w.shelf {
		w.step(shelfStep, 0)
		w.shelf, w.place, w.out.Shelves = s, 0, append(w.out.Shelves, row.Subregion)
	}
	if len(s.keys) > 0 && s.keys[0].time < row.Time-api.Time((shelfLife+shelfSlack).Milliseconds()) {
		old, _ := slices.BinarySearchFunc(s.keys, rowKey{time: row.Time - api.Time(shelfLife.Milliseconds())}, rowKey.compare)
		w.step(dropStep, old)
		s.hashes, s.keys = slices.Delete(s.hashes, 0, old), slices.Delete(s.keys, 0, old)
	}
	place, _ := slices.BinarySearchFunc(s.keys, key, rowKey.compare)
	for place < len(s.keys) && s.keys[place] == key && s.hashes[place] != hash { // a slot may have several versions
		place++
	}
	w.step(seekStep, place)
	if w.place = place; place == len(s.keys) || s.keys[place] != key {
		w.step(insertStep, 0)
		s.hashes, s.keys, w.out.New = slices.Insert(s.hashes, place, hash), slices.Insert(s.keys, place, key), append(w.out.New, row)
	}
}

func (w *shelfWriter) endRun() {
	if w.run > 0 {
		w.step(copyStep, w.run)
		w.out.Rows, w.run = w.out.Rows+w.run, 0
	}
}

func (w *shelfWriter) step(sort, number int) {
	w.out.Steps = binary.AppendUvarint(w.out.Steps, uint64(number*shelfSteps+sort))
}

// shelfReader must be given all that a shelfWriter has written, in order.
type shelfReader struct {
	shelves map[shelfName]*[]api.Reading
}

var errOffTheShelf = errors.New("a recorded answer names rows that the recording does not hold")

// read adds a body's rows to a list.
func (r *shelfReader) read(rows []api.Reading, kind string, s *shelved) ([]api.Reading, error) {
	if r.shelves == nil {
		r.shelves = map[shelfName]*[]api.Reading{}
	}
	shelf, place, fresh, named := new([]api.Reading), 0, s.New, s.Shelves
	for steps := s.Steps; len(steps) > 0; {
		step, length := binary.Uvarint(steps)
		if length <= 0 || step/shelfSteps > uint64(len(*shelf)) {
			return nil, errOffTheShelf
		}
		steps = steps[length:]
		switch sort, n := step%shelfSteps, int(step/shelfSteps); {
		case sort == copyStep && place+n <= len(*shelf):
			rows, place = append(rows, (*shelf)[place:place+n]...), place+n
		case sort == skipStep && place+n <= len(*shelf):
			place += n
		case sort == seekStep:
			place = n
		case sort == dropStep:
			*shelf, place = slices.Delete(*shelf, 0, n), 0
		case sort == insertStep && len(fresh) > 0:
			*shelf, fresh = slices.Insert(*shelf, place, fresh[0]), fresh[1:]
		case sort == shelfStep && len(named) > 0:
			name := shelfName{kind, named[0]}
			if r.shelves[name] == nil {
				r.shelves[name] = new([]api.Reading)
			}
			shelf, place, named = r.shelves[name], 0, named[1:]
		default:
			return nil, errOffTheShelf
		}
	}
	if len(rows) != s.Rows {
		return nil, errOffTheShelf
	}
	return rows, nil
}
