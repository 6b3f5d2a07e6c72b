package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
)

// LatestQuery asks where one kind's readings are highest now.
type LatestQuery struct {
	// Query takes no bounds. With no window, or only a To, it covers the longest of two minutes, four periods, and a period with the lag.
	Query
	// Top, unless it is 0, keeps so many of each list.
	Top int
	// ByPlace lists lengths of the levee in place of the sensors.
	ByPlace bool
	// CountGaps leaves Gaps and Pending empty. In a wide outage they are most of the reply.
	CountGaps bool
	// Coordinates adds lat and lon to each entry that has a km, in the text that the server writes. Places have theirs in any case.
	Coordinates bool
}

// LatestParameters are those that /v1/latest takes, beside format and coordinates.
var LatestParameters = []string{"kind", "top", "by", "subregions", "sensors", "km", "last", "from", "to", "gaps", "require"}

// Values returns the query as URL parameters.
func (q LatestQuery) Values() url.Values {
	v := q.Query.Values()
	if q.From == 0 {
		v.Del("from")
	}
	if q.Top != 0 {
		v.Set("top", strconv.Itoa(q.Top))
	}
	if q.ByPlace {
		v.Set("by", "place")
	}
	if q.CountGaps {
		v.Set("gaps", "count")
	}
	if q.Coordinates {
		v.Set("coordinates", "true")
	}
	return v
}

// ParseLatestQuery is the inverse of LatestQuery.Values.
func ParseLatestQuery(v url.Values) (q LatestQuery, err error) {
	if err := checkNames(v, "the latest values take", LatestParameters); err != nil {
		return q, err
	}
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if err := q.set(name, v.Get(name)); err != nil {
			return q, fmt.Errorf("%s=%s: %w", name, v.Get(name), err)
		}
	}
	window, err := ParseWindow(v)
	q.From = window.From
	anyWindow := q.Query
	anyWindow.Last, anyWindow.From, anyWindow.To = 1, 0, 0
	return q, cmp.Or(err, anyWindow.Check())
}

func (q *LatestQuery) set(name, text string) (err error) {
	switch name {
	case "top":
		q.Top, err = parseTop(text)
		return err
	case "by":
		if q.ByPlace = text == "place"; !q.ByPlace && text != "sensor" {
			return errors.New("use sensor or place")
		}
	case "gaps":
		if q.CountGaps = text == "count"; !q.CountGaps && text != "all" {
			return errors.New("use all or count")
		}
	default:
		return q.Query.set(name, text)
	}
	return nil
}

// Latest is the reply of /v1/latest: how things stood at To. Its label, watermark, totals, parts,
// gaps and pending entries are those of an Answer about all values in From < time <= To.
type Latest struct {
	Label     Label `json:"label"`
	Watermark Time  `json:"watermark"`
	From      Time  `json:"from"`
	To        Time  `json:"to"`
	Started   Time  `json:"started"`
	Heading
	// Limits are the kind's alarm limits.
	Limits Limits `json:"limits"`
	// Census counts all the sensors, however few are listed.
	Census     Census       `json:"census"`
	Subregions []LatestPart `json:"subregions"`
	// Places is empty unless it was asked for. The worst is first. Top keeps so many, and so many again that are Blind.
	Places  []Place   `json:"places"`
	Gaps    []Gap     `json:"gaps"`
	Pending []Pending `json:"pending"`
	// Silent and Sensors are each highest first, a band by its upper edge. Both are empty if Places is not.
	Silent  []LastReading `json:"silent"`
	Sensors []LastReading `json:"sensors"`
}

// Answer returns the answer that it rests on, without the readings.
func (l *Latest) Answer() *Answer {
	a := &Answer{Label: l.Label, Watermark: l.Watermark, From: l.From, To: l.To, Started: l.Started, Heading: l.Heading, Gaps: l.Gaps, Pending: l.Pending}
	for _, p := range l.Subregions {
		a.Subregions = append(a.Subregions, p.Part)
	}
	return a
}

// Census counts sensors, each where it was last heard.
type Census struct {
	Reporting int `json:"reporting"`
	// Over is those of the Reporting whose newest value or band is beyond an alarm limit.
	Over    int `json:"over"`
	Silent  int `json:"silent"`
	Retired int `json:"retired"`
	Revoked int `json:"revoked"`
	// Unlocated is set only in a Place, where it is apart from Reporting. Those sensors were last located there and still
	// report, but their newest reading is a band, which may have been measured elsewhere or got out only by being alarming.
	Unlocated int `json:"unlocated,omitempty"`
}

// Add counts some more.
func (c *Census) Add(o Census) {
	*c = Census{c.Reporting + o.Reporting, c.Over + o.Over, c.Silent + o.Silent, c.Retired + o.Retired, c.Revoked + o.Revoked, c.Unlocated + o.Unlocated}
}

// Blind reports whether no sensor reports, or most are silent or unlocated.
func (c Census) Blind() bool { return c.Reporting == 0 || c.Silent+c.Unlocated > c.Reporting }

// LatestPart is one subregion's share of a Latest.
type LatestPart struct {
	Part
	// Gaps counts them, listed or not.
	Gaps   int    `json:"gaps"`
	Census Census `json:"census"`
}

// LastReading is the newest that is known of a sensor, by when it was taken. It may be from before the window.
type LastReading struct {
	Sensor int `json:"sensor"`
	// Subregion is where it was taken, or the sensor's home.
	Subregion int `json:"subregion"`
	// State is SensorSilent if nothing is known of the last slot that it owed by the watermark, nor of a later one. Otherwise it is SensorReporting.
	State string `json:"state"`
	// Unheard marks a silent sensor that may well work, since its subregion is unavailable.
	Unheard bool `json:"unheard,omitempty"`
	// Time and AgeSeconds, which counts up to the window's end, are nil if no reading is on record: it was never heard, or its last has expired.
	Time       *Time    `json:"time"`
	AgeSeconds *float64 `json:"age_seconds"`
	// Value is nil if the reading has expired, or was only witnessed. That one has a Band.
	Value *float64 `json:"value"`
	Band  *Band    `json:"band,omitempty"`
	// KM is where it was taken, if that is known. A band has no position, so it has a KM only if its sensor cannot have moved.
	KM *float64 `json:"km,omitempty"`
	// Delivered goes with a Band. It is the last reading that did arrive, unless that was long before.
	Delivered *Sample `json:"delivered,omitempty"`
}

// Sample is a value, and when and where it was taken.
type Sample struct {
	Time  Time    `json:"time"`
	Value float64 `json:"value"`
	KM    float64 `json:"km"`
}

// Place is a subregion, or a length of one whose readings differ markedly from the rest. But see PlaceUnknown.
type Place struct {
	KM        KMRange  `json:"km"`
	Subregion int      `json:"subregion"`
	Stretches []string `json:"stretches,omitempty"`
	// Label is its subregion's.
	Label  Label  `json:"label"`
	Census Census `json:"census"`
	// PlaceUnknown says that this is high ground somewhere in the subregion, whose whole length is the KM. It is known only by
	// bands, as in an outage. The subregion's other places cover it too, and have counted its sensors.
	// Its Mean is of the bands that are heard now. It has a SilentMean, and ranks by that, if those of an earlier time were markedly higher.
	PlaceUnknown bool `json:"place_unknown,omitempty"`
	// Mean and Highest are of the reporting sensors' newest readings, and SilentMean of the last that the silent and unlocated
	// ones measured here. A band counts as its middle. Each is nil if there are none. If most are silent, readings
	// that got out only because they are alarming count in SilentMean and not in Mean.
	Mean       *float64 `json:"mean"`
	Highest    *float64 `json:"highest"`
	SilentMean *float64 `json:"silent_mean"`
	// SilentTime is when the newest reading of SilentMean was taken.
	SilentTime Time `json:"silent_time,omitempty"`
	// SilentBoil says that no sensor still reads about as much as the SilentMean of a PlaceUnknown.
	SilentBoil bool `json:"silent_boil,omitempty"`
	// Direction is that of the Rate, or Unclear if too few readings arrive for one.
	Direction Direction `json:"direction"`
	Rate      *Rate     `json:"rate,omitempty"`
	Whereabouts
}
