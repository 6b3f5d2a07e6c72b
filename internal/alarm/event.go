package alarm

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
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
	// First and Last say that an isolation is in that subregion of its shard.
	First, Last bool `cbor:",omitempty"`
	Extent
}

// Extent is how bad a finding is. Either field may be left at zero.
type Extent struct {
	// Level is a rank, and Size a count of things.
	Level, Size int `cbor:",omitempty"`
}

// The levels of a node-down alarm. One that goes from impaired to down asks again.
const (
	LevelImpaired = iota + 1
	LevelDown
)

// exceeds reports whether the trouble is markedly worse than before: of a
// higher level, or larger by a quarter and by at least three.
func (e Extent) exceeds(before Extent) bool {
	return e.Level > before.Level || e.Size >= before.Size+max(3, before.Size/4)
}

// least returns the lesser of each field.
func (e Extent) least(o Extent) Extent { return Extent{min(e.Level, o.Level), min(e.Size, o.Size)} }

// Ask is one call for an operator's attention: a cause that began, grew markedly, or brought something new.
type Ask struct {
	At    roster.Time
	Cause string `cbor:",omitempty"`
	// Round is its Raise's.
	Round int `cbor:",omitempty"`
	Extent
	// Shows is what a danger's Raise asked about.
	Shows []danger.Ask `cbor:",omitempty"`
}

// reminds reports whether a danger's ask had nothing new.
func (a Ask) reminds() bool {
	return a.Shows != nil && !slices.ContainsFunc(a.Shows, func(shown danger.Ask) bool { return !shown.Reminder })
}

// Step is what an Event does.
type Step uint8

// The steps. They are stored, so their numbers are fixed.
const (
	Raise Step = iota + 1
	End
	Acknowledge
	Clear
	// Amend gives a danger a graver peak, which arrived late. It changes nothing else.
	Amend
	// Withdraw undoes the Acknowledge or Clear that has the same Action.
	Withdraw
	// Earlier releases recorded steps 7 and 8, which change nothing that is shown.
	_
	_
	// Redate moves the events of every kind that have the dates Ahead to just after its own.
	Redate
)

// Event is one thing that happened to a subregion's alarm of one kind. It is a
// stored format, in which the embedded fields count as its own.
type Event struct {
	At   roster.Time
	Step Step
	Finding
	// Number is set on a Raise that opened an episode, as far as its writer knew.
	Number int `cbor:",omitempty"`
	// Continues is set on a Raise that its writer took for part of an open episode. Records that it lacked may make it the first of another.
	Continues bool `cbor:",omitempty"`
	// Round is set on a Raise that asks for attention again, though it may be no graver. It is above any that its writer knew of.
	Round int `cbor:",omitempty"`

	// A Raise puts readings from Since to Until in doubt. An Until of 0 means
	// for as long as the cause lasts.
	Since, Until     roster.Time    `cbor:",omitempty"`
	Suspects, Proven []message.Name `cbor:",omitempty"`
	// Deed is when the Proven last cheated, if the proof is of something past.
	Deed roster.Time `cbor:",omitempty"`
	// Weights is as in api.Alarm, and replaces any earlier ones.
	Weights map[message.Name]float64 `cbor:",omitempty"`

	// Stretches names those that hold the subregion. Measure and During go with a danger.
	Stretches []string `cbor:",omitempty"`
	Measure   *Measure `cbor:",omitempty"`
	During    Span     `cbor:",omitzero"`
	// MarksPartly says that the alarm's notices have PartlyIn from this event on. Earlier releases' keep their words.
	MarksPartly bool `cbor:",omitempty"`
	// Asks is what a danger's Raise asks about, and may cover later readings. Earlier releases recorded none.
	Asks []danger.Ask `cbor:",omitempty"`

	// Ahead is a Redate's, ascending.
	Ahead []roster.Time `cbor:",omitempty"`

	// Bystanders is set on the Raise that opens a silence. It has the sensors around that had been silent for too long to be of its cluster.
	Bystanders []int `cbor:",omitempty"`

	// Dead is set on a silence's Raise. It has the sensors that were lost while their node listened and their path stayed clear.
	Dead []int `cbor:",omitempty"`

	// Newly is set on a Raise by which a silence asks for a further cluster. It says where that is, and stays in the reason until the next.
	Newly string `cbor:",omitempty"`

	// Of is when the episode that an operator acts on was opened, and Shown is
	// what it had asked by then. Without Shown, the action covers every earlier ask.
	Of     roster.Time `cbor:",omitempty"`
	Shown  []Ask       `cbor:",omitempty"`
	Action *api.Action `cbor:",omitempty"`
	// OnlyShown says that a Clear is a mere acknowledgement if the episode has asked for more than was shown.
	OnlyShown bool `cbor:",omitempty"`
	// UntilEnd says that a Clear holds until an End of its trouble. Earlier releases recorded none after a Clear.
	UntilEnd bool `cbor:",omitempty"`
	// AndReminders says that the action also covers the reminders from before the asks that it lists whole, if those are as many as it may.
	AndReminders bool `cbor:",omitempty"`
	// ForEarlier marks an event that release 0.6.0 recorded only for 0.5.0 to read. It is never applied.
	ForEarlier bool `cbor:",omitempty"`
}

// covers reports whether an operator's action answers an ask. It compares
// contents, since the replica that took the action may not have known of every
// earlier ask, or may have known the same one by another time.
func (ev *Event) covers(ask Ask) bool {
	if n := len(ev.Shown); ev.AndReminders && n >= listedWhole && ask.reminds() && ask.At <= ev.Shown[n-listedWhole].At {
		return true
	}
	return ask.At <= ev.At && (len(ev.Shown) == 0 || slices.ContainsFunc(ev.Shown, func(shown Ask) bool { return shown.tells(ask) }))
}
