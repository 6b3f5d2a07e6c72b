package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"

	"example.com/levee/api"
)

// table prints aligned columns. With no rows it prints nothing.
type table struct {
	w      *tabwriter.Writer
	header []any
}

func newTable(out io.Writer, header ...any) *table {
	return &table{w: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), header: header}
}

func (t *table) row(cells ...any) {
	if header := t.header; header != nil {
		t.header = nil
		t.row(header...)
	}
	text := make([]string, len(cells))
	for i, cell := range cells {
		text[i] = plain(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.TrimRight(strings.Join(text, "\t"), " "))
}

func (t *table) flush() error { return t.w.Flush() }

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

// partial turns a list that lacks some shards into an error, after it is printed.
func partial(c api.Coverage) error {
	if len(c.Unreachable) == 0 {
		return nil
	}
	return fmt.Errorf("the list lacks subregions %v: no control process of theirs answered", api.Subregions(c.Unreachable))
}
