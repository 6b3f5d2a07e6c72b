package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/platform/lazy"
)

// The orders of a date such as 01/02/03.
const (
	dayFirst   = "day-first"
	monthFirst = "month-first"
	yearFirst  = "year-first"
)

var (
	// stampParts splits off a clock, AM or PM, and a zone, from the date.
	stampParts = lazy.Regexp(`(?i)^(.+?)(?:(?:,?\s+|T)(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?\s*([AP]M)?\s*(\S*))?$`)
	dateMarks  = strings.NewReplacer("/", "-", ".", "-", ", ", "-", " ", "-")

	plainDates = []string{"2006-1-2", "2-Jan-2006", "2-January-2006", "Jan-2-2006", "January-2-2006", "20060102"}
	dateOrders = []string{dayFirst, monthFirst, yearFirst}
	orderDates = map[string][]string{dayFirst: {"2-1-2006", "2-1-06"}, monthFirst: {"1-2-2006", "1-2-06"}, yearFirst: {"06-1-2", "06-Jan-2"}}
	// Spreadsheets write 14-Mar-24, so that is day first unless the Spec says year first.
	spreadsheetDates = []string{"2-Jan-06"}
	// dateStart is how any date or time of day begins, and no column's name.
	dateStart = lazy.Regexp(`^(\d+[-/.]\d+[-/.]\d|\d+:\d\d|\d{8}\b|\d+[-/ ]\pL{3,9}[-/ ]\d|\pL{3,9}[-/ ]\d\d?,?[-/ ]\d{4})`)
)

// whole reads digits that a pattern has matched; none are 0.
func whole(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// stamp is a row's time, taken apart.
type stamp struct {
	text, date, zone string
	clock            time.Duration
}

func stampOf(text string) (stamp, error) {
	m := stampParts().FindStringSubmatch(strings.Join(strings.Fields(text), " "))
	if m == nil {
		return stamp{}, errors.New("the row has a value and no time")
	}
	hour, minute, second := whole(m[2]), whole(m[3]), whole(m[4])
	valid := minute < 60 && second < 60 && hour*3600+minute*60+second <= 24*3600 // loggers write 24:00 for midnight
	if m[6] != "" {
		valid, hour = valid && hour <= 12, hour%12
		if strings.EqualFold(m[6], "PM") {
			hour += 12
		}
	}
	if !valid {
		return stamp{}, fmt.Errorf("%.40q is not a time of day", text)
	}
	clock := time.Duration(hour*3600+minute*60+second)*time.Second + time.Duration(whole((m[5] + "000000000")[:9]))
	return stamp{text: text, date: dateMarks.Replace(m[1]), zone: m[7], clock: clock}, nil
}

func (s *stamp) day(layouts []string) (time.Time, bool) {
	for _, layout := range layouts {
		if day, err := time.Parse(layout, s.date); err == nil {
			return day, true
		}
	}
	return time.Time{}, false
}

// isDate reports whether a cell is meant as a date or a time, and not as words.
func isDate(cell string) bool { return dateStart().MatchString(cell) }

// dateOrder returns the one order in which the dates can be read. Orders that
// agree on every date count as one.
func dateOrder(stamps []stamp, rows []row, spec *Spec) (string, error) {
	orders := dateOrders
	for _, s := range stamps {
		if len(orders) == 1 {
			if spec.fed {
				spec.DateOrder = orders[0]
			}
			return orders[0], nil
		}
		if _, plain := s.day(plainDates); plain {
			continue
		}
		if _, named := s.day(spreadsheetDates); named {
			continue
		}
		fitting := slices.DeleteFunc(slices.Clone(orders), func(order string) bool {
			_, fits := s.day(orderDates[order])
			return !fits
		})
		if len(fitting) > 0 {
			orders = fitting
		}
	}
	for i, s := range stamps {
		first, fits := s.day(orderDates[orders[0]])
		for _, order := range orders[1:] {
			if other, alsoFits := s.day(orderDates[order]); fits && alsoFits && !other.Equal(first) {
				return "", fmt.Errorf("line %d: %q could be %s or %s: set date_order to %s",
					rows[i].line, s.text, first.Format("2 January 2006"), other.Format("2 January 2006"), strings.Join(orders, " or "))
			}
		}
	}
	return orders[0], nil
}

// instants returns when the zone's clocks showed the stamp, earliest first:
// twice as summer time ends, and never as it begins.
func (s *stamp) instants(order string, zones map[string]*time.Location) ([]time.Time, error) {
	day, ok := s.day(slices.Concat(plainDates, orderDates[order], spreadsheetDates))
	if !ok {
		return nil, damage{fmt.Errorf("%.40q is not a date and time: use a form such as 2024-01-31 13:45:00, the same in every row", s.text)}
	}
	zone := zones[s.zone]
	if zone == nil {
		if s.zone == "" {
			return nil, fmt.Errorf("%q has no time zone: set zone to UTC, an offset such as -05:00, or a name such as Europe/Amsterdam", s.text)
		}
		var err error
		if zone, err = zoneOf(s.zone); err != nil {
			return nil, err
		}
		zones[s.zone] = zone
	}
	var found []time.Time
	wall := day.Add(s.clock)
	for _, near := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(near).In(zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, then := t.In(zone).Zone(); then == offset && !slices.Contains(found, t) {
			found = append(found, t)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("clocks in %s skipped %q: if the logger ignores daylight saving, set zone to its offset, such as -05:00", zone, s.text)
	}
	return found, nil
}

// inZone returns the stamp's instants in its own zone, or else in that of its
// header or of the Spec. Where both give one, they must agree.
func (s stamp) inZone(header, stated, order string, zones map[string]*time.Location) ([]time.Time, error) {
	if s.zone != "" {
		return s.instants(order, zones)
	}
	if s.zone = stated; header == "" {
		return s.instants(order, zones)
	}
	meanings := meaningsOf(header)
	if meanings == nil {
		if zones[header] == nil {
			zone, err := zoneOf(header)
			if err != nil {
				return nil, fmt.Errorf("the file states an %w, or remove it from the file", err)
			}
			zones[header] = zone
		}
		s.zone, meanings = cmp.Or(stated, header), []string{header}
	}
	if stated == "" {
		return s.instants(order, zones)
	}
	wanted, _ := s.instants(order, zones)
	for _, s.zone = range meanings {
		if found, err := s.instants(order, zones); err != nil || slices.ContainsFunc(wanted, found[0].Equal) {
			return found, err
		}
	}
	return nil, fmt.Errorf("the file gives its times in %s, but the scenario says %s: correct the zone, or leave it out", header, stated)
}

// readTimes returns each row's instant.
func readTimes(rows []row, spec *Spec) ([]time.Time, error) {
	var err error
	stamps := make([]stamp, len(rows))
	for i, r := range rows {
		stamps[i], err = stampOf(r.stamp())
		if err != nil {
			return nil, lineError{r.line, damage{err}}
		}
		stamps[i].zone = cmp.Or(stamps[i].zone, r.cells[zoneCell])
	}
	order := spec.DateOrder
	if order == "" {
		if order, err = dateOrder(stamps, rows, spec); err != nil {
			return nil, err
		}
	}
	choices, zones := make([][]time.Time, len(rows)), map[string]*time.Location{}
	for i, s := range stamps {
		choices[i], err = s.inZone(rows[i].header.zone, spec.Zone, order, zones)
		if err != nil {
			return nil, lineError{rows[i].line, err}
		}
	}
	return choose(choices, rows)
}

// choose settles the hour that comes twice by the order of the rows, oldest
// first or newest first. In a file with no order it cannot be settled.
func choose(choices [][]time.Time, rows []row) ([]time.Time, error) {
	twice := slices.IndexFunc(choices, func(c []time.Time) bool { return len(c) > 1 })
	times := make([]time.Time, len(choices))
	for _, each := range []iter.Seq2[int, []time.Time]{slices.All(choices), slices.Backward(choices)} {
		var last time.Time
		ordered := true
		for i, c := range each {
			times[i] = c[0]
			if !c[0].After(last) {
				times[i] = c[len(c)-1]
			}
			last, ordered = times[i], ordered && !times[i].Before(last)
		}
		if ordered || twice < 0 {
			return times, nil
		}
	}
	return nil, fmt.Errorf("line %d: that time came twice as summer time ended, and the rows are out of order: sort them, or write each with its offset", rows[twice].line)
}

// ParseTime reads one time that is written year first, in the Spec's zone unless it states its own.
func (s *Spec) ParseTime(text string) (time.Time, error) {
	st, err := stampOf(text)
	if err != nil {
		return time.Time{}, err
	}
	st.zone = cmp.Or(st.zone, s.Zone)
	times, err := st.instants("", map[string]*time.Location{})
	if err != nil {
		return time.Time{}, err
	}
	return times[0], nil
}
