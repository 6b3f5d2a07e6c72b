package peer

import "strings"

const (
	// Prefix begins the path of every call between servers.
	Prefix = "/shard/"
	// ExchangePath is where revisions are exchanged, in notes of up to MaxRevisions bytes.
	ExchangePath = Prefix + "revisions"
	MaxRevisions = 4 << 20
	// ReissuesPath is where a gateway whose pass is from before a rekey is told the rekeys and moves.
	ReissuesPath = Prefix + "reissues"
)

// Orders are the calls that carry out an operator's action. They are guarded against a stall as the action itself is.
var Orders = []string{"alarm-action", "sensor-action", "revoke", "note"}

// callName returns the name of the call that a path with its parameters makes.
func callName(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, Prefix), "?")
	return name
}
