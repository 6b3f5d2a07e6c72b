package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// headerLines is how far into a file its header may be.
const headerLines = 1000

var (
	delimiters = []rune{'\t', ';', ',', '|'}
	// stampNames are the usual names of a column with both date and time.
	stampNames = []string{"timestamp", "datetime", "date time", "date/time", "date_time", "time stamp", "tmstamp"}
	// formatNames begin the first line of a Campbell file, which describes the logger.
	formatNames = []string{"TOA5", "TOACI1"}
)

// header says where each cell is in a record: -1 if the table has no such column.
type header struct {
	at [cellCount]int
	// unitsAt has the columns that give each row's unit.
	unitsAt []int
	// named counts the columns up to the last that has a name, and width all of them.
	named, width int
	names        []string
	// statusAt has a bit for each column that holds this instrument's status, as in a row's filled, and messagesAt for each of messages.
	statusAt, messagesAt uint64
	// zone is the time zone that the header gives, if any, and hasUnit whether it gives the unit.
	zone    string
	hasUnit bool
	// unknownUnit is what it may give as the unit, if that is none of those known.
	unknownUnit string
}

// form is how a file is written.
type form struct {
	delimiter rune
	// commented is set if the only header is in a comment: "#Timestamp;Value".
	commented bool
}

// begins reports whether, in this form, an early line is the Spec's header or,
// if the Spec numbers its columns, one of its data rows. see is shown each line that is not.
func (f form) begins(text string, spec *Spec, see func(*record)) (bool, error) {
	for r, err := range records(text, f.delimiter) {
		switch {
		case err != nil || r.line > headerLines:
			return false, err
		case r.comment != f.commented:
		case beginsTable(r, spec):
			return true, nil
		default:
			see(r)
		}
	}
	return false, nil
}

// findForm returns the first form in which the Spec's table begins, or says what the file lacks.
func findForm(text string, spec *Spec) (form, error) {
	var likeliest []string
	var tooLong error
	see := func(r *record) {
		// A comment is taken for a header only if it names a column of times.
		if !describesLogger(r) && (!r.comment || headerOf(r, spec) != nil) && likeness(r.cells, spec) > max(1, likeness(likeliest, spec)) {
			likeliest = slices.Clone(r.cells)
		}
	}
	for _, commented := range []bool{false, true} {
		for _, delimiter := range delimiters {
			f := form{delimiter, commented}
			found, err := f.begins(text, spec, see)
			if found {
				return f, nil
			}
			tooLong = cmp.Or(tooLong, err)
		}
	}
	if spaced, _ := (form{delimiter: ' '}).begins(text, spec, func(*record) {}); spaced && likeliest == nil {
		// An empty cell would move the ones after it into other columns.
		return form{}, errors.New("spaces do not separate columns: save the file with commas, semicolons or tabs between them")
	}
	return form{}, cmp.Or(tooLong, lacking(text, likeliest, spec))
}

// lacking says why a file has no table. likeliest is the row that is most like a header, if any.
func lacking(text string, likeliest []string, spec *Spec) error {
	_, notNumber := strconv.Atoi(spec.Column)
	columns := fmt.Sprintf("%.60q", likeliest[:min(len(likeliest), 100)])
	switch {
	case strings.TrimSpace(text) == "":
		return errors.New("the file is empty")
	case numberedHeader(spec) != nil:
		return fmt.Errorf("no row has a time in the column given for it, and a number in column %s: columns count from 1", spec.Column)
	case notNumber == nil && column(likeliest, spec.Column) < 0:
		return fmt.Errorf("column %s is a number, so give time_column as one too, or give both by name", spec.Column)
	case likeliest == nil:
		return fmt.Errorf("no row of column names in the first %d lines, with a cell for the time and another for the value: "+
			"save the file as CSV, TSV, TOA5 or RDB text, or give column and time_column as numbers from 1", headerLines)
	}
	for _, name := range []string{spec.Column, spec.TimeColumn, spec.DateColumn} {
		if name != "" && column(likeliest, name) < 0 {
			return fmt.Errorf("no column %q: the columns are %s", name, columns)
		}
	}
	return fmt.Errorf("no column of times: set time_column (and date_column, if the date is apart) to one of %s", columns)
}

func beginsTable(r *record, spec *Spec) bool {
	if h := numberedHeader(spec); h != nil {
		row := h.row(r)
		return !r.comment && startsNumber(row.cells[valueCell]) && strings.ContainsAny(row.stamp(), digits)
	}
	h := headerOf(r, spec)
	return h != nil && h.at[valueCell] >= 0
}

func describesLogger(r *record) bool { return slices.Contains(formatNames, r.cells[0]) }

// likeness scores how like the Spec's header a row is, for saying what it lacks.
func likeness(cells []string, spec *Spec) (score int) {
	for _, cell := range cells {
		if strings.ContainsFunc(cell, unicode.IsLetter) && !strings.ContainsFunc(cell, unicode.IsControl) {
			score++
		}
	}
	if score > 1 && column(cells, spec.Column) >= 0 {
		score += maxRecord
	}
	return score
}

// index finds the first of the names that the cells have, in exactly that case if possible.
func index(cells []string, names ...string) int {
	for _, name := range names {
		if name == "" {
			continue
		}
		if i := slices.Index(cells, name); i >= 0 {
			return i
		}
		if i := slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(cell, name) }); i >= 0 {
			return i
		}
	}
	return -1
}

// column is index for a name that a person has copied from the file. It also finds one that only looks the same.
func column(cells []string, name string) int {
	if i := index(cells, name); i >= 0 || name == "" {
		return i
	}
	looks := func(text string) string { return strings.Join(strings.Fields(norm.NFKC.String(text)), " ") }
	wanted := looks(name)
	return slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(looks(cell), wanted) })
}

// numberedHeader returns the header of a Spec that gives its columns by number, or nil.
func numberedHeader(spec *Spec) *header {
	h := &header{named: maxRecord, width: maxRecord}
	for cell, name := range [cellCount]string{valueCell: spec.Column, dateCell: spec.DateColumn, timeCell: spec.TimeColumn} {
		n, err := strconv.Atoi(name)
		if name != "" && (err != nil || n < 1) {
			return nil
		}
		h.at[cell] = n - 1
	}
	if h.at[dateCell] < 0 && h.at[timeCell] < 0 {
		return nil
	}
	return h
}

// headerOf returns the header that a record is, or nil. Any row that names the
// columns of time is one, even if its table lacks the Spec's column.
func headerOf(r *record, spec *Spec) *header {
	if slices.ContainsFunc(r.cells, isDate) { // a data row, though a note in it may say "time"
		return nil
	}
	h := &header{named: len(r.cells), width: r.width}
	h.at[dateCell], h.at[timeCell] = column(r.cells, spec.DateColumn), column(r.cells, spec.TimeColumn)
	if spec.DateColumn != "" && h.at[dateCell] < 0 || spec.TimeColumn != "" && h.at[timeCell] < 0 {
		return nil
	}
	if spec.DateColumn == "" && spec.TimeColumn == "" {
		h.at[dateCell], h.at[timeCell] = timeColumns(r.cells)
	}
	if h.at[dateCell] < 0 && h.at[timeCell] < 0 {
		return nil
	}
	h.at[valueCell], h.at[zoneCell] = column(r.cells, spec.Column), index(r.cells, "tz_cd", "timezone", "time zone", "time_zone")
	h.unitsAt = h.unitColumns(r.cells)
	return h
}

// timeColumns finds the columns of date and time by their usual names, which
// may go on to give a zone or a format: "Date Time, GMT-04:00".
func timeColumns(cells []string) (date, time int) {
	if i := index(cells, stampNames...); i >= 0 {
		return -1, i
	}
	date, time = index(cells, "date"), index(cells, "time")
	if date >= 0 && time >= 0 {
		return date, time
	}
	bare := make([]string, len(cells))
	for i, cell := range cells {
		if parts := phrases(cell); len(parts) > 0 {
			bare[i] = parts[0]
		}
	}
	if i := index(bare, stampNames...); i >= 0 && date < 0 && time < 0 {
		return -1, i
	}
	return index(bare, "date"), index(bare, "time")
}

// phrases splits a column's name at its commas and brackets.
func phrases(name string) []string {
	parts := strings.FieldsFunc(name, func(r rune) bool { return strings.ContainsRune(",;()[]{}", r) })
	for i := range parts {
		parts[i] = strings.TrimSpace(parts[i])
	}
	return parts
}

// words splits a column's name at its spaces and underscores too.
func words(name string) []string {
	return strings.FieldsFunc(name, func(r rune) bool { return strings.ContainsRune(",;()[]{}_", r) || unicode.IsSpace(r) })
}

// checkNames refuses a header that has a wanted name twice.
func (h *header) checkNames(r *record) error {
	for _, i := range h.at {
		if i >= 0 && slices.Contains(r.cells[i+1:], r.cells[i]) {
			return fmt.Errorf("two columns are named %q: rename one", r.cells[i])
		}
	}
	return nil
}

// learn takes the unit and the zone that a row of names or of units gives.
func (h *header) learn(r *record, spec *Spec) error {
	timeHeading, heading := r.cell(h.at[dateCell])+" "+r.cell(h.at[timeCell]), r.cell(h.at[valueCell])
	h.zone = cmp.Or(zoneIn(timeHeading), h.zone)
	found, unknown := unitIn(heading, spec), unknownUnitIn(heading, h.names == nil || slices.Equal(r.cells, h.names))
	h.hasUnit, h.unknownUnit = h.hasUnit || found.written != "", cmp.Or(h.unknownUnit, unknown)
	if !spec.oldSpellings {
		h.zone = cmp.Or(h.zone, zoneJoinedIn(timeHeading))
		if found.written == "" && unknown == "" {
			found = unitJoinedIn(heading, spec.Kind())
		}
	}
	return found.check(heading, spec)
}

// checkUnknownUnit must follow all that may give the unit, and comes before the first row.
func (h *header) checkUnknownUnit(spec *Spec) error {
	if h.hasUnit || h.unitsAt != nil || spec.oldSpellings {
		return nil
	}
	return checkUnit(h.unknownUnit, spec)
}

func (h *header) row(r *record) row {
	taken := row{line: r.line, header: h, width: r.width, left: r.cell(h.at[valueCell] - 1), right: r.cell(h.at[valueCell] + 1)}
	for c, i := range h.at {
		taken.cells[c] = r.cell(i)
	}
	return taken
}
