package posted

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/ledger/instrument"
)

// layout says what the columns of a CSV body are. It has a row for each reading, or else a column for each instrument.
type layout struct {
	// These are -1 for a column that there is not.
	time, name, value, unit int
	// wide has the instrument of each column, if the rows name none. It is nil for the time's.
	wide []*instrument.Declared
	// decimal is the mark that its numbers have had so far, or 0.
	decimal   byte
	delimiter rune
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

func (p *Post) readCSV(text []byte) error {
	reader := csv.NewReader(strings.NewReader(lineEnds.Replace(string(text))))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiterOf(text), -1, true
	reader.TrimLeadingSpace = reader.Comma != '\t'
	var columns *layout
	for width := 0; ; {
		cells, err := reader.Read()
		if fault, is := errors.AsType[*csv.ParseError](err); is {
			return fmt.Errorf("line %d: %w", fault.StartLine, fault.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		filled := len(cells)
		for filled > 0 && cells[filled-1] == "" {
			filled--
		}
		switch {
		case filled == 0:
		case columns == nil:
			columns, err = p.layoutOf(cells[:filled], reader.Comma)
			width = filled
		case filled > width || len(cells) < width:
			err = fmt.Errorf("it has %d cells, under %d column names", len(cells), width)
		default:
			err = p.takeRow(columns, cells)
		}
		if line, _ := reader.FieldPos(0); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// delimiterOf returns the first in the text. No column's name can have one.
func delimiterOf(text []byte) rune {
	if i := bytes.IndexAny(text, ",;\t"); i >= 0 {
		return rune(text[i])
	}
	return ','
}

func (p *Post) layoutOf(names []string, delimiter rune) (*layout, error) {
	find := func(spellings ...string) int {
		return slices.IndexFunc(names, func(name string) bool { return slices.Contains(spellings, strings.ToLower(name)) })
	}
	l := &layout{time: find("time", "timestamp"), name: find("instrument", "name"), value: find("value"), unit: find("unit"), delimiter: delimiter}
	seen := map[string]bool{}
	for _, name := range names {
		if seen[name] {
			return nil, fmt.Errorf("there are two columns %.80q", name)
		}
		seen[name] = true
	}
	switch {
	case l.time < 0 || len(names) < 2 || (l.name < 0) != (l.value < 0):
		return nil, fmt.Errorf("the columns are %.100q: name them instrument, time and value, or time and then each instrument. `levee feed` reads a logger's own file", strings.Join(names, ", "))
	case l.name >= 0:
		return l, nil
	}
	l.wide = make([]*instrument.Declared, len(names))
	for i, name := range names {
		var err error
		if i != l.time {
			if l.wide[i], err = p.named(name, ""); err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

func (p *Post) takeRow(l *layout, cells []string) error {
	seconds, err := secondsOf(cells[l.time])
	if err != nil {
		return err
	}
	take := func(in *instrument.Declared, cell string) error {
		value, err := l.valueOf(cell)
		if err != nil {
			return fmt.Errorf("instrument %s: %w", in.Name, err)
		}
		return p.add(in, seconds, value)
	}
	if l.wide == nil {
		unit := ""
		if l.unit >= 0 {
			unit = cells[l.unit]
		}
		in, err := p.named(cells[l.name], unit)
		if err != nil {
			return err
		}
		return take(in, cells[l.value])
	}
	for i, in := range l.wide {
		if in != nil && cells[i] != "" { // instruments in one table need not report at the same times
			if err := take(in, cells[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// secondsOf reads a time that leaves no doubt about its zone.
func secondsOf(cell string) (float64, error) {
	// A lower number is more likely a date, such as 20270104, or a spreadsheet's count of days.
	if !strings.Contains(cell, ":") {
		if seconds, err := strconv.ParseFloat(cell, 64); err == nil && seconds >= relativeBelow {
			return seconds, nil
		}
	}
	written := strings.Replace(cell, " ", "T", 1)
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if t, err := time.Parse(layout, written); err == nil {
			return float64(t.Unix()), nil
		}
	}
	return 0, fmt.Errorf("the time %.40q is neither one with its zone, such as 2027-01-04T10:00:00Z, nor seconds since 1970. `levee feed --zone` reads local times", cell)
}

// noValue has the ways to say that an instrument has measured nothing.
var noValue = []string{"", "nan", "na", "null"}

// valueOf takes a decimal comma where the delimiter is a semicolon, as spreadsheets write them.
func (l *layout) valueOf(cell string) (float64, error) {
	if len(cell) <= len("null") && slices.Contains(noValue, strings.ToLower(cell)) {
		return math.NaN(), nil
	}
	written := cell
	if i := strings.IndexAny(cell, ".,"); i >= 0 && l.delimiter == ';' {
		if l.decimal != 0 && l.decimal != cell[i] {
			return 0, fmt.Errorf("the value %.40q has another decimal mark than those before it: write no mark between thousands", cell)
		}
		l.decimal, written = cell[i], strings.Replace(cell, ",", ".", 1)
	}
	value, err := strconv.ParseFloat(written, 64)
	if err != nil || strings.Trim(written, "0123456789+-.eE") != "" {
		return 0, fmt.Errorf("the value %.40q is no number: write one such as 2.5 with no unit, or NAN if there is none", cell)
	}
	return value, nil
}
