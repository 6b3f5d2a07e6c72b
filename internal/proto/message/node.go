package message

import (
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// Operator is the role in the certificates of a person's tools, which only the root can make.
const Operator Role = "operator"

// Process returns the name by which revisions know the process.
func (a Addr) Process() revision.Process {
	return revision.Process{Role: string(a.Role), Index: a.Index}
}

// Node is a storage or control state machine, as its host drives it. The host
// reads Due again after each call, and calls Tick once that time has come.
type Node interface {
	Receive(now roster.Time, from Addr, m *Message)
	// Synced says that the writes before the disk's Sync(ticket) are durable.
	Synced(now roster.Time, ticket uint64)
	Tick(now roster.Time)
	Due() roster.Time
}
