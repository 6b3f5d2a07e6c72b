package simulated

import (
	"crypto/ed25519"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/storage"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/fault"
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
func (s *Storage) Reached(now roster.Time) { s.honest.node.Reached(s.honest.read(now)) }

// Carry goes past any attacker, which sees what the node then sends.
func (s *Storage) Carry(now roster.Time, load []report.Carried) {
	s.honest.node.Carry(s.honest.read(now), load)
}

// CarryRolls is as Carry.
func (s *Storage) CarryRolls(now roster.Time, rolls []report.Roll) {
	s.honest.node.CarryRolls(s.honest.read(now), rolls)
}

// SetVitals goes past any attacker.
func (s *Storage) SetVitals(v api.Vitals) { s.honest.node.SetVitals(v) }

// SetClock gives the node the clock of a process with these troubles.
func (s *Storage) SetClock(t fault.Troubles) { s.honest.troubles = t }

// skewed is a storage node with a clock of its own. It stands inside any
// attacker, which writes truth and so must keep true time.
type skewed struct {
	node     *storage.Node
	troubles fault.Troubles
	// offset is how far the clock was ahead when it was last read, at readAt.
	offset time.Duration
	readAt roster.Time
}

// standingTick is the soonest that a node is due while its clock stands, and so never reaches that time.
const standingTick = 10 * time.Millisecond

func (s *skewed) read(now roster.Time) roster.Time {
	s.offset, s.readAt = s.troubles.ClockOffset(now), now
	return now.Add(s.offset)
}

func (s *skewed) Hear(now roster.Time, encoded []byte) { s.node.Hear(s.read(now), encoded) }

func (s *skewed) Receive(now roster.Time, from message.Addr, m *message.Message) {
	s.node.Receive(s.read(now), from, m)
}

func (s *skewed) Connected(now roster.Time, peer message.Addr) {
	s.node.Connected(s.read(now), peer)
}

func (s *skewed) Disconnected(now roster.Time, peer message.Addr) {
	s.node.Disconnected(s.read(now), peer)
}

func (s *skewed) Synced(now roster.Time, ticket uint64) { s.node.Synced(s.read(now), ticket) }

func (s *skewed) Tick(now roster.Time) { s.node.Tick(s.read(now)) }

func (s *skewed) Due() roster.Time {
	due := s.node.Due()
	switch {
	case due == roster.Never:
		return due
	case s.troubles.ClockStands(s.readAt):
		return max(due.Add(-s.offset), s.readAt.Add(standingTick))
	}
	return due.Add(-s.troubles.ClockOffset(s.readAt))
}
