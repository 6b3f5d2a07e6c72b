package simulated

import (
	"crypto/ed25519"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/attack"
)

// Storage is one run of a storage node in the simulated world: with a clock
// that can be wrong, and inside its attacker if it is ever captured.
type Storage struct {
	// Node is honest, or the attacker around it.
	attack.Node
	honest    skewed
	adversary *attack.Adversary
}

// Storage returns a node that is yet to be opened.
func (w *World) Storage() *Storage { return &Storage{adversary: w.adversary} }

// Open is a storage.Opener.
func (s *Storage) Open(now roster.Time, o storage.Options) (_ storage.Machine, err error) {
	var issued roster.Time
	if o.Revisions != nil {
		issued = roster.TimeOf(o.Revisions.State().IssuedAt(o.Keys.Signer.Public().(ed25519.PublicKey)).UTC())
	}
	s.Node, err = s.adversary.Storage(o.Index, o.Keys, issued, attack.Outlets{Out: o.Out, Air: o.Air}, func(out attack.Outlets) (attack.Node, error) {
		o.Out = out.Out
		o.Air = func(now roster.Time, receipts []report.Receipt) { out.Air(now.Add(-s.honest.offset), receipts) }
		s.honest.node, err = storage.Open(now, o)
		return &s.honest, err
	})
	return s, err
}

// Reached goes past any attacker.
func (s *Storage) Reached(now roster.Time) { s.honest.node.Reached(now.Add(s.honest.offset)) }

// Carry goes past any attacker, which sees what the node then sends.
func (s *Storage) Carry(now roster.Time, load []report.Carried) {
	s.honest.node.Carry(now.Add(s.honest.offset), load)
}

// SetVitals goes past any attacker.
func (s *Storage) SetVitals(v api.Vitals) { s.honest.node.SetVitals(v) }

// SetClock puts the node's clock this far ahead of its host's.
func (s *Storage) SetClock(offset time.Duration) { s.honest.offset = offset }

// skewed is a storage node with a clock of its own. It stands inside any
// attacker, which writes truth and so must keep true time.
type skewed struct {
	node   *storage.Node
	offset time.Duration
}

func (s *skewed) Hear(now roster.Time, encoded []byte) { s.node.Hear(now.Add(s.offset), encoded) }

func (s *skewed) Receive(now roster.Time, from message.Addr, m *message.Message) {
	s.node.Receive(now.Add(s.offset), from, m)
}

func (s *skewed) Connected(now roster.Time, peer message.Addr) {
	s.node.Connected(now.Add(s.offset), peer)
}

func (s *skewed) Disconnected(now roster.Time, peer message.Addr) {
	s.node.Disconnected(now.Add(s.offset), peer)
}

func (s *skewed) Synced(now roster.Time, ticket uint64) { s.node.Synced(now.Add(s.offset), ticket) }

func (s *skewed) Tick(now roster.Time) { s.node.Tick(now.Add(s.offset)) }

func (s *skewed) Due() roster.Time {
	if due := s.node.Due(); due != roster.Never {
		return due.Add(-s.offset)
	}
	return roster.Never
}
