package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// table prints aligned columns. With no rows it prints nothing.
//
// An answer can have a million rows, over which text/tabwriter takes seconds.
type table struct {
	out    io.Writer
	header []any
	// text has the rows so far. A tab ends each cell, but a newline a row's last.
	text []byte
	// widths has that of each column, not counting a row's last cell, which needs no padding.
	widths []int
	// The cell being written is in this column, and begins at start.
	column, start int
}

func newTable(out io.Writer, header ...any) *table { return &table{out: out, header: header} }

func (t *table) row(cells ...any) {
	t.begin()
	for i, cell := range cells {
		if i > 0 {
			t.nextCell()
		}
		t.text = append(t.text, plain(fmt.Sprint(cell))...)
	}
	t.endRow()
}

// begin comes before each row. A caller may then append to text what needs no plain, a cell at a time.
func (t *table) begin() {
	if header := t.header; header != nil {
		t.header = nil
		t.row(header...)
	}
}

func (t *table) nextCell() {
	if t.column == len(t.widths) {
		t.widths = append(t.widths, 0)
	}
	t.widths[t.column] = max(t.widths[t.column], utf8.RuneCount(t.text[t.start:]))
	t.text = append(t.text, '\t')
	t.column, t.start = t.column+1, len(t.text)
}

func (t *table) endRow() {
	t.text = append(bytes.TrimRight(t.text, " "), '\n')
	t.column, t.start = 0, len(t.text)
}

func (t *table) flush() error {
	defer func() { t.widths = nil }()
	return t.flushSoFar()
}

// flushSoFar keeps the columns' widths for the rows that follow.
func (t *table) flushSoFar() error {
	const gap = 2
	w, spaces := bufio.NewWriterSize(t.out, 64<<10), bytes.Repeat([]byte{' '}, slices.Max(append(t.widths, 0))+gap)
	for line := range bytes.Lines(t.text) {
		padded := w.AvailableBuffer()
		for _, width := range t.widths {
			cell, rest, found := bytes.Cut(line, []byte{'\t'})
			if !found {
				break
			}
			padded, line = append(append(padded, cell...), spaces[:width+gap-utf8.RuneCount(cell)]...), rest
		}
		_, _ = w.Write(append(padded, line...)) // w keeps the first error for Flush
	}
	t.text, t.start = t.text[:0], 0
	return w.Flush()
}

// plain keeps text from a file, a server or another operator from moving the
// reader's cursor or turning the line around.
func plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			return ' '
		}
		return r
	}, text)
}

// plainLines is plain for text of several lines.
func plainLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = plain(line)
	}
	return strings.Join(lines, "\n")
}

// count writes "1 gap" or "2 gaps".
func count(n int, noun string) string { return fmt.Sprint(n, " ", plural(n, noun)) }

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return noun
}

// warnIfOld follows the reading of what is in force.
func warnIfOld(cmd *cobra.Command, c *client.Client) {
	if c.DegradedLists() > 0 {
		cmd.PrintErrln("warning: the control process that answered is cut off or behind, so this may be old")
	}
}

// partial turns a list that lacks some shards into an error, after it is printed.
func partial(c api.Coverage) error {
	if len(c.Unreachable) == 0 {
		return nil
	}
	return fmt.Errorf("the list lacks subregions %v: no control process that is sure to have their records answered. "+
		"Act on what is shown, and ask again once the processes that 'levee status' names are back and have caught up. Nothing watches a subregion whose control processes are all out. "+
		"If a storage node is gone for good, replace it: delete its machine from the list and run 'levee hosts apply', or on one machine 'levee fault wipe' and 'restart' it", api.Subregions(c.Unreachable))
}
