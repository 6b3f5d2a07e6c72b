package sheet

import (
	"cmp"
	"crypto/sha256"
	"unique"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/proto/roster"
)

// A sheet of gaps has some of one subregion's, just as an answer lists them. Its mark has a number in the place of a period.
// Such sheets are kept in lists of their own, and are restored and paired as those of rows are.
//
// As time passes, a gap changes only when an end of the window or the watermark passes its sensor's turn in the period.
// So gaps are dealt out by that phase, and most sheets stay the same from one round to the next. See journal/gaps-in-an-outage.md.

// A subregion with at least manyGaps has a sheet for each of so many phases, and any other has one.
const manyGaps, phases = 48, 16

// OfGaps returns sheets that have each of some gaps once. Those must be in order of subregion.
// The list is abridged for an asker whose MarksOfEach are held.
func OfGaps(period api.Time, gaps []api.Gap, held Marks) []Sheet {
	list := abridgedGaps{held: string(held)}
	var dealt [phases][]*api.Gap
	var text []byte
	for len(gaps) > 0 {
		s, n := gaps[0].Subregion, 1
		for n < len(gaps) && gaps[n].Subregion == s {
			n++
		}
		for i := range n {
			var phase api.Time
			if n >= manyGaps {
				phase = gaps[i].From % period * phases / period
			}
			dealt[phase] = append(dealt[phase], &gaps[i])
		}
		for phase, some := range dealt {
			if len(some) > 0 {
				text = packed.AppendGaps(append(text[:0], make([]byte, markBytes)...), some)
				text = append(text, make([]byte, -(len(text)-markBytes)&(rowBytes-1))...) // a sheet's length is that of whole rows
				appendMark(text[:0], s, roster.Period(phase), roster.Period(phase), sha256.Sum256(text[markBytes:]))
				list.add(text)
				dealt[phase] = some[:0]
			}
		}
		list.endRun()
		gaps = gaps[n:]
	}
	return list.sheets
}

// abridgedGaps does what Abridge does while the sheets are made. So it interns none that it leaves out, which took as long as to pack them.
type abridgedGaps struct {
	sheets []Sheet
	// held are the asker's marks from the last sheet on.
	held string
	// oldest and newest are the ends of the marks in a row that have matched, or empty.
	oldest, newest mark
}

// add takes the text of the next sheet.
func (l *abridgedGaps) add(text []byte) {
	for place := mark(text[:markBytes]).place(); len(l.held) >= markBytes && mark(l.held).place() < place; l.held = l.held[markBytes:] {
		l.endRun() // the asker has a sheet that is gone
	}
	if len(l.held) < markBytes || l.held[:markBytes] != string(text[:markBytes]) {
		l.endRun()
		l.sheets = append(l.sheets, unique.Make(string(text)))
		return
	}
	l.newest, l.held = mark(l.held[:markBytes]), l.held[markBytes:]
	l.oldest = cmp.Or(l.oldest, l.newest)
}

// endRun must also follow each subregion.
func (l *abridgedGaps) endRun() {
	if l.oldest != "" {
		l.sheets = append(l.sheets, bareMark(l.oldest, l.newest))
	}
	l.oldest = ""
}

// AppendGaps appends those of a sheet from OfGaps, or none for the zero Sheet. The list gets its room from excerpt.GrowGaps.
func AppendGaps(gaps []api.Gap, s Sheet) []api.Gap {
	if s == (Sheet{}) {
		return gaps
	}
	gaps, err := packed.ReadGaps(gaps, []byte(s.Value()[markBytes:]))
	if err != nil {
		panic(err) // RestoreGaps has checked that it is as a shard made it
	}
	return gaps
}

// MarksOfEach is MarksOf for sheets of gaps, of which any may be the next to change.
func MarksOfEach(sheets []Sheet) Marks {
	ms := make(Marks, 0, markBytes*len(sheets))
	for _, s := range sheets {
		ms = append(ms, markOf(s)...)
	}
	return ms
}

// RestoreGaps is Restore for sheets of gaps. It holds the new ones against their hashes.
func RestoreGaps(abridged, held []Sheet) ([]Sheet, error) {
	sheets, err := Restore(abridged, held)
	if err != nil {
		return nil, err
	}
	for _, s := range abridged {
		if Bytes(s) == markBytes {
			continue
		}
		if hash := sha256.Sum256([]byte(s.Value()[markBytes:])); string(hash[:markBytes-hashAt]) != string(markOf(s)[hashAt:]) {
			return nil, errNotSheets
		}
	}
	return sheets, nil
}
