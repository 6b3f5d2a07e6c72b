package api

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// AlarmKind says what an alarm is about.
type AlarmKind string

// The kinds of alarm.
const (
	Danger       AlarmKind = "danger"
	Misbehaviour AlarmKind = "misbehaviour"
	Silence      AlarmKind = "silence"
	NodeDown     AlarmKind = "node-down"
	ControlDown  AlarmKind = "control-down"
	Clock        AlarmKind = "clock"
	Disk         AlarmKind = "disk"
	Certificate  AlarmKind = "certificate"
	// InstrumentLimit is for an instrument whose reading passes one of its limits, and InstrumentSilent for one that is overdue.
	InstrumentLimit  AlarmKind = "instrument-limit"
	InstrumentSilent AlarmKind = "instrument-silent"
)

// AlarmKinds lists every kind.
var AlarmKinds = []AlarmKind{Danger, Misbehaviour, Silence, NodeDown, ControlDown, Clock, Disk, Certificate, InstrumentLimit, InstrumentSilent}

// Alarm is the trouble of one kind in one block of the levee. Suspects read "storage 2" or "sensor 8123"; Proven
// lists those against whom there is signed evidence.
type Alarm struct {
	ID   string    `json:"id"`
	Kind AlarmKind `json:"kind"`
	// Version rises with each record of the alarm. Replicas that have the same records give the same.
	Version int `json:"version,omitempty"`
	// District is the one that its block lay in, if any.
	District string `json:"district,omitempty"`
	// Subregions and Processes, such as "control 1", are where the trouble is
	// now. Once the alarm has closed, they are wherever it was.
	Subregions []int    `json:"subregions"`
	Processes  []string `json:"processes"`
	// Affected is every subregion that the alarm has covered, recovered or not.
	Affected []int `json:"affected"`
	// PartlyIn names those of its Stretches that hold only some of its Subregions.
	PartlyIn []string `json:"partly_in,omitempty"`
	// Stretches names those that hold any of its Subregions. KM is the length of levee, if more is known than the subregions.
	Stretches []string `json:"stretches,omitempty"`
	KM        *KMRange `json:"km,omitempty"`
	Opened    Time     `json:"opened"`
	// Raised is when the alarm last asked for attention: it opened, spread, grew or reminded.
	Raised Time `json:"raised"`
	// Asks is opaque, and names for Shown the cells as they are listed.
	Asks     string   `json:"asks,omitempty"`
	Closed   *Time    `json:"closed"`
	Suspects []string `json:"suspects"`
	Proven   []string `json:"proven"`
	// Weights is the probability that each suspect is a culprit, and the same for
	// others against whom there is too little to name them. A proven one has 1.
	Weights map[string]float64 `json:"weights,omitempty"`
	// Reason says briefly how bad it is. Detail has the figures behind that, and what else is known.
	Reason string `json:"reason"`
	Detail string `json:"detail,omitempty"`
	// Step is the worst of its cells' steps, and Cells has those of a danger or a silence, from the west.
	Step  int       `json:"step,omitempty"`
	Cells []CellRun `json:"cells,omitempty"`
	// Acknowledged is the latest acknowledgement, or nil if the alarm holds
	// anything that none has covered. Acknowledgements has them all, oldest first.
	Acknowledged     *Action  `json:"acknowledged"`
	Acknowledgements []Action `json:"acknowledgements"`
	// Includes has its other ids. Two replicas may have opened it under two, and earlier releases merged alarms.
	Includes []string `json:"includes,omitempty"`
	Severity
	Whereabouts
}

// CellRun is some cells side by side that are in one state. A cell is about 100 m.
type CellRun struct {
	KM KMRange `json:"km"`
	// Level is a danger's. It is empty for cells that have closed, which are listed only while they ask.
	Level Level `json:"level,omitempty"`
	// Step counts the halves of a danger's limit by which three sensors have passed that, or its silent sensors in threes.
	Step int `json:"step"`
	// Asks says that no acknowledgement covers them.
	Asks bool `json:"asks,omitempty"`
	// Unplaced says that the run is whole subregions, in which the trouble may lie anywhere.
	Unplaced bool `json:"unplaced,omitempty"`
}

// Headline is the first of an alarm's two lines, and says what, where and since when. The second is its Reason.
func (a *Alarm) Headline() string {
	since := a.Opened
	if a.Late && a.During != nil {
		since = a.During.From
	}
	return a.Title() + " in " + a.Place() + ", since " + since.UTC().Format(time.DateTime) + " UTC"
}

// Title is the alarm's kind, with its level if it has one.
func (a *Alarm) Title() string {
	switch {
	case a.Level == "":
		return string(a.Kind)
	case a.Late:
		return string(a.Kind) + " (" + string(a.Level) + ", late)"
	}
	return string(a.Kind) + " (" + string(a.Level) + ")"
}

// CompareGravity returns a positive number if a is graver than b. A danger or an instrument's limit is graver than a silence, and that than any other kind.
// Then the level decides, and then the step.
func CompareGravity(a, b *Alarm) int {
	class := func(a *Alarm) int {
		switch {
		case a.Level == LevelAction:
			return 3
		case a.Kind == Danger, a.Kind == InstrumentLimit:
			return 2
		case a.Kind == Silence:
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(class(a), class(b)), cmp.Compare(a.Step, b.Step))
}

// CompareUrgency puts an open alarm above a closed one, then one that asks above one that has been acknowledged, and then the graver.
func CompareUrgency(a, b *Alarm) int {
	rank := func(a *Alarm) int {
		switch {
		case a.Closed != nil:
			return 0
		case a.Acknowledged != nil:
			return 1
		}
		return 2
	}
	if order := cmp.Compare(rank(a), rank(b)); order != 0 || a.Closed != nil {
		return order
	}
	return CompareGravity(a, b)
}

// Place says where the alarm is, such as "subregions 3-5 and control 1".
func (a *Alarm) Place() string {
	var places []string
	if len(a.Subregions) > 0 {
		places = append(places, Subregions(a.Subregions).Named(markPartly(a.Stretches, a.PartlyIn)))
	}
	text := strings.Join(append(places, a.Processes...), " and ")
	if a.KM != nil {
		text += ", km " + a.lengthsText()
	}
	return text + a.Words()
}

// Lengths returns the parts of the alarm's KM that have its cells, from the west. A block can have troubles that lie far apart.
func (a *Alarm) Lengths() (lengths []KMRange) {
	if a.KM == nil {
		return nil
	}
	for _, run := range slices.SortedFunc(slices.Values(a.Cells), func(a, b CellRun) int { return cmp.Compare(a.KM.From, b.KM.From) }) {
		if last := len(lengths) - 1; last >= 0 && run.KM.From <= lengths[last].To {
			lengths[last] = lengths[last].Join(run.KM)
		} else if a.KM.From < run.KM.To && run.KM.From <= a.KM.To {
			lengths = append(lengths, run.KM)
		}
	}
	if len(lengths) == 0 {
		return []KMRange{*a.KM}
	}
	lengths[0].From, lengths[len(lengths)-1].To = a.KM.From, a.KM.To
	return lengths
}

func (a *Alarm) lengthsText() string {
	const mostNamed = 3
	lengths := a.Lengths()
	if len(lengths) > mostNamed {
		return fmt.Sprintf("%v at %d places", a.KM, len(lengths))
	}
	var texts []string
	for _, km := range lengths {
		if km.From == km.To { // as for one instrument
			texts = append(texts, fmt.Sprint(km.From))
		} else {
			texts = append(texts, km.String())
		}
	}
	return strings.Join(texts, " and ")
}

// SubregionOfAlarm returns the one in which an alarm began, if its id is well formed.
func SubregionOfAlarm(id string) (subregion int, ok bool) {
	parts := strings.Split(id, "-") // its kind, which may have hyphens, the subregion and a number
	if len(parts) < 3 {
		return 0, false
	}
	subregion, err := strconv.Atoi(parts[len(parts)-2])
	return subregion, err == nil
}

// Shown is the state of an alarm that an operator saw: its Raised, Affected and
// Asks. An action then covers no more than that.
type Shown struct {
	Raised   Time  `json:"raised"`
	Affected []int `json:"affected"`
	// Without Asks, every ask up to Raised counts as seen, even one that the list lacked.
	Asks string `json:"asks,omitempty"`
}

// Shown returns the alarm's state, for an action that is to cover no more.
func (a *Alarm) Shown() Shown { return Shown{Raised: a.Raised, Affected: a.Affected, Asks: a.Asks} }

// AlarmNote is the body of a request about an alarm. Without Shown, the action
// covers the alarm as it is when the request arrives, and a clear is refused if that has AskedAgain.
type AlarmNote struct {
	Note
	Shown *Shown `json:"shown,omitempty"`
}

// AlarmAction is the reply to an AlarmNote.
type AlarmAction struct {
	Action
	// Alarm is what the action has covered, as it was just before. The reply has it only if the request had no Shown.
	Alarm *Alarm `json:"alarm,omitempty"`
}

// AskedAgain reports whether the alarm is open, and has asked for attention since it was last acknowledged.
func (a *Alarm) AskedAgain() bool {
	return a.Closed == nil && a.Acknowledged == nil && len(a.Acknowledgements) > 0
}

// The values of Notice.Event. After Opened, Spread, Grew and Proven the alarm wants an acknowledgement.
const (
	Opened = "opened"
	// Merged is no longer sent: an alarm that another takes in gets Closed.
	Merged = "merged"
	Spread = "spread"
	Grew   = "grew"
	Proven = "proven"
	// Eased says that some of its subregions or processes have recovered, or that its level has fallen.
	Eased        = "eased"
	Acknowledged = "acknowledged"
	Closed       = "closed"
)

// Notice is what the alarm webhook receives.
type Notice struct {
	// ID differs between networks. One id always comes with one body, from any control process.
	ID      string `json:"id"`
	Network string `json:"network"`
	// Shard is the one that has the alarm.
	Shard int    `json:"shard"`
	Event string `json:"event"`
	// Text is one line for people. It holds nothing that an operator wrote.
	Text string `json:"text"`
	// Alarm is as it was when the event was posted. Of two events about it, the one with the higher Version is the newer.
	Alarm Alarm `json:"alarm"`
	// EarlierAcknowledgements counts those that Alarm leaves out, so that an event of a long incident stays small. /v1/alarms has them all.
	EarlierAcknowledgements int `json:"earlier_acknowledgements,omitempty"`
	// Abridged is set if long texts and lists of names have been cut too, to stay under 20 KB.
	Abridged bool `json:"abridged,omitempty"`
	// OpenAlarms is set after a loss, when the end of an announced alarm may never be told. Alarm is then only a closed stand-in.
	OpenAlarms *OpenAlarms `json:"open_alarms,omitempty"`
	// OpenInShard takes its place in a network of several shards, and bears only on the alarms of this Shard.
	OpenInShard *OpenAlarms `json:"open_in_shard,omitempty"`
}

// OpenAlarms lists all of a network's or a shard's. An alarm that was last raised before AsOf, and is not among IDs, is closed.
type OpenAlarms struct {
	AsOf Time     `json:"as_of"`
	IDs  []string `json:"ids"`
}

// Webhook is how one control process's deliveries are going.
type Webhook struct {
	// Waiting counts the alarms that have news for a receiver, and Refused those that the
	// receiver has rejected since the process started.
	Waiting int `json:"waiting"`
	Refused int `json:"refused"`
	// Failure is why the latest attempt failed, if it did.
	Failure string `json:"failure,omitempty"`
}

// WebhookSecret is the key that signs the webhook's events, as Standard Webhooks libraries take it.
type WebhookSecret struct {
	Secret string `json:"secret"`
	// District is the one whose webhook it is for, or empty for the network's.
	District string `json:"district,omitempty"`
}

// ControlState says whether a control process can be asked.
type ControlState string

// The states of a control process.
const (
	ControlUp       ControlState = "up"
	ControlNotReady ControlState = "not-ready"
	ControlIsDown   ControlState = "down"
	ControlUnknown  ControlState = "unknown"
	// ControlAsleep is a standby that answers, and is not needed.
	ControlAsleep ControlState = "asleep"
)

// Control is a control process as another sees it. Reason explains any state but up and asleep.
type Control struct {
	Control int `json:"control"`
	// Shard is the one that it is a replica of, or the Standby of.
	Shard   int  `json:"shard"`
	Standby bool `json:"standby,omitempty"`
	// URL is where its API is, if that is known.
	URL    string       `json:"url,omitempty"`
	State  ControlState `json:"state"`
	Reason string       `json:"reason,omitempty"`
	// Troubles are known only of one that is up.
	Troubles Troubles `json:"troubles,omitempty"`
}
