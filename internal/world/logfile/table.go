package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/internal/platform/lazy"
)

// The cells of a row that matter.
const (
	valueCell = iota
	dateCell
	timeCell
	zoneCell
	cellCount
)

// maxRows is more than a file of maxSize has, if its rows hold times.
const maxRows = 4 << 20

var (
	lineEnds = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")
	// padding after a closing quotation mark would keep the cell open.
	padding  = lazy.Regexp(`" +([\t;,|\n])`)
	rdbWidth = lazy.Regexp(`^\d*[dns]$`)
)

type row struct {
	line  int
	cells [cellCount]string
	// left and right are the cells beside the value.
	left, right string
	header      *header
	// filled has bit i%64 set if the row has something in column i.
	filled uint64
	status status
	// remark is set if the row is kept only for its status: see dropEvents.
	remark remarkKind
	// width counts its cells, and unended says that it is the file's last and has no line end.
	width   int
	unended bool
}

func (r *row) stamp() string { return strings.TrimSpace(r.cells[dateCell] + " " + r.cells[timeCell]) }

// table is one instrument's rows of a file.
type table struct {
	rows      []row
	delimiter rune
	// rdb is set by the row of column widths that only RDB files have.
	rdb bool
	// above is what has been read since the last data row.
	above preamble
}

// section is the rows under one header. Files that were joined end to end have
// several, and a row is only ever read by the header of its own.
type section struct {
	// header is nil while the rows are those of a table without the Spec's column.
	header *header
	rows   []row
	// renamed is the line, among the data, of what may be a header that the Spec does not fit.
	renamed int
	// other is the line of a header without the Spec's column, and apart is set if its table is known to be another instrument's.
	other int
	apart bool
	// unread is the line of a row that looks like data, if that was the last one passed over.
	unread int
}

func readTable(text string, spec *Spec) (*table, error) {
	text = padding().ReplaceAllString(lineEnds.Replace(text), `"$1`)
	f, err := findForm(text, spec)
	if err != nil {
		return nil, err
	}
	t := &table{delimiter: f.delimiter}
	s := &section{header: numberedHeader(spec)}
	named := s.header == nil
	// The text has so many lines with a line end. last is the line of its last record, which is unended if it has none.
	ended, last, unended := strings.Count(text, "\n"), 0, false
	for r, err := range records(text, f.delimiter) {
		if err != nil {
			return nil, err
		}
		unended = r.line > ended
		r.line = spec.lineOf(r.line)
		last = r.line
		switch h := headerOf(r, spec); {
		case describesLogger(r), spec.skipped[r.line]:
		case named && h != nil && len(r.cells) > 1 && (f.commented || !r.comment):
			if err := t.end(s, spec); err != nil {
				return nil, err
			}
			s, err = t.newSection(h, r, spec)
		case r.comment || s.header == nil:
			err = t.passOver(s, r, spec)
		default:
			err = t.add(s, r, spec)
		}
		if err != nil {
			return nil, lineError{r.line, err}
		}
	}
	if n := len(s.rows); n > 0 {
		s.rows[n-1].unended = unended && s.rows[n-1].line == last
	}
	return t, t.end(s, spec)
}

// end takes a section's rows.
func (t *table) end(s *section, spec *Spec) error {
	rows := ownRows(s.rows)
	if err := voidFailedValues(rows, spec); err != nil {
		return err
	}
	t.rows = append(t.rows, rows...)
	return cmp.Or(checkTorn(rows, spec), checkShifted(rows))
}

func (t *table) newSection(h *header, r *record, spec *Spec) (*section, error) {
	if h.at[valueCell] < 0 {
		return &section{other: r.line, apart: index(r.cells, spec.Barometer, spec.measurement) >= 0}, nil
	}
	h.names = slices.Clone(r.cells)
	h.statusAt, h.messagesAt = ownColumns(h.names, h.at[valueCell], statusWords), ownColumns(h.names, h.at[valueCell], messageWords)
	return &section{header: h}, cmp.Or(h.checkNames(r), t.above.head(h, spec), h.learn(r, spec))
}

// add takes a record under a header: a data row, a row of units or widths, or a note.
func (t *table) add(s *section, r *record, spec *Spec) error {
	h := s.header
	taken := h.row(r)
	stamp, value := taken.stamp(), taken.cells[valueCell]
	inWords := !startsNumber(value) && !startsNumber(stamp) && !isDate(stamp)
	switch {
	case slices.ContainsFunc(r.cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && strings.Count(cell, string(t.delimiter)) >= min(h.named, r.width)-1
	}):
		return errors.New("a quotation mark opens here and swallows the rows below: close or remove it")
	case rdbWidth().MatchString(stamp) && rdbWidth().MatchString(value):
		t.rdb = true
		return nil
	case len(r.cells) == 1 && !startsNumber(r.cells[0]):
		return t.passOver(s, r, spec)
	case inWords && len(s.rows) == 0 && !looksLikeData(r):
		return h.learn(r, spec)
	case inWords && stamp == "" && spec.isUnit(value):
		return checkUnit(value, spec)
	case inWords:
		if stamp != "" && value != "" {
			s.renamed = r.line
		}
		return t.passOver(s, r, spec)
	case s.renamed != 0:
		return fmt.Errorf("line %d seems to give the columns new names: give them the names above, split the file there, or begin that line with #", s.renamed)
	case len(r.cells) > h.named && (r.width > h.width || t.splitNumber(r, h.named)):
		return damage{fmt.Errorf("%d cells under %d column names: put quotes round cells that hold a %q", len(r.cells), h.named, t.delimiter)}
	case len(t.rows)+len(s.rows) >= maxRows:
		return fmt.Errorf("the file has over %d rows: keep only the dates to replay", maxRows)
	}
	if len(s.rows) == 0 {
		if err := t.above.inform(h, spec); err != nil {
			return err
		} else if err := h.checkUnknownUnit(spec); err != nil {
			return err
		}
	} else if len(t.above) > 0 {
		later, err := t.above.amend(h, spec)
		if err != nil {
			return err
		}
		s.header, taken.header = later, later
	}
	for _, i := range h.unitsAt {
		if err := checkUnit(r.cell(i), spec); err != nil && value != "" {
			return err
		}
	}
	t.above, s.unread = nil, 0
	for i, cell := range r.cells {
		if cell != "" {
			taken.filled |= 1 << (i % 64)
		}
	}
	if !t.rdb {
		taken.status = h.statusOf(r.cells)
	}
	s.rows = append(s.rows, taken)
	return nil
}

// passOver takes a record that is no data of the Spec's column, unless it may be data under another name or in another form.
// One such row may be a note, but not two running, nor one under a header.
func (t *table) passOver(s *section, r *record, spec *Spec) error {
	t.above.add(r)
	switch {
	case r.comment || s.apart:
	case s.other != 0 && !slices.ContainsFunc(r.cells, func(cell string) bool { return !rdbWidth().MatchString(cell) }):
		s.apart = true // RDB has a table for each site
	case !looksLikeData(r):
		s.unread = 0
	case s.other != 0:
		return fmt.Errorf("the header on line %d has no column %q, so this row would be left out: give the column one name, or remove that table", s.other, spec.Column)
	case s.unread != 0:
		return fmt.Errorf("this row and line %d look like data, but no header fits them: write them as the other rows are, under the same names, or begin them with #", s.unread)
	default:
		s.unread = r.line
	}
	return nil
}

// looksLikeData reports whether a record has a time and a number, whatever separates them.
func looksLikeData(r *record) bool {
	cells := r.cells
	if len(cells) == 1 {
		cells = strings.FieldsFunc(cells[0], func(c rune) bool { return slices.Contains(delimiters, c) || c == '"' })
	}
	return slices.ContainsFunc(cells, isDate) && slices.ContainsFunc(cells, func(cell string) bool { return startsNumber(cell) && !isDate(cell) })
}

// splitNumber reports whether a row's first cell without a name may be there
// because a number's own comma has pushed the cells along.
func (t *table) splitNumber(r *record, named int) bool {
	return t.delimiter == ',' && startsNumber(r.cell(named))
}
