package api

// The verbs of operators' actions.
const (
	// These are done to an alarm.
	VerbAck   = "ack"
	VerbClear = "clear"
	// These are done to a sensor.
	VerbRetire = "retire"
	VerbEnroll = "enroll"
	VerbRevoke = "revoke"
	// VerbWithdraw undoes an ack, a clear or a retirement whose token had been revoked elsewhere.
	VerbWithdraw = "withdraw"
	// These are done to a process.
	VerbRekey = "rekey"
	VerbMove  = "move"
	// These are done to a machine.
	VerbAddHost    = "add-host"
	VerbChangeHost = "change-host"
	VerbRemoveHost = "remove-host"
	// These are done to a token.
	VerbSettings = "settings"
	VerbGrow     = "grow"

	VerbAddToken    = "add-token"
	VerbRevokeToken = "revoke-token"
	VerbRotateToken = "rotate-token"
	// VerbReplaceRoot replaces the root, and ends every token.
	VerbReplaceRoot = "replace-root"
	// VerbRules replaces the danger rules, and VerbNote only adds to the log.
	VerbRules = "rules"
	VerbNote  = "note"
	// VerbInstruments declares, changes or removes instruments.
	VerbInstruments = "instruments"
)

// Action is something that an operator did.
type Action struct {
	At Time `json:"at"`
	// What is one of the verbs above.
	What string `json:"what"`
	// Subject is an alarm's id, "sensor 8123", or what a note is about.
	Subject string `json:"subject"`
	By      string `json:"by"`
	Comment string `json:"comment"`
	// Revision is its number, if it changed the network's keys, tokens or machines.
	Revision uint64 `json:"revision,omitempty"`
	// RequestID is that of its Note.
	RequestID string `json:"request_id,omitempty"`
	// Kept is the id of the answer that was to be kept with it, if any.
	Kept string `json:"kept,omitempty"`
	// Pending is set in the operator log while the action is in force but unconfirmed. It may then be lost with one disk.
	Pending bool `json:"pending,omitempty"`
	// AwaitsStorage is set in the reply to an action that is in force and on two control disks, but on no storage node, since storage is out.
	// It goes on to storage by itself. Until then it can be missing, with no mark, if both of those disks fail or go back in time.
	AwaitsStorage bool `json:"awaits_storage,omitempty"`
	// DateUnconfirmed is set in the reply if no sensor's report has confirmed the servers' clocks since they started or jumped.
	// They may all be wrong together, and At with them.
	DateUnconfirmed bool `json:"date_unconfirmed,omitempty"`
}

// The states of a storage node.
const (
	StateUp         = "up"
	StateDown       = "down"
	StateCatchingUp = "catching-up"
	StateImpaired   = "impaired"
	// StateUnknown means that no control process could tell.
	StateUnknown = "unknown"
)

// Node is a storage node and its subregion as one control process sees them.
type Node struct {
	Subregion int `json:"subregion"`
	// State is one of the states above. Reason explains all but StateUp.
	State       string `json:"state"`
	Reason      string `json:"reason,omitempty"`
	Incarnation string `json:"incarnation"`
	// Audited is the time up to which the node has signed for its rows.
	Audited Time `json:"audited"`
	// Newest is when the subregion's newest delivered reading was taken, if within about an hour.
	Newest *Time `json:"newest,omitempty"`
	// OriginalsFrom is about when the oldest reading was taken whose original report
	// is still kept. Older ones are sealed. It is nil until some have been.
	OriginalsFrom *Time `json:"originals_from,omitempty"`
	// Copies is how many storage nodes that are up hold the subregion's log and segments.
	Copies int `json:"copies"`
	// Challenges and Inquiries count what this control process has sent the
	// node; inquiries include challenges and audits.
	Challenges int `json:"challenges"`
	Inquiries  int `json:"inquiries"`
	// Dropped adds up Sensor.Dropped for the sensors whose home is the subregion.
	Dropped int `json:"dropped,omitempty"`
	Vitals
}

// The states of a sensor.
const (
	SensorReporting = "reporting"
	SensorSilent    = "silent"
	SensorRetired   = "retired"
	SensorRevoked   = "revoked"
	SensorSpare     = "spare"
	// AnySensor is no state. As a filter it stands for all of them.
	AnySensor = "any"
)

// Sensor is a sensor as the control center last heard it.
type Sensor struct {
	Sensor int    `json:"sensor"`
	Kind   string `json:"kind"`
	// State is one of the states above.
	State string `json:"state"`
	// Unheard marks a silent sensor that may well work: storage near it is out, or was until lately.
	Unheard   bool  `json:"unheard,omitempty"`
	Home      int   `json:"home"`
	Subregion int   `json:"subregion"`
	LastHeard *Time `json:"last_heard"`
	// X is in metres along the levee and Y across it.
	X float64 `json:"x"`
	Y float64 `json:"y"`
	// Placed is false if the sensor was last heard only by a digest, which gives no place, or never. X and Y are then guesses.
	Placed bool `json:"placed"`
	// Dropped is how many readings it has ever let go of with no receipt, by its own word, because its flash was full.
	Dropped int `json:"dropped,omitempty"`
}

// Evidence is what the control center holds about one missing or withheld reading.
type Evidence struct {
	Sensor    int  `json:"sensor"`
	Subregion int  `json:"subregion"`
	Time      Time `json:"time"`
	// Band is nil if no such reading is known. Value is known if it was withheld.
	Band  *Band    `json:"band,omitempty"`
	Value *float64 `json:"value,omitempty"`
	// Witnesses carried its digest.
	Witnesses []int `json:"witnesses"`
	// Replies are signed statements that lack the reading.
	Replies []Reply `json:"replies"`
	// Batch is the signed batch that holds a withheld reading.
	Batch []byte `json:"batch,omitempty"`
	// Others are the further versions that the sensor gave of the same slot.
	Others []Evidence `json:"others,omitempty"`
}

// Reply is a storage node's signed statement about the window From < time <= To.
type Reply struct {
	Node        int    `json:"node"`
	Incarnation string `json:"incarnation"`
	// Challenge is false for the reply to an audit or range query.
	Challenge bool   `json:"challenge"`
	From      Time   `json:"from"`
	To        Time   `json:"to"`
	Rows      int    `json:"rows"`
	Signed    []byte `json:"signed"`
}
