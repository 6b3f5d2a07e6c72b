package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/transform"

	"example.com/levee/internal/platform/plaintext"
)

const (
	// pieceSize is how many bytes of a file are read at a time.
	pieceSize = 2 << 20
	// contextLines is how many earlier lines are read again with the new ones. Many checks judge a row by those around it.
	contextLines = 500
	// markSize is how many of the last bytes that were read must still be there, for a file to count as having only grown.
	markSize = 256
)

// A Follower reads some columns of a file that grows, a piece at a time. Its memory and its work for each piece do not grow with the file.
// When the file is replaced or rewritten, it finishes the old one and begins the new one from the top.
type Follower struct {
	path    string
	columns []Column
	file    *os.File
	reading
}

// reading is how far one version of the file has been read.
type reading struct {
	specs   []Spec
	decoder transform.Transformer
	offset  int64
	mark    []byte
	// undecoded is the start of a character, and unended that of a line.
	undecoded []byte
	unended   string
	// kept has the lines that are read again: the last contextLines, and before those all that say how rows are to be read.
	kept  []line
	lines int
	// inData is set if the last line that was not blank was a row of data, and hadData if any was.
	inData, hadData bool
}

type line struct {
	number int
	text   string
	// passing is set for a blank line, and for a row of data that follows another.
	passing bool
}

// Piece is the new rows of a file.
type Piece struct {
	// Columns has each one's samples, oldest first. Two of them may have one time.
	Columns [][]Sample
	// Skipped says why each damaged row has been left out.
	Skipped []error
	// More is set if the file has more already.
	More bool
}

// Follow opens a file.
func Follow(path string, columns []Column) (*Follower, error) {
	f := &Follower{path: path, columns: columns}
	if err := f.open(); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *Follower) open() (err error) {
	r := reading{decoder: plaintext.Decoder(), specs: make([]Spec, len(f.columns))}
	for i, c := range f.columns {
		if r.specs[i], err = c.spec(); err != nil {
			return inFlags(err)
		}
	}
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	if f.file != nil {
		_ = f.file.Close() // it was only read
	}
	f.file, f.reading = file, r
	return nil
}

// Close lets go of the file.
func (f *Follower) Close() error { return f.file.Close() }

// Next returns the rows that have not been returned. The last line counts once it has its line end, or else if the file is finished.
func (f *Follower) Next(finished bool) (Piece, error) {
	if f.rewritten() {
		if err := f.open(); err != nil {
			return Piece{}, err
		}
	}
	replaced := f.replaced() // before the read, so that this has all that the old file got
	raw := make([]byte, pieceSize)
	n, err := f.file.ReadAt(raw, f.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return Piece{}, err
	}
	atEnd := n < len(raw)
	piece, err := f.take(raw[:n], atEnd && (finished || replaced), finished)
	if err != nil {
		return piece, fmt.Errorf("%s: %w", f.path, inFlags(err))
	}
	if piece.More = !atEnd || replaced; atEnd && replaced {
		err = f.open()
	}
	return piece, err
}

func (f *Follower) rewritten() bool {
	there := make([]byte, len(f.mark))
	n, _ := f.file.ReadAt(there, f.offset-int64(len(f.mark))) // a failure shows at the next read
	return !bytes.Equal(there[:n], f.mark)
}

// replaced is false while the path has no file, as in the middle of a rotation.
func (f *Follower) replaced() bool {
	now, errNow := os.Stat(f.path)
	open, errOpen := f.file.Stat()
	return errNow == nil && errOpen == nil && !os.SameFile(now, open)
}

// take reads the next bytes. With last, no more will follow them.
func (f *Follower) take(raw []byte, last, finished bool) (Piece, error) {
	f.offset += int64(len(raw))
	f.mark = append(f.mark, raw[max(0, len(raw)-markSize):]...)
	f.mark = f.mark[max(0, len(f.mark)-markSize):]
	text, err := f.wholeLines(raw, last)
	piece, done := Piece{Columns: make([][]Sample, len(f.columns))}, f.lines
	if err != nil || text == "" && (done > 0 || !finished) {
		return piece, err
	}
	for text := range strings.Lines(text) {
		f.keep(text)
	}
	// A logger writes its header some time before its first row, and perhaps a line at a time.
	if !finished && f.lines < headerLines && !f.hadData {
		return piece, nil
	}
	var all strings.Builder
	numbers := make([]int, len(f.kept))
	for i, l := range f.kept {
		all.WriteString(l.text)
		numbers[i] = l.number
	}
	skipped, failures := make([][]error, len(f.specs)), make([]error, len(f.specs))
	var reading sync.WaitGroup
	for i := range f.specs {
		reading.Go(func() {
			f.specs[i].lines = numbers
			piece.Columns[i], skipped[i], failures[i] = f.columns[i].read(all.String(), &f.specs[i], done)
		})
	}
	reading.Wait()
	for i := range f.specs {
		if failures[i] != nil {
			return Piece{}, blameEncoding(all.String(), failures[i])
		}
		for _, err := range skipped[i] {
			piece.Skipped = append(piece.Skipped, fmt.Errorf("%s, column %s: %w", f.path, f.specs[i].Column, inFlags(err)))
		}
	}
	f.forget()
	return piece, nil
}

// wholeLines returns the lines that some further bytes complete.
func (r *reading) wholeLines(raw []byte, last bool) (string, error) {
	raw = append(r.undecoded, raw...)
	decoded := make([]byte, 3*len(raw)) // one byte can become three
	written, read, err := r.decoder.Transform(decoded, raw, last)
	if err != nil && !errors.Is(err, transform.ErrShortSrc) {
		return "", err
	}
	text := r.unended + string(decoded[:written])
	// A carriage return at the very end may yet get its line feed.
	end := strings.LastIndexAny(strings.TrimRight(text, "\r"), "\r\n") + 1
	if last {
		end = len(text)
	}
	if r.undecoded, r.unended = slices.Clone(raw[read:]), strings.Clone(text[end:]); len(r.unended) > maxRecord {
		return "", blameEncoding(text, fmt.Errorf("line %d is over %d MiB: look for missing line ends", r.lines+1, maxRecord>>20))
	}
	return lineEnds.Replace(text[:end]), nil
}

// forget lets go of the rows of data before the context. The first under each header or remark stays, since that ends what is above it.
func (r *reading) forget() {
	r.kept = slices.DeleteFunc(r.kept, func(l line) bool { return l.passing && l.number <= r.lines-contextLines })
	for i := range r.kept {
		r.kept[i].text = strings.Clone(r.kept[i].text) // or each would keep its whole piece in memory
	}
}

// keep adds the next line.
func (r *reading) keep(text string) {
	r.lines++
	l := line{number: r.lines, text: text, passing: true}
	if strings.TrimSpace(text) != "" {
		data := isData(text)
		l.passing, r.inData, r.hadData = data && r.inData, data, r.hadData || data
	}
	r.kept = append(r.kept, l)
}

// isData reports whether a line seems a row of data, in whatever form.
func isData(text string) bool {
	for cell := range strings.FieldsFuncSeq(text, func(c rune) bool { return slices.Contains(delimiters, c) || c == '"' }) {
		if isDate(strings.TrimSpace(cell)) {
			return !isComment(text)
		}
	}
	return false
}
