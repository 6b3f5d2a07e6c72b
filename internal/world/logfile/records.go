package logfile

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode"
)

// maxRecord is the longest row, in bytes. Each empty cell costs fifty times its
// one byte in memory, so the limit on a whole file would not do.
const maxRecord = 1 << 20

// record is one row of a file, with its cells trimmed.
type record struct {
	line int
	// cells lacks the empty ones at the end, which width counts.
	cells []string
	width int
	// comment is set if the row began with a "#", which cells lacks.
	comment bool
}

// cell returns the i-th cell, or "" if there is none.
func (r *record) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// records yields each row but blank ones. A record is valid until
// the next. The only error is a row that is too long, and it is the last yield.
func records(text string, delimiter rune) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		ration := &io.LimitedReader{R: strings.NewReader(text)}
		reader := csv.NewReader(ration)
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.ReuseRecord = delimiter, -1, true, true
		reader.TrimLeadingSpace = delimiter != '\t'
		for {
			ration.N = maxRecord
			start := reader.InputOffset()
			cells, err := reader.Read() // with these settings nothing is a syntax error
			if ration.N == 0 {
				yield(nil, fmt.Errorf("line %d: the row is over %d MiB: look for an unclosed quotation mark, or missing line ends",
					1+strings.Count(text[:start], "\n"), maxRecord>>20))
				return
			}
			if err != nil {
				return
			}
			r := &record{width: len(cells)}
			r.line, _ = reader.FieldPos(0)
			for i, cell := range cells {
				cells[i] = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
				if cells[i] != "" {
					r.cells = cells[:i+1]
				}
			}
			if len(r.cells) == 0 {
				continue
			}
			if r.comment = isComment(r.cells[0]); r.comment {
				r.cells[0] = strings.TrimLeft(r.cells[0], "# ")
			}
			if !yield(r, nil) {
				return
			}
		}
	}
}

// isComment spares a column named "#" and a spreadsheet's "#N/A".
func isComment(first string) bool {
	return strings.HasPrefix(first, "#") && first != "#" && first != "#N/A"
}
