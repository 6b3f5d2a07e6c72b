package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// Limits on instruments.
const (
	MaxInstruments = 10_000
	// MaxPostReadings and MaxPostBytes bound one post.
	MaxPostReadings, MaxPostBytes = 100_000, 4 << 20
	// MaxInstrumentRows bounds the readings, missing ones and steps of one answer.
	MaxInstrumentRows = 1_000_000
	// MaxPostLead is how far ahead of the control center's clock a posted reading may be dated.
	MaxPostLead = 5 * time.Minute
)

// InstrumentStreamPace is how often a stream of instruments' readings has an event.
const InstrumentStreamPace = time.Second

// Instrument is a fixed one, such as a river gauge, whose readings are posted to the control center.
// It owes a reading at From and at each Interval after that. Those times are its slots.
type Instrument struct {
	Name string `json:"name"`
	// Quantity says what it measures, such as "level". Every value is in Unit.
	Quantity string `json:"quantity"`
	Unit     string `json:"unit"`
	// KM is its place along the levee. The server fills in the Subregion that holds it.
	KM        *float64 `json:"km"`
	Subregion int      `json:"subregion"`
	Interval  Duration `json:"interval"`
	// Delay is how long after its slot a reading may come. The default is two intervals, so that one lost reading raises no alarm.
	Delay *Duration `json:"delay,omitempty"`
	// From is its first slot. The default is the first multiple of the interval after it is declared. Until, unless it is 0, ends its slots.
	From  Time `json:"from,omitempty"`
	Until Time `json:"until,omitempty"`
	// A reading over Above or under Below raises an alarm.
	Above *float64 `json:"above,omitempty"`
	Below *float64 `json:"below,omitempty"`
}

// Beyond reports whether a value passes one of the limits.
func (in *Instrument) Beyond(value float64) bool {
	return in.Above != nil && value > *in.Above || in.Below != nil && value < *in.Below
}

// InstrumentsChange is the body of a request that declares instruments, or changes those of the same names.
type InstrumentsChange struct {
	Note
	// District is the one in which they all lie. If it is empty that is the token's district, or else the whole network.
	District    string       `json:"district,omitempty"`
	Instruments []Instrument `json:"instruments"`
	// Prune removes the others that lie there. Their readings are kept, and show again if they are declared again.
	Prune bool `json:"prune,omitempty"`
}

// InstrumentsApplied is the reply to an InstrumentsChange. It has the names of those that were affected.
type InstrumentsApplied struct {
	Added   []string `json:"added"`
	Changed []string `json:"changed"`
	Removed []string `json:"removed"`
	// Unlisted counts those that the request left out, and that stay.
	Unlisted int `json:"unlisted"`
	// Applied is nil if there was nothing to change.
	Applied *Action `json:"applied,omitempty"`
	Reach
}

// InstrumentState is how an instrument stands now.
type InstrumentState string

// The states.
const (
	InstrumentOK InstrumentState = "ok"
	// InstrumentBeyond has a latest reading that passes a limit.
	InstrumentBeyond InstrumentState = "beyond-limit"
	// InstrumentOverdue has no value for the last slot that is due, nor any later one.
	InstrumentOverdue InstrumentState = "silent"
	// InstrumentWaiting has yet to owe a reading, and InstrumentEnded owes no more.
	InstrumentWaiting InstrumentState = "waiting"
	InstrumentEnded   InstrumentState = "ended"
	// InstrumentUnknown may have readings that the server lacks.
	InstrumentUnknown InstrumentState = "unknown"
)

// Instruments is the reply of /v1/instruments, in the order of their names.
type Instruments struct {
	Instruments []InstrumentStatus `json:"instruments"`
}

// InstrumentSchedules is the reply of /v1/instruments/schedules.
type InstrumentSchedules struct {
	Instruments []Instrument `json:"instruments"`
}

// InstrumentStatus is an instrument with its newest value, if it has one.
type InstrumentStatus struct {
	Instrument
	State  InstrumentState    `json:"state"`
	Latest *InstrumentReading `json:"latest,omitempty"`
}

// InstrumentReading is one value. Its time is kept to the second.
type InstrumentReading struct {
	Time  Time    `json:"time"`
	Value float64 `json:"value"`
}

// Posted is the reply to a post, all of which is then on two disks.
type Posted struct {
	Readings    int `json:"readings"`
	Instruments int `json:"instruments"`
	// AwaitsStorage says that storage is out, so that both disks are the control center's.
	AwaitsStorage bool `json:"awaits_storage,omitempty"`
}

// InstrumentQuery asks for the readings of some instruments. Names, Quantity and Subregions each narrow them, if they are set.
type InstrumentQuery struct {
	Names      []string
	Quantity   string
	Subregions Subregions
	Window
	// Step, such as "15m", "1d" or "1mo", has the readings summed up. The steps follow the clocks and calendar of Zone, or else of UTC.
	Step, Zone string
}

// Calendar returns the steps, as those of a series of sensors are asked for. The query must have a Step.
func (q InstrumentQuery) Calendar() (SeriesQuery, error) {
	steps := SeriesQuery{Zone: cmp.Or(q.Zone, "UTC")}
	if err := steps.setStep(q.Step); err != nil {
		return steps, fmt.Errorf("step=%.200s: %w", q.Step, err)
	}
	return steps, steps.checkCalendar()
}

// Values returns the query as URL parameters.
func (q InstrumentQuery) Values() url.Values {
	v := q.AddTo(url.Values{})
	if len(q.Names) > 0 {
		v.Set("names", strings.Join(q.Names, ","))
	}
	for name, value := range map[string]string{"quantity": q.Quantity, "step": q.Step, "zone": q.Zone} {
		if value != "" {
			v.Set(name, value)
		}
	}
	if len(q.Subregions) > 0 {
		v.Set("subregions", q.Subregions.String())
	}
	return v
}

// ParseInstrumentQuery is the inverse of Values, but leaves out the subregions, which may have names. No parameter need be given.
func ParseInstrumentQuery(v url.Values) (q InstrumentQuery, err error) {
	for _, name := range [...]string{"names", "quantity", "step", "zone"} {
		if v.Has(name) && v.Get(name) == "" {
			return q, fmt.Errorf("%s is empty: give it a value, or leave it out", name)
		}
	}
	if q.Quantity = v.Get("quantity"); v.Has("names") {
		q.Names = strings.Split(v.Get("names"), ",")
	}
	if q.Step, q.Zone = v.Get("step"), v.Get("zone"); q.Step != "" {
		if _, err := q.Calendar(); err != nil {
			return q, err
		}
	} else if q.Zone != "" {
		return q, errors.New("a zone is that of the steps: give step too")
	}
	q.Window, err = ParseWindow(v)
	return q, err
}

// InstrumentAnswer is the reply to an InstrumentQuery over the window From < time <= To.
type InstrumentAnswer struct {
	// Label is the worst of the parts'. With no part it is Unavailable.
	Label Label `json:"label"`
	From  Time  `json:"from"`
	To    Time  `json:"to"`
	// Witnessed is always false. Nothing stands behind these readings but the token that posted them.
	Witnessed   bool             `json:"witnessed"`
	Instruments []InstrumentPart `json:"instruments"`
}

// InstrumentPart is one instrument's share of an answer. It has Steps if the query has a step, and otherwise Readings and Gaps.
//
// It is Complete if every slot up to its watermark has a value, GapsExplained if some have none, and Suspect if one time has two.
// It is Unavailable if the server may lack a confirmed post, and then has the readings that are known and no gaps.
// It is so too if a recent window owes nothing yet, and nothing has come for the slot before it or since.
type InstrumentPart struct {
	Instrument
	Label  Label  `json:"label"`
	Reason string `json:"reason,omitempty"`
	// Watermark is the time up to which slots are accounted for. Due counts those in the window, and Missing those of them without a value.
	Watermark Time `json:"watermark"`
	Due       int  `json:"due"`
	Missing   int  `json:"missing"`
	// Readings are oldest first. Conflicts are the times that have more than one.
	Readings  []InstrumentReading `json:"readings"`
	Gaps      []InstrumentGap     `json:"gaps"`
	Conflicts []Time              `json:"conflicts"`
	Steps     []InstrumentStep    `json:"steps,omitempty"`
}

// The causes of an InstrumentGap.
const (
	NotPosted Cause = "not-posted"
	// NoValue means that the instrument reported and had no measurement, as with a logger's NAN.
	NoValue Cause = "no-value"
)

// InstrumentGap is a run of slots that have no value. From is the first of them, and To the last.
type InstrumentGap struct {
	From    Time  `json:"from"`
	To      Time  `json:"to"`
	Missing int   `json:"missing"`
	Cause   Cause `json:"cause"`
}

// InstrumentStep sums up the readings with From < time <= To. Min, Mean and Max are nil if there is none.
type InstrumentStep struct {
	From    Time     `json:"from"`
	To      Time     `json:"to"`
	Label   Label    `json:"label"`
	Count   int      `json:"count"`
	Missing int      `json:"missing"`
	Min     *float64 `json:"min"`
	Mean    *float64 `json:"mean"`
	Max     *float64 `json:"max"`
}
