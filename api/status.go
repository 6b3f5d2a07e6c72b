package api

// Status is the network's settings and the state of its storage nodes.
type Status struct {
	// Control is the index of the control process that answered. If a gateway did, it is -1, and Gateway has that one's number.
	Control int  `json:"control"`
	Gateway *int `json:"gateway,omitempty"`
	// Vitals are that process's own.
	Vitals
	// Linkless says that most of its storage nodes have no link to that process itself. It may still answer through a replica.
	Linkless bool `json:"linkless,omitempty"`
	// Unlinked lists those of its storage nodes that have none, whichever subregions were asked for.
	Unlinked []int `json:"unlinked,omitempty"`
	// Role is "operator" or "viewer": what the request's token may do.
	Role string `json:"role"`
	// TokenName is that of the request's token, if it has one. The operator log records it.
	TokenName string `json:"token_name,omitempty"`
	// TokenDistrict is the district that the token is limited to, and TokenExpires when it ends, if it is or does.
	TokenDistrict string `json:"token_district,omitempty"`
	TokenExpires  Time   `json:"token_expires,omitempty"`
	Now           Time   `json:"now"`
	// Watermark is Now less the lag: the oldest that an answer can have.
	Watermark Time        `json:"watermark"`
	Start     Time        `json:"start"`
	Clock     ClockStatus `json:"clock"`

	Subregions    int     `json:"subregions"`
	Sensors       int     `json:"sensors"`
	PeriodSeconds float64 `json:"period_seconds"`
	// Length and Width are a subregion's, in metres.
	Length float64 `json:"length"`
	Width  float64 `json:"width"`
	// Limits has the alarm limits of each kind.
	Limits map[string]Limits `json:"limits"`
	// Edition is that of the Settings. The stretches, districts and map change only when it does.
	Edition int `json:"edition"`
	// Stretches are the named ones.
	Stretches Stretches `json:"stretches"`
	Districts Districts `json:"districts"`

	// Nodes has every subregion that was asked for. The state is "unknown"
	// where no control process of its shard could be reached.
	Nodes []Node `json:"nodes"`
	// Controls has the control processes of those subregions' shards, and of the shards beside the one that answered.
	Controls []Control `json:"controls"`
	// Gateways has them all, unless a control process has answered about its own shard and those beside it.
	Gateways []Gateway `json:"gateways,omitempty"`
	// OnStandby lists the shards of the network whose standbys are awake. NoStandbyLeft adds those, among the shards of Controls, whose standbys are down.
	OnStandby     []int `json:"on_standby,omitempty"`
	NoStandbyLeft []int `json:"no_standby_left,omitempty"`
	// Webhook is nil if there is none.
	Webhook *Webhook `json:"webhook,omitempty"`

	// ByDistrict and ControlStates are set in the short form. That has no Stretches or Districts, and only the Nodes and Controls that need attention.
	ByDistrict    []DistrictStatus     `json:"by_district,omitempty"`
	ControlStates map[ControlState]int `json:"control_states,omitempty"`
}

// ClockStatus is how a control process's clock compares with the sensors' and
// the other servers'. Unless it is in step, the process answers no queries.
type ClockStatus struct {
	// State is "in-step", "slow", "fast" or "unchecked". Reason explains all but the first.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// OffsetSeconds is about how far a slow or fast clock is ahead, and otherwise 0.
	OffsetSeconds float64 `json:"offset_seconds"`
}

// Limits says that values below Low or above High are alarming. Nil is no limit.
type Limits struct {
	Low  *float64 `json:"low"`
	High *float64 `json:"high"`
}

// Overview is an Answer with each subregion's entries counted, not listed.
type Overview struct {
	Label     Label `json:"label"`
	Watermark Time  `json:"watermark"`
	From      Time  `json:"from"`
	To        Time  `json:"to"`
	Started   Time  `json:"started"`
	Heading
	Subregions []Summary `json:"subregions"`
}

// Summary is one subregion's share of an Overview.
type Summary struct {
	Part
	Readings int `json:"readings"`
	Pending  int `json:"pending"`
	Gaps     int `json:"gaps"`
	// BandedGaps is the gaps whose band shows that the reading may be in range.
	BandedGaps int `json:"banded_gaps"`
	// Recovered is the BandedGaps that are among the Readings too.
	Recovered int `json:"recovered"`
	// Highest, Lowest and Newest are over the readings, and nil if there are none.
	Highest *float64 `json:"highest"`
	Lowest  *float64 `json:"lowest"`
	Newest  *Time    `json:"newest"`
}

// Alarms is the reply of /v1/alarms.
type Alarms struct {
	Alarms []Alarm `json:"alarms"`
	// More is set if this is a page, and not the last.
	More *More `json:"more,omitempty"`
	// ByDistrict is set in the short form, whose Alarms are only the gravest of those that are open.
	ByDistrict []DistrictAlarms `json:"by_district,omitempty"`
	Coverage
}

// Sensors is the reply of /v1/sensors.
type Sensors struct {
	Sensors []Sensor `json:"sensors"`
	Coverage
}

// Actions is the reply of /v1/actions: the operator log, oldest first.
type Actions struct {
	Actions []Action `json:"actions"`
	// More is set if this is a page, and not the last.
	More *More `json:"more,omitempty"`
	Coverage
}

// Coverage says what a list may lack.
type Coverage struct {
	// Unreachable is the subregions whose control processes did not answer, or cannot read a process that may have more of their records.
	Unreachable []int `json:"unreachable,omitempty"`
}

// Note is the body of an operator's request.
type Note struct {
	// By is the operator's name, as they give it. A named token's name takes its place.
	By      string `json:"by"`
	Comment string `json:"comment"`
	// RequestID, if given, makes the request safe to repeat at any control process: the log shows it once.
	RequestID string `json:"request_id,omitempty"`
}
