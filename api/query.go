package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Query asks for one kind's readings in a range of values, places and time.
type Query struct {
	// Kind is "pressure" or "moisture".
	Kind string
	// Above and Below are strict bounds, Min and Max inclusive. Nil sets none.
	Above, Below, Min, Max *float64
	// Subregions is empty for all of them.
	Subregions Subregions
	// Sensors, if any, and KM, if not nil, narrow the query further.
	Sensors SensorSet
	KM      *KMRange
	// The window is the Last stretch of the server's clock, or if that is
	// zero, From < time <= To. A To of zero means until now. Last together with From or To is refused.
	Last     time.Duration
	From, To Time
	// AllGaps also lists missing readings whose band proves them out of range.
	AllGaps bool
	// RequireComplete makes any other label an error.
	RequireComplete bool
}

// The times that a query may name. Clocks count nanoseconds in 64 bits, so
// they end in the 23rd century.
const (
	earliest Time = 0
	latest   Time = 7258118400000 // 2200-01-01
)

type namedBound struct {
	name  string
	value **float64
}

func (q *Query) bounds() [4]namedBound {
	return [...]namedBound{{"above", &q.Above}, {"below", &q.Below}, {"min", &q.Min}, {"max", &q.Max}}
}

// Values returns the query as URL parameters.
func (q Query) Values() url.Values {
	v := url.Values{"kind": {q.Kind}}
	for _, b := range q.bounds() {
		if *b.value != nil {
			v.Set(b.name, strconv.FormatFloat(**b.value, 'f', -1, 64))
		}
	}
	if len(q.Subregions) > 0 {
		v.Set("subregions", q.Subregions.String())
	}
	if len(q.Sensors) > 0 {
		v.Set("sensors", q.Sensors.String())
	}
	if q.KM != nil {
		v.Set("km", q.KM.String())
	}
	if q.Last != 0 {
		v.Set("last", q.Last.String())
	}
	if q.Last == 0 || q.From != 0 {
		v.Set("from", q.From.String())
	}
	if q.To != 0 {
		v.Set("to", q.To.String())
	}
	if q.AllGaps {
		v.Set("gaps", "all")
	}
	if q.RequireComplete {
		v.Set("require", "complete")
	}
	return v
}

// ParseQuery is the inverse of Query.Values. An unknown or repeated parameter
// is an error: a misspelt bound must not quietly change what is asked.
func ParseQuery(v url.Values) (Query, error) {
	var q Query
	names := slices.AppendSeq(make([]string, 0, 8), maps.Keys(v))
	slices.Sort(names)
	for _, name := range names {
		if len(v[name]) != 1 {
			return Query{}, fmt.Errorf("%s is given %d times: give it once", name, len(v[name]))
		}
		if err := q.set(name, v[name][0]); err != nil {
			return Query{}, fmt.Errorf("%s=%.200s: %w", name, v[name][0], err)
		}
	}
	switch last, from, to := v.Has("last"), v.Has("from"), v.Has("to"); {
	case last && (from || to):
		return Query{}, errors.New("give last, or from and to, but not both")
	case !last && !from:
		return Query{}, errors.New("the window is missing: give last (such as last=10m), or from with or without to")
	case to && q.From >= q.To:
		return Query{}, q.backwards()
	case from && !to:
		q.From = max(q.From, 1) // or the epoch would pass for a window that was left out
	}
	return q, q.Check()
}

func (q *Query) set(name, text string) (err error) {
	for _, b := range q.bounds() {
		if b.name == name {
			*b.value, err = parseBound(text)
			return err
		}
	}
	switch name {
	case "kind":
		q.Kind = text
	case "subregions":
		q.Subregions, err = ParseSubregions(text)
	case "sensors":
		q.Sensors, err = ParseSensors(text)
	case "km":
		q.KM, err = ParseKMRange(text)
	case "last":
		q.Last, err = ParseLast(text)
	case "from":
		q.From, err = ParseTime(text)
	case "to":
		q.To, err = ParseTime(text)
	case "gaps":
		q.AllGaps, err = true, only("all", text)
	case "require":
		q.RequireComplete, err = true, only("complete", text)
	default:
		err = errors.New("unknown parameter: use kind, above, below, min, max, subregions, sensors, km, last, from, to, gaps, require or format")
	}
	return err
}

func only(want, text string) error {
	if text != want {
		return fmt.Errorf("the only value is %s", want)
	}
	return nil
}

func parseBound(text string) (*float64, error) {
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(x) || math.IsInf(x, 0) {
		return nil, errors.New("use a number with a decimal point and no unit, such as 80.5")
	}
	return &x, nil
}

// ParseTime reads an RFC 3339 time that a query may name.
func ParseTime(text string) (Time, error) {
	var t Time
	if t.UnmarshalText([]byte(text)) != nil {
		return 0, errors.New("use an RFC 3339 time such as 2027-01-04T10:00:00Z (in a URL, write + as %2B)")
	}
	if t < earliest || t > latest {
		return 0, errors.New("use a time between the years 1970 and 2200")
	}
	return t, nil
}

// ParseLast reads the length of a window.
func ParseLast(text string) (time.Duration, error) {
	d, err := ParseDuration(text)
	if err != nil || d < time.Millisecond {
		return 0, errors.New("use a positive duration such as 90s, 10m, 48h or 7d")
	}
	return d, nil
}

// ParseDuration is time.ParseDuration, which also reads a number of days such as 7d.
func ParseDuration(text string) (time.Duration, error) {
	days, inDays := strings.CutSuffix(text, "d")
	if !inDays {
		return time.ParseDuration(text)
	}
	hours, err := time.ParseDuration(days + "h")
	if err != nil || strings.Trim(days, "-0123456789.") != "" {
		return 0, fmt.Errorf("%q is not a number of days", text)
	}
	const longest = math.MaxInt64 / 24
	return 24 * max(-longest, min(hours, longest)), nil
}

// Check reports what is wrong with the query, whatever the network.
func (q Query) Check() error {
	switch {
	case q.Kind == "":
		return errors.New("kind is missing: use pressure or moisture")
	case q.Kind != "pressure" && q.Kind != "moisture":
		return fmt.Errorf("unknown kind %q: use pressure or moisture", q.Kind)
	case q.Last < 0:
		return fmt.Errorf("last=%v: use a positive duration", q.Last)
	case q.Last != 0 && (q.From != 0 || q.To != 0):
		return errors.New("give last, or from and to, but not both")
	case q.Last == 0 && (q.From < earliest || q.To > latest):
		return errors.New("from and to must lie between the years 1970 and 2200")
	case q.Last == 0 && q.From >= cmp.Or(q.To, latest):
		return q.backwards()
	case q.Last == 0 && q.From == 0 && q.To == 0:
		return errors.New("the window is missing: give Last, or a From after 1970-01-01T00:00:00Z")
	}
	return cmp.Or(q.checkBounds(), q.Sensors.check(), q.KM.check())
}

func (q Query) backwards() error {
	return fmt.Errorf("from (%v) must be before to (%v)", q.From, q.To)
}

// checkBounds refuses bounds that contradict each other. Their answer would
// be empty and complete, which reads as "all is well".
func (q Query) checkBounds() error {
	bounds := q.bounds()
	for _, b := range bounds {
		if *b.value != nil && math.IsNaN(**b.value) {
			return fmt.Errorf("%s is not a number", b.name)
		}
	}
	for _, low := range [...]namedBound{bounds[0], bounds[2]} {
		for _, high := range [...]namedBound{bounds[1], bounds[3]} {
			if *low.value == nil || *high.value == nil {
				continue
			}
			l, h := **low.value, **high.value
			if l > h || l == h && (low.name == "above" || high.name == "below") {
				return fmt.Errorf("no value is within both %s=%v and %s=%v", low.name, l, high.name, h)
			}
		}
	}
	return nil
}

// Matches reports whether a value is within the query's bounds.
func (q Query) Matches(value float64) bool {
	return (q.Above == nil || value > *q.Above) && (q.Min == nil || value >= *q.Min) &&
		(q.Below == nil || value < *q.Below) && (q.Max == nil || value <= *q.Max)
}
