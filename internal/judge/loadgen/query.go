package loadgen

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Class says which part of the Mix a query came from.
type Class string

// The classes.
const (
	Example    Class = "example"
	Varied     Class = "varied"
	Flood      Class = "flood"
	Everywhere Class = "everywhere"
	Watch      Class = "watch"
	Census     Class = "census"
	Narrow     Class = "narrow"
	Odd        Class = "odd"
	RollCall   Class = "roll-call"
)

// Asker says whose clients send a request. Each has clients of its own.
type Asker string

// The askers. Viewers have the viewers' token, and the others the operator's.
const (
	Staff   Asker = ""
	Viewers Asker = "viewers"
	Center  Asker = "center"
)

// Query is a range query and its Class. Its Subregions are ascending.
type Query struct {
	Class Class
	Asker Asker `json:",omitempty"`
	// Crowded says that it was due while a crowd was asking.
	Crowded bool `json:",omitempty"`
	api.Query
}

// Exchange is a query and what its client got: an Answer or an Error.
type Exchange struct {
	Query Query
	// Due is when the query should have been sent. Waits count from then.
	Due, Sent, Received roster.Time
	Answer              *api.Answer
	Error               string
	// Headers is nil if the answer did not come over HTTP.
	Headers *Headers
	// Label is set if the Answer is what a stream's events add up to.
	Label *api.Labeling
	// Server is the control process that took the query, if that is known.
	Server *int
	// GatewaySite is where the gateway stands that took it instead, if that is known.
	GatewaySite *int

	// room holds the Answer's rows, if it was played back.
	room *[]api.Reading
}

// Headers are an answer's Levee-Label and Levee-Watermark, and its status.
type Headers struct {
	Label, Watermark string
	Status           int
}

// Observation is what one control process showed an operator.
type Observation struct {
	// Short says that the lists were marked as perhaps lacking something. Only a story records those.
	Short bool
	// At is when the last of the replies arrived.
	At      roster.Time
	Control int
	Alarms  []api.Alarm
	Actions []api.Action
	Nodes   []api.Node
	Rules   []api.Rule
	// Stretch is the subregions that were asked about, or nil for all. Recordings store the name.
	Stretch *roster.Span
}

// Covers returns the subregions that were asked about, in a network of so many.
func (o *Observation) Covers(subregions int) roster.Span {
	if o.Stretch == nil {
		return roster.Span{Last: subregions - 1}
	}
	return *o.Stretch
}
