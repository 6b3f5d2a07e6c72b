package export

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"

	"example.com/levee/api"
)

// Long writes an answer whose rows come a piece at a time. Readers get the same as from its Format.
//
// Wherever the text stops short, it is not valid: the last byte of each piece goes out only with the
// next, since a reader of Arrow takes the end of any batch for the end of all.
type Long struct {
	format string
	head   *api.Answer
	labels map[int]api.Label
	flush  Flush
	// onMap is set if the answer is located.
	onMap *api.Map
	// held is the byte that waits, and text is scratch space.
	held, text []byte
	rows       int
	// tables are those that have written the stream's beginning, so that they go on with bare batches.
	tables sync.Pool
}

// BeginLong writes all that comes before the rows. The head's own rows are left out.
func BeginLong(format string, head *api.Answer, flush Flush) (*Long, error) {
	return BeginLocated(format, head, nil, flush)
}

// BeginLocated is BeginLong for an answer with coordinates, unless the map is nil. With one, the format may be GeoJSON.
func BeginLocated(format string, head *api.Answer, m *api.Map, flush Flush) (*Long, error) {
	l := &Long{format: format, head: new(*head), labels: partLabels(head), flush: flush, onMap: m}
	l.head.Readings, l.head.Tallies = nil, nil
	out := l.pieces(nil, l.send)
	switch format {
	case GeoJSON:
		writeGeoJSONHead(out, l.head)
	case "json":
		out.buf, out.err = writeJSON(out, l.head)
		out.buf = bytes.TrimSuffix(out.buf, []byte(jsonEnd))
	case "csv":
		writeCSVHead(out, l.head)
	default:
		t := new(table).begin(out, l.head)
		t.addHead(l.head, l.labels)
		t.writeBatch()
		out.err = t.err
	}
	if out.err != nil {
		return nil, out.err
	}
	return l, l.send(out.buf)
}

func (l *Long) pieces(buf []byte, flush Flush) *pieces {
	return &pieces{buf: buf, flush: flush, objects: objects{onMap: l.onMap}}
}

const jsonEnd = "]}\n"

func (l *Long) send(piece []byte) error {
	if len(piece) == 0 {
		return nil
	}
	if len(l.held) > 0 {
		if err := l.flush(l.held); err != nil {
			return err
		}
	}
	l.held = append(l.held[:0], piece[len(piece)-1])
	return l.flush(piece[:len(piece)-1])
}

// AppendRows appends the text of some rows, for Write. Unlike the other methods, it is safe for concurrent use.
func (l *Long) AppendRows(buf []byte, rows []api.Reading) ([]byte, error) {
	o := objects{onMap: l.onMap}
	switch {
	case l.format == GeoJSON:
		for i := range rows {
			buf = o.appendRowFeature(buf, &rows[i], l.labels[rows[i].Subregion])
		}
		return buf, nil
	case l.format == "json" && l.onMap != nil:
		for i := range rows {
			buf = o.appendLocatedRow(buf, &rows[i])
		}
		return buf, nil
	case l.format == "json":
		for i := range rows {
			buf = appendRow(buf, rows[i])
		}
		return buf, nil
	case l.format == "csv":
		return o.appendLines(buf, rows, l.labels), nil
	}
	return l.appendBatches(buf, func(t *table) { t.addReadings(rows, l.labels) })
}

func (l *Long) appendBatches(buf []byte, add func(*table)) ([]byte, error) {
	t, begun := l.tables.Get().(*table)
	if !begun {
		t = new(table).begin(l.pieces(nil, nil), l.head)
		t.add(entry{})
		t.writeBatch()
	}
	defer l.tables.Put(t)
	t.out.buf = buf
	add(t)
	t.writeBatch()
	return t.out.buf, t.err
}

// Write sends the text of so many rows.
func (l *Long) Write(text []byte, rows int) error {
	l.rows += rows
	return l.send(text)
}

// WriteRows is AppendRows and Write.
func (l *Long) WriteRows(rows []api.Reading) (err error) {
	for some := range slices.Chunk(rows, batchRows) {
		if l.text, err = l.AppendRows(l.text[:0], some); err == nil {
			err = l.Write(l.text, len(some))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// End says that the answer is whole.
func (l *Long) End() (err error) {
	out := l.pieces(l.held, nil)
	switch l.format {
	case "json", GeoJSON:
		out.endList()
		out.text(jsonEnd)
	case "csv":
		writeCSVEnd(out, l.head, l.rows)
	default:
		out.buf, err = l.appendBatches(out.buf, func(t *table) { t.end(l.head) })
	}
	return errors.Join(err, l.flush(out.buf))
}

// CutOff ends the text with the reason why it is not whole, in a form at which parsers fail.
func (l *Long) CutOff(why error) { l.CutOffTo(why, l.flush) }

// CutOffTo is CutOff for when the usual way of sending may be what has failed.
func (l *Long) CutOffTo(why error, flush func([]byte) error) {
	text := append(l.held, `"cut off: `+strings.ReplaceAll(why.Error(), `"`, "'")+"\n"...)
	if l.format == "arrow" {
		add := func(t *table) { t.add(entry{kind: answerRow, label: api.Unavailable, detail: cutOff{why.Error()}}) }
		text, _ = l.appendBatches(l.held, add) // without it, the text is still not valid
		whole := len(text)
		text, _ = l.appendBatches(text, add)
		text = text[:(whole+len(text))/2]
	}
	_ = flush(text) // the reader may have gone
}

type cutOff struct {
	Why string `json:"cut_off,omitempty"`
}
