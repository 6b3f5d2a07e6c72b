package api

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // named zones must work on machines that have no zone files
)

// MaxCalendarSteps is the most steps that a series in a zone may have for each subregion.
const MaxCalendarSteps = 100_000

// Day and Week are their usual lengths. In a zone, a step of one may be an hour longer or shorter.
const (
	Day  = 24 * time.Hour
	Week = 7 * Day
)

// ParseZone reads "UTC", a name such as "Europe/Amsterdam", or an offset such as "+01:00".
func ParseZone(text string) (*time.Location, error) {
	if at, err := time.Parse("-07:00", text); err == nil {
		_, offset := at.Zone()
		return time.FixedZone(text, offset), nil
	}
	if text == "UTC" || strings.Contains(text, "/") { // so not "Local", which differs between machines, nor "EST", which knows no summer
		if zone, err := time.LoadLocation(text); err == nil {
			return zone, nil
		}
	}
	return nil, errors.New("use a name such as Europe/Amsterdam, UTC, or an offset such as -05:00 (in a URL, write + as %2B)")
}

// setStep reads a duration, or a number of weeks, months or years. Those follow the calendar, by default in UTC.
func (q *SeriesQuery) setStep(text string) (err error) {
	unit := strings.TrimLeft(text, "0123456789")
	count, countErr := strconv.ParseUint(strings.TrimSuffix(text, unit), 10, 8)
	switch whole := countErr == nil && count > 0; {
	case whole && unit == "w":
		q.Step = time.Duration(count) * Week
	case whole && unit == "mo":
		q.Months = int(count)
	case whole && unit == "y":
		q.Months = 12 * int(count)
	default:
		if q.Step, err = ParseLast(text); err != nil {
			return errors.New("use a positive duration such as 90s, 10m, 6h or 1d, or 1w, 1mo or 1y")
		}
		return nil
	}
	if q.Zone == "" {
		q.Zone = "UTC"
	}
	return nil
}

// StepText returns the step as the parameter takes it, or "" if the server is to choose.
func (q SeriesQuery) StepText() string {
	switch {
	case q.Months != 0:
		return fmt.Sprint(q.Months, "mo")
	case q.Step == 0:
		return ""
	case q.Step%Week == 0 && q.Zone != "" && q.Step < 256*Week:
		return fmt.Sprint(int(q.Step/Week), "w")
	case q.Step%Day == 0:
		return fmt.Sprint(int(q.Step/Day), "d")
	}
	return Duration(q.Step).String()
}

// checkCalendar refuses steps that no clock or calendar has.
func (q SeriesQuery) checkCalendar() error {
	if q.Zone == "" {
		return nil
	}
	if _, err := ParseZone(q.Zone); err != nil {
		return fmt.Errorf("zone=%.200s: %w", q.Zone, err)
	}
	switch {
	case q.Months != 0 && 12%q.Months != 0 && q.Months%12 != 0:
		return fmt.Errorf("step=%s does not divide a year: use 1mo, 2mo, 3mo, 4mo, 6mo or whole years", q.StepText())
	case q.Step%Day != 0 && (q.Step%time.Minute != 0 || Day%q.Step != 0):
		return fmt.Errorf("step=%s follows no clock: in a zone, use whole minutes that divide a day, such as 15m or 6h, or whole days, weeks or months", q.StepText())
	}
	return nil
}
