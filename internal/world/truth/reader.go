package truth

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

const maxLine = 64 << 10

// Reader reads one truth log.
type Reader struct {
	in   *bufio.Reader
	line int
}

// NewReader returns a Reader of in.
func NewReader(in io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(in, maxLine)} }

// Next returns the next event, or io.EOF. A last line without its newline was
// torn by a kill or is still being written, and is left out.
func (r *Reader) Next() (Event, error) {
	text, err := r.in.ReadSlice('\n')
	if errors.Is(err, io.EOF) {
		return Event{}, io.EOF
	}
	r.line++
	var e Event
	if err == nil {
		e, err = parse(text)
	}
	if err != nil {
		return Event{}, fmt.Errorf("line %d: %w", r.line, err)
	}
	return e, nil
}
