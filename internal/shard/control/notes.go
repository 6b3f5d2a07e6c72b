package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
)

// Note adds to the operator log. It calls confirmed once the note is on two disks.
func (n *Node) Note(now roster.Time, a api.Action, confirmed func()) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.Record(n.office.BestHeld()[0], office.Record{Action: &a}, confirmed)
}

// KeepAnswer stores a checked record. With file, its head also goes to storage.
func (n *Node) KeepAnswer(now roster.Time, r kept.Record, file bool) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.KeepAnswer(r, file)
}

// AfterSync calls then, under the process's lock, once all that has been written is on its disk.
func (n *Node) AfterSync(now roster.Time, then func()) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.AfterSync(then)
}
