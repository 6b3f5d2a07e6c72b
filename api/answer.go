// Package api holds the types of Levee's HTTP API, as the server writes them
// and the Go client reads them.
package api

import (
	"slices"
	"strings"
	"time"
	"unique"
)

// Time is an instant in milliseconds since the Unix epoch. In JSON it is
// RFC 3339 in UTC with milliseconds.
type Time int64

// TimeOf converts a time, dropping what is finer than a millisecond.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// UTC converts to the standard type.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

func (t Time) String() string { return string(t.Append(make([]byte, 0, len(time.RFC3339Nano)))) }

// Append appends the time's text.
func (t Time) Append(b []byte) []byte {
	const day = 24 * 60 * 60 * 1000
	year, month, date := t.UTC().Date()
	if t < 0 || year > 9999 {
		return t.UTC().AppendFormat(b, "2006-01-02T15:04:05.000Z")
	}
	// Every row has a time, and this takes a third of what the standard library does.
	b = append(b, "0000-00-00T00:00:00.000Z"...)
	text, millis := (*[24]byte)(b[len(b)-24:]), uint32(t%day)
	pair := func(at int, n uint32) { text[at], text[at+1] = '0'+byte(n/10), '0'+byte(n%10) }
	pair(0, uint32(year)/100)
	pair(2, uint32(year)%100)
	pair(5, uint32(month))
	pair(8, uint32(date))
	pair(11, millis/3_600_000)
	pair(14, millis/60_000%60)
	pair(17, millis/1000%60)
	pair(20, millis/10%100)
	text[22] += byte(millis % 10)
	return b
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) {
	return t.Append(make([]byte, 0, len(time.RFC3339Nano))), nil
}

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
	// subregion that is not Unavailable. It is as recent as this query's own
	// slots allow, so it differs between queries and can step back.
	Watermark Time `json:"watermark"`
	From      Time `json:"from"`
	To        Time `json:"to"`
	// Started is when the network began. The label says nothing of earlier
	// times. It is 0 in a proof of version 1.
	Started Time `json:"started,omitempty"`
	Heading
	Subregions []Part    `json:"subregions"`
	Gaps       []Gap     `json:"gaps"`
	Pending    []Pending `json:"pending"`
	Readings   []Reading `json:"readings"`
	// Counted serves only to work out the Totals. A client's answer has none.
	Counted []Counted `json:"-"`
	// Tallies are likewise only for control processes, in order of subregion.
	Tallies []Tally `json:"-"`
	// Latest is too: what each shard has found of its sensors' newest readings, packed.
	Latest [][]byte `json:"-"`
	// Sheets is too: the rows of a stream's round that are not among Readings, packed and shared.
	Sheets []unique.Handle[string] `json:"-"`
	// GapSheets is likewise the gaps that are not among Gaps, in a round or in an answer that only counts them.
	GapSheets []unique.Handle[string] `json:"-"`
	// Unlisted is for control processes too.
	Unlisted Unlisted `json:"-"`
}

// Unlisted sums up the gaps and pending entries that shards have counted, or put in sheets, instead of listing them.
type Unlisted struct {
	// Parts has those with any that were only counted, in order.
	Parts []PartEntries
	// Totals is what their sensors add to the Totals: the silent slots, less any others that were counted twice.
	Totals Totals
	// Sheeted has the parts whose silent and carried slots are in the answer's GapSheets, in order.
	Sheeted []SheetedPart
	// Newest is the last time of any gap.
	Newest Time
}

// InSheets counts the gaps of the answer's GapSheets.
func (u *Unlisted) InSheets() (gaps int) {
	for i := range u.Sheeted {
		gaps += u.Sheeted[i].Gaps
	}
	return gaps
}

// SheetedPart says what a part takes from its sheets, and how many gaps that gives. Carried of them have a band.
type SheetedPart struct {
	GapWindow
	Subregion, Gaps, Carried int
}

// GapWindow says which of a subregion's slots are gaps: the silent ones in SilentFrom < time <= To,
// and the carried ones in From < time <= To whose bands have numbers from LowestBand to HighestBand.
type GapWindow struct {
	From, SilentFrom, To    Time
	LowestBand, HighestBand int
}

// PartEntries counts a part's gaps and pending entries, as a Summary does.
type PartEntries struct {
	Subregion, Gaps, Banded, Recovered, Pending int
}

// Tally sums up the rows that a part has counted instead of listing them.
type Tally struct {
	Subregion, Readings int
	Lowest, Highest     float64
	Newest              Time
}

// TallyOf returns a subregion's, or the zero Tally.
func (a *Answer) TallyOf(subregion int) Tally {
	if i, found := slices.BinarySearchFunc(a.Tallies, subregion, func(t Tally, s int) int { return t.Subregion - s }); found {
		return a.Tallies[i]
	}
	return Tally{}
}

// Counted is a run of one sensor's slots, From to To inclusive, that a part has counted and that may be counted again:
// the sensor gave several versions, or another shard may have them as silent.
type Counted struct {
	Sensor   int
	From, To Time
	// Missing says that they are WitnessedOnly and not Delivered, and OutOfRange that they count as that too.
	Missing, OutOfRange bool `json:",omitempty"`
	// Heard says only that the part's shard knows of them. They are sealed, and it has not looked up which of them it counted.
	// Together with Missing, it says that they are excused: neither counted nor gaps.
	Heard bool `json:",omitempty"`
	// Again says that it is one slot, which another part has surely counted and may not have named.
	Again bool `json:",omitempty"`
}

// Caveat says in words that the window begins before the network did, or before some of its subregions were added, or
// that it has yet to begin. Otherwise it is empty.
func (a *Answer) Caveat() string {
	if a.Watermark != 0 && a.From > a.Watermark {
		return "the whole window is later than the watermark, so nothing is known of it yet"
	}
	var began []string
	if a.From+1 < a.Started {
		began = append(began, "the network began at "+a.Started.String())
	}
	var added Subregions
	for i, p := range a.Subregions {
		if p.Started == 0 {
			continue
		}
		if added = append(added, p.Subregion); i+1 == len(a.Subregions) || a.Subregions[i+1].Started != p.Started {
			began, added = append(began, added.Named(nil)+" began at "+p.Started.String()), nil
		}
	}
	if began == nil {
		return ""
	}
	return strings.Join(began, ", ") + ", and nothing is known of earlier times"
}

// Heading lets an answer that has been saved be understood on its own.
type Heading struct {
	Query Question `json:"query"`
	// Network is the id of the network that answered.
	Network string `json:"network"`
	Totals  Totals `json:"totals"`
}

// Question is the kind, bounds and filters of a Query, in the unit of the answer's values.
type Question struct {
	Kind  string   `json:"kind"`
	Unit  string   `json:"unit"`
	Above *float64 `json:"above,omitempty"`
	Below *float64 `json:"below,omitempty"`
	Min   *float64 `json:"min,omitempty"`
	Max   *float64 `json:"max,omitempty"`
	// Sensors and KM are the filters, as they are written in a URL.
	Sensors string `json:"sensors,omitempty"`
	KM      string `json:"km,omitempty"`
}

// Totals are the counts of all the parts together. A silent slot is in every part where its
// sensor can have been, and a part counts each version of a slot, but every slot counts once here.
type Totals struct {
	Expected      int `json:"expected"`
	Delivered     int `json:"delivered"`
	WitnessedOnly int `json:"witnessed_only"`
	Silent        int `json:"silent"`
	OutOfRange    int `json:"out_of_range"`
}

// Units has the unit of each kind's values.
var Units = map[string]string{"pressure": "kPa", "moisture": "%"}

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
	// Retired counts the sensors with slots that would be silent here, but are
	// excused because an operator had retired them. Those slots are not Expected.
	Retired int `json:"retired"`
	// Started is set if the subregion was added to the network after the window began. It has no slot before then.
	Started Time `json:"started,omitempty"`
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
	// KM is where the sensor was last known to be, if anywhere. It may have moved since.
	KM *float64 `json:"km,omitempty"`
	// Witnesses counts the sensors that carried its digest, up to 32.
	Witnesses int `json:"witnesses"`
	// Recovered marks a withheld reading whose Value is known all the same.
	// Unless it is OutOfRange, it is among the Readings too. One that
	// is outside the query's KM has its Value, but not this mark.
	Recovered bool     `json:"recovered,omitempty"`
	Value     *float64 `json:"value,omitempty"`
	// OutOfRange marks an entry that only gaps=all lists.
	OutOfRange bool `json:"out_of_range,omitempty"`
}

// Pending is an in-range digest newer than the watermark whose reading has not arrived.
type Pending struct {
	Sensor    int  `json:"sensor"`
	Subregion int  `json:"subregion"`
	Time      Time `json:"time"`
	Band      Band `json:"band"`
	// KM is as in a Gap.
	KM *float64 `json:"km,omitempty"`
}

// Reading is an authentic measurement, in kPa (gauge) or percent.
type Reading struct {
	Sensor    int     `json:"sensor"`
	Subregion int     `json:"subregion"`
	Time      Time    `json:"time"`
	Value     float64 `json:"value"`
	// KM is where it was taken, along the levee. It is 0 in a proof of version 1.
	KM float64 `json:"km,omitempty"`
}
