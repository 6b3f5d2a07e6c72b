package api

import (
	"fmt"
	"net/http"
)

// EraHeader, in a request, names the restore that made the client's cluster.json. The network that was backed up refuses it.
const EraHeader = "Levee-Era"

// The headers that every answer carries beside its body.
const (
	LabelHeader     = "Levee-Label"
	WatermarkHeader = "Levee-Watermark"
)

// ReadingsHeader has the number of readings in an answer that is sent as it is made.
const ReadingsHeader = "Levee-Readings"

// ProgressHeader, with any value, asks for the status 102 about ten times a second while a long query is being worked on.
const ProgressHeader = "Levee-Progress"

// UnsureHeader lists the subregions of which a backup may lack something that was confirmed when it began.
const UnsureHeader = "Levee-Unsure"

// ShardHeader has the number of the shard that a backup is of.
const ShardHeader = "Levee-Shard"

// BackupRevisions is the file in a backup's archive that has the process's Revisions, if it knows any.
const BackupRevisions = "revisions.json"

// DegradedHeader marks an unavailable answer from a control process that is cut off or cannot
// vouch for most of its subregions or may lack rows that a peer has, the alarms and actions of one that is cut off, and any reply
// from one whose clock is wrong or whose link is poor.
// The fault may be its own, so another replica may have a better answer.
const DegradedHeader = "Levee-Degraded"

// RoundTripHeader is the longest round trip, in milliseconds, from the control
// center to a storage node. An answer has it if that is across a backhaul, since
// every answer takes so long and a client should not give up on the server sooner.
const RoundTripHeader = "Levee-Round-Trip"

// LoadHeader asks a client to share its queries among a shard's replicas. With LoadLeading, it should
// leave this one out for a second, since the others wait for its probes. With LoadStarved it should
// do so for longer, since this one is being kept from running and another is not.
const LoadHeader, LoadBusy, LoadLeading, LoadStarved = "Levee-Load", "busy", "leading", "starved"

// OverloadProblem is the Type of a Problem that only too many requests have caused:
// this client's if the status is 429, or everyone's if it is 503.
const OverloadProblem = "urn:levee:overload"

// Problem is a refused request, as RFC 9457 describes it.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Detail names the cause and what to change.
	Detail string `json:"detail"`
	// Everywhere says that the shards themselves have refused a wide read, so to ask another server now only adds to their load.
	Everywhere bool `json:"everywhere,omitempty"`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status) }

// Temporary reports whether the same request may succeed later, or at another server.
func (p *Problem) Temporary() bool {
	return p.Status == http.StatusTooManyRequests || p.Status >= http.StatusInternalServerError
}

// BackupPieces is the body of a request for a store in pieces.
type BackupPieces struct {
	// Known is the SHA-256 of each piece that need not be sent, one after another.
	Known []byte `json:"known,omitempty"`
}
