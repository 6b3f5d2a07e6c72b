package api

import (
	"errors"
	"fmt"
	"net/url"
	"time"
)

// LabelPatience is how long a stream's label stands. After that without
// another, a client must show Unavailable.
const LabelPatience = 2 * time.Second

// FirstAnswerPatience is how long a stream's first answer may take to cross a narrow link.
const FirstAnswerPatience = time.Minute

// StreamContentType is that of server-sent events.
const StreamContentType = "text/event-stream"

// LastEventIDHeader carries StreamQuery.LastEventID.
const LastEventIDHeader = "Last-Event-ID"

// StreamQuery is a standing query. Its window is always the Last stretch of the clock.
type StreamQuery struct {
	Query
	// AllParts has each label list every part, with its counts, and the totals.
	AllParts bool
	// LastEventID, if set, is the ID of the last label of an earlier stream. What has been missed since is sent as Late.
	LastEventID string
}

// Values returns the query as URL parameters.
func (q StreamQuery) Values() url.Values {
	v := q.Query.Values()
	if q.AllParts {
		v.Set("parts", "all")
	}
	return v
}

// ParseStreamQuery is the inverse of StreamQuery.Values.
func ParseStreamQuery(v url.Values) (q StreamQuery, err error) {
	rest := url.Values{}
	for name, values := range v {
		switch {
		case len(values) != 1:
			rest[name] = values
		case name == "parts":
			q.AllParts, err = true, only("all", values[0])
		case name == "format":
			err = only("json", values[0])
		default:
			rest[name] = values
		}
		if err != nil {
			return q, fmt.Errorf("%s=%s: %w", name, values[0], err)
		}
	}
	switch {
	case !v.Has("last"):
		return q, errors.New("a stream's window moves with the clock: give last, such as last=10m, and neither from nor to")
	case v.Has("require"):
		return q, errors.New("a stream's label changes as it goes, so it takes no require: read its label events")
	}
	q.Query, err = ParseQuery(rest)
	return q, err
}

// The names of a stream's server-sent events.
const (
	AnswerEvent = "answer"
	ChangeEvent = "change"
	LabelEvent  = "label"
)

// Event is one event of a stream. Exactly one of Answer, Change and Label is set.
type Event struct {
	// Answer comes first, and again after a break. It replaces all that went before.
	Answer *Answer
	Change *Change
	Label  *Labeling
	// Broke comes with an Answer after a break. The Go client says in it why the stream left
	// its server, and then why each further try failed, up to the first ten.
	Broke []string `json:",omitempty"`
}

// Entries are an answer's three lists, in an answer's order.
type Entries struct {
	Gaps     []Gap     `json:"gaps"`
	Pending  []Pending `json:"pending"`
	Readings []Reading `json:"readings"`
}

// Len counts the entries of all three lists.
func (e *Entries) Len() int { return len(e.Gaps) + len(e.Pending) + len(e.Readings) }

// BandsOf returns the gaps in range that have only a band, as news for a reader whose window may pass them.
func BandsOf(gaps []Gap) (bands []Pending) {
	for _, g := range gaps {
		if g.Band != nil && g.Value == nil && !g.OutOfRange {
			bands = append(bands, Pending{Sensor: g.Sensor, Subregion: g.Subregion, Time: g.From, Band: *g.Band, KM: g.KM})
		}
	}
	return bands
}

// Change is the entries that are new, and those that no longer stand. An entry
// that has altered is in both, so Gone is taken away first.
type Change struct {
	Entries
	Gone Entries `json:"gone"`
	// Late has the readings, and as Pending the bands, that arrived after the window had passed
	// them. After a break it also has what the window passed meanwhile, with the other Gaps.
	// They are no part of the answer, and one may come twice.
	Late *Entries `json:"late,omitempty"`
}

// Labeling says that the events so far add up to an answer that keeps every
// promise for a query sent at Asked.
type Labeling struct {
	Label     Label `json:"label"`
	Watermark Time  `json:"watermark"`
	From      Time  `json:"from"`
	// To is Asked, or the time of a newer entry that has been sent already.
	To    Time `json:"to"`
	Asked Time `json:"asked"`
	// Subregions are the parts that are not Complete, or with AllParts all of them.
	Subregions []Part `json:"subregions"`
	// Retired has, by subregion, the Retired count of each part that has one and is not listed.
	Retired map[int]int `json:"retired,omitempty"`
	// Totals is nil without AllParts.
	Totals *Totals `json:"totals,omitempty"`
	// Degraded says that this control process has lost most of its storage
	// nodes, so another may know better.
	Degraded bool `json:"degraded,omitempty"`
	// Doubts ranks two degraded streams, as DoubtsHeader does two lists.
	Doubts Doubts `json:"doubts,omitempty"`
	// Missed, if set, is what the reader must query, since the stream cannot vouch for having sent it.
	Missed *Missed `json:"missed,omitempty"`
	// Resuming says that more of what the reader missed in its break is still to come.
	Resuming bool `json:"resuming,omitempty"`
	// ID is that of the event. Any replica takes it as a LastEventID.
	ID string `json:"-"`
}
