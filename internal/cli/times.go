package cli

import (
	"errors"
	"strings"
	"time"
)

const timeForms = "9:43 or '2027-01-05 10:06', in UTC, or RFC 3339"

const day = 24 * time.Hour

// timeValue is an end of a window as people type it. The console reads the same forms by the same rules.
type timeValue struct {
	text string
	at   time.Time
	// zone, if set, is the one that it is in, in place of UTC.
	zone *time.Location
	// hasOffset says that the text names its own.
	hasOffset bool
}

// in has a time that names no offset be one of a zone.
func (v *timeValue) in(zone *time.Location) {
	if v.text != "" && !v.hasOffset {
		v.zone = zone
	}
}

func (v *timeValue) Type() string   { return "time" }
func (v *timeValue) String() string { return v.text }

func (v *timeValue) Set(text string) error {
	plain := strings.Join(strings.Fields(strings.TrimSuffix(strings.ToUpper(strings.TrimSpace(text)), "UTC")), "T")
	if plain == "" { // a script's way not to give it
		*v = timeValue{}
		return nil
	}
	for _, layout := range []string{
		time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly,
		"15:04:05Z07:00", "15:04Z07:00", time.TimeOnly, "15:04",
	} {
		if at, err := time.Parse(layout, plain); err == nil {
			*v = timeValue{text: text, at: at, hasOffset: strings.HasSuffix(layout, "Z07:00") || strings.HasSuffix(strings.ToUpper(strings.TrimSpace(text)), "UTC")}
			return nil
		}
	}
	return errors.New("use a time such as " + timeForms)
}

// upTo returns the time. A time of day alone is the last such up to latest.
func (v *timeValue) upTo(latest time.Time) time.Time {
	if v.zone != nil {
		_, offset := latest.In(v.zone).Zone()
		wall := (&timeValue{at: v.at}).upTo(latest.UTC().Add(time.Duration(offset) * time.Second))
		return time.Date(wall.Year(), wall.Month(), wall.Day(), wall.Hour(), wall.Minute(), wall.Second(), wall.Nanosecond(), v.zone)
	}
	if v.at.Year() != 0 {
		return v.at
	}
	at := latest.Truncate(day).Add(v.at.Sub(v.at.Truncate(day)))
	if at.After(latest) {
		return at.Add(-day)
	}
	return at
}

// windowEnds returns in RFC 3339 those that were given. A time of day alone is, for the start, the last such
// up to now. For the end it is the first after the start, unless that is over half a day ahead: then it
// was meant for the past, and the window is refused as backwards. An end without a start is the last such
// up to an hour from now.
func windowEnds(from, to timeValue, now time.Time) (start, end string) {
	latest := now.Add(time.Hour)
	if from.text != "" {
		at := from.upTo(now)
		latest = now.Add(day / 2)
		if start = at.UTC().Format(time.RFC3339Nano); at.Add(day).Before(latest) {
			latest = at.Add(day)
		}
	}
	if to.text != "" {
		end = to.upTo(latest).UTC().Format(time.RFC3339Nano)
	}
	return start, end
}
