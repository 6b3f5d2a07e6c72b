// Package api holds the types of Levee's HTTP API, as the server writes them
// and the Go client reads them.
package api

import "time"

// Time is an instant in milliseconds since the Unix epoch. In JSON it is
// RFC 3339 in UTC with milliseconds.
type Time int64

// TimeOf converts a time, dropping what is finer than a millisecond.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// UTC converts to the standard type.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

func (t Time) String() string { return string(t.Append(nil)) }

// Append appends the time's text.
func (t Time) Append(b []byte) []byte {
	// The standard library has a fast path for this layout alone.
	utc := t.UTC()
	b = utc.AppendFormat(b, time.RFC3339)
	ms := utc.Nanosecond() / 1e6
	return append(b[:len(b)-1], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z')
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return t.Append(make([]byte, 0, 24)), nil }

// UnmarshalText reads any RFC 3339 time.
func (t *Time) UnmarshalText(text []byte) error {
	var parsed time.Time
	err := parsed.UnmarshalText(text)
	*t = TimeOf(parsed)
	return err
}

// Label says how far an answer can be trusted.
type Label string

// The labels, best first.
const (
	Complete      Label = "complete"
	GapsExplained Label = "gaps-explained"
	Suspect       Label = "suspect"
	Unavailable   Label = "unavailable"
)

// Worse returns the worse of two labels.
func (l Label) Worse(o Label) Label {
	for _, worst := range [...]Label{Unavailable, Suspect, GapsExplained} {
		if l == worst || o == worst {
			return worst
		}
	}
	return l
}

// Cause says why a reading is missing.
type Cause string

// The causes.
const (
	Withheld      Cause = "withheld"
	LostInTransit Cause = "lost-in-transit"
	Undetermined  Cause = "undetermined"
)

// Answer is the reply to a range query over the window From < time <= To.
// Gaps, Pending and Readings are in order of subregion, then time.
type Answer struct {
	Label Label `json:"label"`
	// Watermark is the time up to which every slot is accounted for, in each
	// subregion that is not Unavailable.
	Watermark Time `json:"watermark"`
	From      Time `json:"from"`
	To        Time `json:"to"`
	// Started is when the network began. The label says nothing of earlier
	// times. It is 0 in a proof of version 1.
	Started    Time      `json:"started,omitempty"`
	Subregions []Part    `json:"subregions"`
	Gaps       []Gap     `json:"gaps"`
	Pending    []Pending `json:"pending"`
	Readings   []Reading `json:"readings"`
}

// Caveat says in words that the window begins before the network did, or is empty.
func (a *Answer) Caveat() string {
	if a.From+1 >= a.Started {
		return ""
	}
	return "the network began at " + a.Started.String() + ", and nothing is known of earlier times"
}

// Part is one subregion's share of an Answer. It counts slots of the query's
// kind and window up to the watermark, whatever their values.
type Part struct {
	Subregion     int    `json:"subregion"`
	Label         Label  `json:"label"`
	Reason        string `json:"reason,omitempty"`
	Expected      int    `json:"expected"`
	Delivered     int    `json:"delivered"`
	WitnessedOnly int    `json:"witnessed_only"`
	Silent        int    `json:"silent"`
	// OutOfRange counts missing readings whose band proves that they do not belong.
	OutOfRange int `json:"out_of_range"`
}

// Band is the values above its first edge, up to and including its second.
// An open end is nil.
type Band [2]*float64

// Gap is a missing or withheld reading, or a run of silent slots from From to
// To inclusive.
type Gap struct {
	Sensor    int    `json:"sensor"`
	Subregion int    `json:"subregion"`
	From      Time   `json:"from"`
	To        Time   `json:"to"`
	Cause     Cause  `json:"cause"`
	Reason    string `json:"reason"`
	Band      *Band  `json:"band,omitempty"`
	// Witnesses counts the sensors that carried its digest, up to 32. They are
	// counted only while a reading is missing, so a withheld one has 0.
	Witnesses int `json:"witnesses"`
	// Recovered marks a withheld reading that is among the Readings all the same.
	Recovered bool `json:"recovered,omitempty"`
	// OutOfRange marks an entry that only gaps=all lists.
	OutOfRange bool `json:"out_of_range,omitempty"`
}

// Pending is an in-range digest newer than the watermark whose reading has not arrived.
type Pending struct {
	Sensor    int  `json:"sensor"`
	Subregion int  `json:"subregion"`
	Time      Time `json:"time"`
	Band      Band `json:"band"`
}

// Reading is an authentic measurement, in kPa (gauge) or percent.
type Reading struct {
	Sensor    int     `json:"sensor"`
	Subregion int     `json:"subregion"`
	Time      Time    `json:"time"`
	Value     float64 `json:"value"`
}
