package availability

import "example.com/levee/api"

// Reason is why a part is unavailable, or Available. Proofs store these
// numbers, so a new one goes at the end.
type Reason uint8

// The zero Reason is not Available: a check that never ran cannot earn a label.
const (
	Unchecked Reason = iota
	Available

	// The condition of a subregion's storage.
	NodeDown
	LogUnread
	Restarted
	RadioCut
	NoBackup
	DiskStalled

	// What stands in the way of one query.
	ClockWrong
	Expired
	AuditBehind
	HistoryUnread
	NoSlot
	BeforeStart
	AfterEnd
	BeforeAdded

	// OrdersUnread is a condition of storage.
	OrdersUnread
	// These stand in the way of one query.
	GrowthUndecided
	AfterBackup
	// LogWithheld is LogUnread, where the primary stands accused.
	LogWithheld
	// NearUnread stands in the way of one query.
	NearUnread
)

// State is how status shows a storage node.
type State string

// The states of a storage node.
const (
	Up         State = api.StateUp
	Down       State = api.StateDown
	CatchingUp State = api.StateCatchingUp
	Impaired   State = api.StateImpaired
	Unknown    State = api.StateUnknown
)

// reasons has each Reason's state and sentence. {n} stands for the subregion,
// and {expired} for the time up to which readings have expired.
var reasons = map[Reason]struct {
	state    State
	sentence string
}{
	Unchecked:     {Unknown, "nothing vouches for storage {n}"},
	Available:     {Up, ""},
	NodeDown:      {Down, "storage {n} is down or cut off"},
	LogUnread:     {CatchingUp, "storage {n} has more in its log than the audit has read"},
	LogWithheld:   {CatchingUp, "storage {n} is accused of cheating, and has not handed over batches that it says it has logged. Nobody can vouch for what they hold, so replace the node"},
	Restarted:     {CatchingUp, "storage {n} is catching up after a restart"},
	RadioCut:      {Impaired, "storage {n} reaches no sensor by radio"},
	NoBackup:      {Impaired, "storage {n} can reach no backup, so it acknowledges nothing"},
	DiskStalled:   {Impaired, "storage {n} cannot write to its disk"},
	OrdersUnread:  {Impaired, "a holder of subregion {n} has lost its disk while another and a control process are out of reach, so an enrolment may be unknown here"},
	ClockWrong:    {Unknown, "this control process's clock is out of step with the sensors, or none of them has been heard since it was set: ask another"},
	Expired:       {Up, "the window reaches into expired data: readings up to {expired} are no longer kept"},
	AuditBehind:   {CatchingUp, "the audit of storage {n} is behind"},
	HistoryUnread: {Up, "this control process has not yet read all the sealed history that bears on the window"},
	NearUnread:    {CatchingUp, "this control process was held up, and has yet to read the logs next to subregion {n}, where its silent sensors may have been heard"},
	NoSlot:        {Up, "the window has no slot at or before the watermark, so nothing in it is accounted for yet"},
	BeforeStart:   {Up, "the window ends before the network began: check its dates"},
	BeforeAdded:   {Unknown, "subregion {n} was added to the network later, and had not begun by then"},
	AfterEnd:      {Up, "the window reaches past the last period that this network can number"},

	AfterBackup:     {Up, "the window lies between a backup and its restore, when sensors may have been added or enrolled that nothing left knows of (a backup that 0.3.0 restored counts as of any time, until 'levee revisions date-backup')"},
	GrowthUndecided: {Impaired, "a 'levee grow' broke off, and a control process that is out of reach may have added subregions near subregion {n}: bring that process back, or replace it"},
}

// State returns the state of a storage node of which r is the worst that can be said.
func (r Reason) State() State { return reasons[r].state }
