package api

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Ranking is what places are put in order by.
type Ranking string

// The rankings: by the highest reading, the time over the limit, or the greatest rise.
const (
	ByPeak     Ranking = "peak"
	ByTimeOver Ranking = "over"
	ByRise     Ranking = "rise"
)

// PeaksQuery asks where one kind's readings were worst in a window.
type PeaksQuery struct {
	// All values count. Above, if given, is the limit for the time over. Otherwise that is the network's upper alarm limit.
	Query
	// By is ByPeak if empty.
	By Ranking
	// Top, unless it is 0, keeps so many places.
	Top int
}

// PeaksParameters are those that /v1/peaks takes, beside format.
var PeaksParameters = []string{"kind", "subregions", "last", "from", "to", "above", "by", "top", "sensors", "km"}

// Values returns the query as URL parameters.
func (q PeaksQuery) Values() url.Values {
	v := q.Query.Values()
	if q.By != "" {
		v.Set("by", string(q.By))
	}
	if q.Top != 0 {
		v.Set("top", strconv.Itoa(q.Top))
	}
	return v
}

// ParsePeaksQuery is the inverse of PeaksQuery.Values.
func ParsePeaksQuery(v url.Values) (q PeaksQuery, err error) {
	if err := checkNames(v, "peaks take", PeaksParameters); err != nil {
		return q, err
	}
	if q.By = Ranking(v.Get("by")); v.Has("by") && !slices.Contains([]Ranking{ByPeak, ByTimeOver, ByRise}, q.By) {
		return q, fmt.Errorf("by=%.200s: use peak, over or rise", q.By)
	}
	if v.Has("top") {
		if q.Top, err = parseTop(v.Get("top")); err != nil {
			return q, fmt.Errorf("top=%.200s: %w", v.Get("top"), err)
		}
	}
	q.Query, err = ParseQuery(without(v, "by", "top"))
	return q, err
}

// checkNames refuses a parameter that is unknown or repeated. takes is as in "peaks take".
func checkNames(v url.Values, takes string, known []string) error {
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s no %s: use %s", takes, name, strings.Join(known, ", "))
		}
		if len(v[name]) != 1 {
			return fmt.Errorf("%s is given %d times: give it once", name, len(v[name]))
		}
	}
	return nil
}

func without(v url.Values, names ...string) url.Values {
	v = maps.Clone(v)
	for _, name := range names {
		v.Del(name)
	}
	return v
}

func parseTop(text string) (int, error) {
	top, err := strconv.Atoi(text)
	if err != nil || top < 1 {
		return 0, errors.New("use a whole number from 1, or leave it out for all")
	}
	return top, nil
}

// Review is the head of a reply about a past window. That covers From < time <= To, which
// is as much of the window that was asked for as lies between the network's start and the watermark.
type Review struct {
	// Label is the worst of the Subregions'.
	Label     Label  `json:"label"`
	Watermark Time   `json:"watermark"`
	From      Time   `json:"from"`
	To        Time   `json:"to"`
	Started   Time   `json:"started"`
	Network   string `json:"network"`
	// Subregions are the parts of a query for all values, in order.
	Subregions []Part `json:"subregions"`
}

// Answer returns one with the same label, window and parts.
func (r *Review) Answer() *Answer {
	return &Answer{Label: r.Label, Watermark: r.Watermark, From: r.From, To: r.To, Started: r.Started, Subregions: r.Subregions}
}

// Peaks is the reply of /v1/peaks.
type Peaks struct {
	Review
	// Query has the limit in its Above, if there is one.
	Query Question `json:"query"`
	By    Ranking  `json:"by"`
	// Places has the worst first. Where a band proves a higher peak than any reading, that counts.
	Places []PeakPlace `json:"places"`
	// Hiding has the subregions that Top has left out, and whose gaps could hide a peak above that of a listed one.
	Hiding Subregions `json:"hiding"`
}

// PeakPlace is how bad one subregion was, by the readings that have arrived. Each figure says where in it that was.
type PeakPlace struct {
	Part
	Stretches []string `json:"stretches,omitempty"`
	// Peak is the highest reading, and the first of equals. It is nil if there is no reading.
	Peak *PeakReading `json:"peak"`
	// Over is nil if no cell was over the limit, and Rise if none rose.
	Over *TimeOver `json:"over"`
	Rise *Rise     `json:"rise"`
	// Hidden is nil only if no reading of the window can be higher than Peak.
	Hidden *Hidden `json:"hidden"`
	// Whereabouts are those of the Peak.
	Whereabouts
}

// PeakReading is a sample and its sensor.
type PeakReading struct {
	Sample
	Sensor int `json:"sensor"`
}

// TimeOver is the cell, of about 100 m, that was over the limit for longest. A reporting
// period counts if a quarter or more of the cell's readings in it were above the limit.
type TimeOver struct {
	Seconds float64 `json:"seconds"`
	KM      KMRange `json:"km"`
}

// Rise is the most that any cell gained, from a Low to a later High. Each is the mean of five or more
// readings in about two minutes. Those of the Low begin at From, and those of the High end at To.
type Rise struct {
	Amount float64 `json:"amount"`
	Low    float64 `json:"low"`
	High   float64 `json:"high"`
	From   Time    `json:"from"`
	To     Time    `json:"to"`
	KM     KMRange `json:"km"`
}

// Hidden is what could be higher than a place's peak.
type Hidden struct {
	// Banded counts the missing readings whose band reaches above the peak. The part's Silent slots may all be higher too.
	Banded int `json:"banded"`
	// Above is set if a band proves that some reading was above it, and so above the peak.
	Above *float64 `json:"above,omitempty"`
	// AtMost is the highest that the peak can have been. It is nil if nothing bounds that: a slot is silent,
	// a band has no upper edge, or the subregion is unavailable.
	AtMost *float64 `json:"at_most"`
	// Gaps has the five highest of those bands, and then the five longest silences. A query for the values above the peak lists all.
	Gaps []Gap `json:"gaps"`
}
