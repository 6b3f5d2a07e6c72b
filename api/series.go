package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// SeriesQuery asks how one kind's readings have gone, step by step.
type SeriesQuery struct {
	// All values count. Above or Below, if given, is the limit by which readings
	// are Over; otherwise that is the network's alarm limits.
	Query
	// Step is rounded up to whole reporting periods. If it is 0, the server chooses.
	Step time.Duration
	// Zone, as ParseZone reads it, has the steps follow its clocks instead: they end exactly at its hours and midnights,
	// and whole weeks on Mondays. Months, which needs a Zone, takes the place of Step.
	Zone   string
	Months int
}

// SeriesParameters are those that /v1/series takes, beside format.
var SeriesParameters = []string{"kind", "subregions", "last", "from", "to", "step", "zone", "above", "below", "sensors", "km"}

// Values returns the query as URL parameters.
func (q SeriesQuery) Values() url.Values {
	v := q.Query.Values()
	if step := q.StepText(); step != "" {
		v.Set("step", step)
	}
	if q.Zone != "" {
		v.Set("zone", q.Zone)
	}
	return v
}

// ParseSeriesQuery is the inverse of SeriesQuery.Values.
func ParseSeriesQuery(v url.Values) (q SeriesQuery, err error) {
	if err := checkNames(v, "a series takes", SeriesParameters); err != nil {
		return q, err
	}
	if v.Has("above") && v.Has("below") {
		return q, errors.New("a series has one limit: give above or below, not both")
	}
	if q.Zone = v.Get("zone"); v.Has("step") {
		if err := q.setStep(v.Get("step")); err != nil {
			return q, fmt.Errorf("step=%.200s: %w", v.Get("step"), err)
		}
	}
	q.Query, err = ParseQuery(without(v, "step", "zone"))
	return q, cmp.Or(err, q.checkCalendar())
}

// Series is the reply of /v1/series. Its steps cover From < time <= To, which is
// as much of the window as lies between the network's start and the watermark.
type Series struct {
	// Label is the worst of its trends'.
	Label       Label   `json:"label"`
	Watermark   Time    `json:"watermark"`
	From        Time    `json:"from"`
	To          Time    `json:"to"`
	Started     Time    `json:"started"`
	StepSeconds float64 `json:"step_seconds"`
	// Step, as in "1d" or "1mo", and Zone are set if the steps follow the calendar. StepSeconds is then only their usual length.
	Step string `json:"step,omitempty"`
	Zone string `json:"zone,omitempty"`
	// Query has the limit in its Above and Below.
	Query      Question `json:"query"`
	Network    string   `json:"network"`
	Subregions []Trend  `json:"subregions"`
}

// Caveat says in words that the series begins before some of its subregions were added, or is empty.
func (s *Series) Caveat() string {
	a := Answer{From: s.From, Watermark: s.Watermark}
	for _, t := range s.Subregions {
		a.Subregions = append(a.Subregions, Part{Subregion: t.Subregion, Started: t.Started})
	}
	return a.Caveat()
}

// Worst returns the trend whose Rate beats all others, or nil if none has one. It may be worse in those that are Unrated.
func (s *Series) Worst() (worst *Trend) {
	for i := range s.Subregions {
		if t := &s.Subregions[i]; t.Rate != nil && (worst == nil || t.Rate.Beats(worst.Rate)) {
			worst = t
		}
	}
	return worst
}

// Unrated returns the subregions whose readings show no rate at the end, as when they have stopped.
func (s *Series) Unrated() (all Subregions) {
	for i := range s.Subregions {
		if t := &s.Subregions[i]; t.Rate == nil {
			all = append(all, t.Subregion)
		}
	}
	return all
}

// Trend is one subregion's share of a Series. All have the same steps.
type Trend struct {
	Subregion int `json:"subregion"`
	// Label is the worst of its steps since Started, and like a Part's says nothing of earlier times.
	// Steps that end before then are Unavailable, and so is a trend that has no other.
	Label Label `json:"label"`
	// Retired and Started are as in a Part.
	Retired int    `json:"retired"`
	Started Time   `json:"started,omitempty"`
	Steps   []Step `json:"steps"`
	// Rate is that at the end of the series, whatever its step. It is nil if the readings show none.
	// For one sensor, the subregion of its newest reading takes in its readings from the rest of the shard.
	Rate *Rate `json:"rate,omitempty"`
}

// Step sums up the readings in From < time <= To.
type Step struct {
	From Time `json:"from"`
	To   Time `json:"to"`
	// Label is that of a query for all of them, whatever their values.
	Label  Label  `json:"label"`
	Reason string `json:"reason,omitempty"`
	// Count is the readings that have arrived. If there are none, the next three are nil.
	Count   int      `json:"count"`
	Lowest  *float64 `json:"lowest"`
	Mean    *float64 `json:"mean"`
	Highest *float64 `json:"highest"`
	// Over is those of them that are beyond the limit.
	Over int `json:"over"`
	// Missing counts the slots that have no reading, and OverByBand those of them whose band is beyond the limit.
	Missing    int `json:"missing"`
	OverByBand int `json:"over_by_band"`
	// Rate is that at its end. It takes in earlier steps as it needs them, and is nil if the readings show none.
	Rate *Rate `json:"rate,omitempty"`
}

// Limits puts a series' limits into words, as in "above 80 kPa".
func (q Question) Limits() string {
	var sides []string
	for _, t := range []Threshold{{Kind: q.Kind, Above: q.Above}, {Kind: q.Kind, Below: q.Below}} {
		if t.Limit() != "" {
			sides = append(sides, t.Limit())
		}
	}
	return cmp.Or(strings.Join(sides, " or "), "beyond a limit (none is set)")
}
