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
	// Connected says that a link to a peer has come up, and Disconnected that it has since
	// broken. What was on its way in either direction is then lost.
	Connected(now roster.Time, peer Addr)
	Disconnected(now roster.Time, peer Addr)
	// Synced says that the writes before the disk's Sync(ticket) are durable.
	Synced(now roster.Time, ticket uint64)
	Tick(now roster.Time)
	Due() roster.Time
}

// StorageAddr names a subregion's storage node.
func StorageAddr(index int) Addr { return Addr{Role: Storage, Index: index} }

// ControlAddr names a control process.
func ControlAddr(index int) Addr { return Addr{Role: Control, Index: index} }

// GatewayAddr names a gateway.
func GatewayAddr(index int) Addr { return Addr{Role: Gateway, Index: index} }

// Controls names some control processes.
func Controls(indexes []int) (all []Addr) {
	for _, index := range indexes {
		all = append(all, ControlAddr(index))
	}
	return all
}
