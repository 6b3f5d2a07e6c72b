package alarm

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Isolation is the kind of episode in which a control process cannot reach most of its
// storage nodes. Operators see it as node-down, but it never takes in the outage of one of those nodes.
const Isolation api.AlarmKind = "isolation"

// Finding is trouble that a process sees now.
type Finding struct {
	Kind api.AlarmKind
	// Cause tells apart the things that keep one alarm open: an End ends only
	// the Raise of the same cause.
	Cause  string `cbor:",omitempty"`
	Reason string `cbor:",omitempty"`
	// Name is that of a danger's rule, whose contents are its Cause. Earlier releases had the name for the Cause.
	Name string `cbor:",omitempty"`
	// Process is set if the trouble is a control process's own, such as
	// "control 1". The subregion then only keeps the record.
	Process string `cbor:",omitempty"`
	// KM is zero unless the trouble has a place within the subregion.
	KM api.KMRange `cbor:",omitzero"`
	// Sequel marks the aftermath of what an open episode has shown. It keeps that open, and asks nothing.
	Sequel bool `cbor:",omitempty"`
	// Carried says that alarming readings of a subregion whose node is out still come along the levee.
	Carried bool `cbor:",omitempty"`
	// Class is a danger's measure and direction, such as "pressure above". Earlier releases recorded none.
	Class string `cbor:",omitempty"`
	// Cells has those of a danger or a silence, and Along is the subregion that they divide. Any other trouble is one cell, whose step is its Level.
	Cells cell.Steps  `cbor:",omitempty"`
	Along api.KMRange `cbor:",omitzero"`
	Extent
}

// Extent is how bad a finding is. Either field may be left at zero.
type Extent struct {
	// Level is a rank, and Size a count of things.
	Level, Size int `cbor:",omitempty"`
}

// The levels of a node-down alarm. One that goes from impaired to down asks again. So does a control-down alarm once a whole shard is down.
const (
	LevelImpaired = iota + 1
	LevelDown
)

// exceeds reports whether the trouble is markedly worse than before: of a
// higher level, or larger by a quarter and by at least three.
func (e Extent) exceeds(before Extent) bool {
	return e.Level > before.Level || e.Size >= before.Size+max(3, before.Size/4)
}

// Shown is a row of cells as an operator saw it. It is a stored format.
//
// Release 0.6.0 listed its asks in this form, with no Cells. No row has the name of one of its causes, so that release takes ours to cover nothing.
type Shown struct {
	// At is the row's generation, and Cause its name.
	At       roster.Time
	Cause    string      `cbor:",omitempty"`
	Cells    cell.Steps  `cbor:",omitempty"`
	Reminded roster.Time `cbor:",omitempty"`
}

// Step is what an Event does.
type Step uint8

// The steps. They are stored, so their numbers are fixed.
const (
	Raise Step = iota + 1
	End
	Acknowledge
	Clear
	// Amend gives an episode a graver peak, further cells, higher steps, a reminder or calm cells. It opens and closes no episode.
	Amend
	// Withdraw undoes the Acknowledge or Clear that has the same Action.
	Withdraw
	// Earlier releases recorded steps 7 and 8, which change nothing that is shown.
	_
	_
	// Redate moves the events of every kind that have the dates Ahead to just after its own.
	Redate
	// handOver is never stored. It closes an episode whose trouble goes on in the alarm of a new block.
	handOver
)

// Event is one thing that happened to a subregion's alarm of one kind. It is a
// stored format, in which the embedded fields count as its own.
type Event struct {
	At   roster.Time
	Step Step
	Finding
	// Home is set on a Raise. It names the alarm that its writer took the episode to be in.
	Home Home `cbor:",omitzero"`
	// Eased is set on a silence's Raise once half of its sensors have been heard again or retired. Its steps then fall to the Finding's.
	Eased bool `cbor:",omitempty"`
	// Renewal is set on a danger's Raise that only renews its words. Its Cells are those that its writer had open, so they open none that has closed.
	Renewal bool `cbor:",omitempty"`
	// Calm is set on an Amend. It has the cells that close, in the row of the Finding's class and level.
	Calm cell.Steps `cbor:",omitempty"`
	// Reminder is when one fell due. It is set on an Amend, or on the Raise of a late danger that has lasted until then.
	Reminder roster.Time `cbor:",omitempty"`

	// Earlier releases set Number on a Raise that opened an episode, and Round on one that asked again.
	// Continues is set on a Raise that its writer took for part of an episode that they had opened.
	Number, Round int  `cbor:",omitempty"`
	Continues     bool `cbor:",omitempty"`

	// A Raise puts readings from Since to Until in doubt. An Until of 0 means
	// for as long as the cause lasts.
	Since, Until     roster.Time    `cbor:",omitempty"`
	Suspects, Proven []message.Name `cbor:",omitempty"`
	// Deed is when the Proven last cheated, if the proof is of something past.
	Deed roster.Time `cbor:",omitempty"`
	// Weights is as in api.Alarm, and replaces any earlier ones.
	Weights Weights `cbor:",omitzero"`

	// Stretches names those that hold the subregion. Measure and During go with a danger.
	Stretches []string `cbor:",omitempty"`
	Measure   *Measure `cbor:",omitempty"`
	During    Span     `cbor:",omitzero"`

	// Ahead is a Redate's, ascending.
	Ahead []roster.Time `cbor:",omitempty"`

	// Bystanders is set on the Raise that opens a silence. It has the sensors around that had been silent for too long to be of its cluster.
	Bystanders []int `cbor:",omitempty"`

	// Dead is set on a silence's Raise. It has the sensors that were lost while their node listened and their path stayed clear.
	Dead []int `cbor:",omitempty"`

	// Of is when the episode that an operator acts on was opened, and Shown is
	// its rows as they were seen. Without Shown, the action covers them all.
	Of     roster.Time `cbor:",omitempty"`
	Shown  []Shown     `cbor:",omitempty"`
	Action *api.Action `cbor:",omitempty"`
	// OnlyShown says that a Clear is a mere acknowledgement if the episode has asked for more than was shown.
	OnlyShown bool `cbor:",omitempty"`
	// UntilEnd says that a Clear holds until an End of its trouble. Earlier releases recorded none after a Clear.
	UntilEnd bool `cbor:",omitempty"`
	// ForEarlier marks an event that release 0.6.0 recorded only for 0.5.0 to read. It is never applied.
	ForEarlier bool `cbor:",omitempty"`
}
