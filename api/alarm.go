package api

// AlarmKind says what an alarm is about.
type AlarmKind string

// The kinds of alarm.
const (
	Misbehaviour AlarmKind = "misbehaviour"
	Silence      AlarmKind = "silence"
	NodeDown     AlarmKind = "node-down"
	ControlDown  AlarmKind = "control-down"
	Clock        AlarmKind = "clock"
	Disk         AlarmKind = "disk"
)

// AlarmKinds lists every kind.
var AlarmKinds = []AlarmKind{Misbehaviour, Silence, NodeDown, ControlDown, Clock, Disk}

// Alarm is one incident. Suspects read "storage 2" or "sensor 8123"; Proven
// lists those against whom there is signed evidence.
type Alarm struct {
	ID           string    `json:"id"`
	Kind         AlarmKind `json:"kind"`
	Subregions   []int     `json:"subregions"`
	Opened       Time      `json:"opened"`
	Closed       *Time     `json:"closed"`
	Suspects     []string  `json:"suspects"`
	Proven       []string  `json:"proven"`
	Reason       string    `json:"reason"`
	Acknowledged *Action   `json:"acknowledged"`
	// Includes has the id of any alarm that has merged into this one.
	Includes []string `json:"includes,omitempty"`
}
