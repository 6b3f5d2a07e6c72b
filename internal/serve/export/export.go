// Package export writes an answer as JSON, CSV or Arrow, a piece at a time, so
// that the text of a large one is never in memory at once.
package export

import (
	"io"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
)

// Piece is about how many bytes are gathered between calls of a Flush.
const Piece = 128 << 10

// spareRoom is for the entries that take a piece past its size.
const spareRoom = 16 << 10

// Flush sends on a piece of text. It must not keep the slice. With a nil Flush, all is one piece.
type Flush func(piece []byte) error

// A Format appends an answer's text to buf, flushing whenever a piece is
// full. It returns the last piece unflushed, so the caller knows the length of
// an answer that fits in one.
type Format func(buf []byte, a *api.Answer, flush Flush) ([]byte, error)

// Formats has each Format by name.
var Formats = map[string]Format{"json": JSON, "csv": CSV, "arrow": Arrow}

// ContentTypes has the media type of each Format.
var ContentTypes = map[string]string{
	"json": "application/json", "csv": "text/csv; charset=utf-8", "arrow": "application/vnd.apache.arrow.stream", GeoJSON: "application/geo+json",
}

// A SharingFormat is a Format for an answer whose rows are a.Readings and then those of a list.
type SharingFormat struct {
	write func(*pieces, *api.Answer) ([]byte, error)
	// TakesSilences says that the list may have some of the gaps too.
	TakesSilences bool
	// Text says that it is text, and has a line or an object for each row.
	Text bool
	// rowBytes is rather more than a usual row takes.
	rowBytes int
}

// SharingFormats has one for each of Formats.
var SharingFormats = map[string]SharingFormat{
	"json":  {write: writeJSON, TakesSilences: true, Text: true, rowBytes: 100},
	"csv":   {write: writeCSV, Text: true, rowBytes: 100},
	"arrow": {write: writeArrow, rowBytes: 40},
}

// Append does what a Format does. If buf has room for more than a Piece, the pieces nearly fill it.
func (f SharingFormat) Append(buf []byte, a *api.Answer, shared *excerpt.List, flush Flush) ([]byte, error) {
	return f.write(&pieces{buf: buf, flush: flush, shared: shared, longer: max(0, cap(buf)-spareRoom-Piece)}, a)
}

// Size estimates the length of an answer's text.
func (f SharingFormat) Size(a *api.Answer, shared *excerpt.List) int {
	const headBytes, partBytes, gapBytes = 4 << 10, 256, 384
	return headBytes + partBytes*len(a.Subregions) + gapBytes*(len(a.Gaps)+len(a.Pending)) + excerpt.GapTextBytes*len(shared.Cuts()) + f.rowBytes*(len(a.Readings)+shared.Len())
}

// FlushTo returns the Flush that writes each piece.
func FlushTo(w io.Writer) Flush {
	return func(piece []byte) error {
		_, err := w.Write(piece)
		return err
	}
}

// To writes the whole answer.
func (f Format) To(w io.Writer, a *api.Answer) error {
	flush := FlushTo(w)
	last, err := f(nil, a, flush)
	if err != nil {
		return err
	}
	return flush(last)
}

// pieces is a Format's output. It keeps the first error.
type pieces struct {
	buf []byte
	// flush is nil if all is to stay in buf.
	flush Flush
	// longer is how much a full piece has beyond a Piece.
	longer int
	objects
	// shared is the rows that follow the answer's own.
	shared *excerpt.List
	// zipper is set if flush compresses the pieces.
	zipper *zipper
}

// pass flushes the piece if it is full, and reports whether to go on.
func (p *pieces) pass() bool {
	if p.err == nil && p.flush != nil && len(p.buf) >= Piece+p.longer {
		p.buf, p.err = p.buf[:0], p.flush(p.buf)
	}
	return p.err == nil
}

func (p *pieces) Write(text []byte) (int, error) {
	if p.flush == nil {
		p.buf = append(p.buf, text...)
		return len(text), nil
	}
	for rest := text; len(rest) > 0 && p.pass(); {
		fits := min(len(rest), Piece+p.longer-len(p.buf))
		p.buf, rest = append(p.buf, rest[:fits]...), rest[fits:]
	}
	return len(text), p.err
}

func partLabels(a *api.Answer) map[int]api.Label {
	labels := make(map[int]api.Label, len(a.Subregions))
	for _, p := range a.Subregions {
		labels[p.Subregion] = p.Label
	}
	return labels
}
