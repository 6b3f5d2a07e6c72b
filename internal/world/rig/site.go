package rig

import (
	"crypto/ed25519"
	"time"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/attack"
)

// Site is a storage node with its gateway. Its host serialises the calls, and
// reads Due again after each.
type Site interface {
	transceiver.Station
	message.Node
	// SetClock puts the storage node's clock this far ahead of the host's.
	SetClock(offset time.Duration)
}

// Site opens a storage node behind its gateway, wrapped by its attacker if it
// is ever captured. It sets o.Air and o.Hail.
func (w *World) Site(now roster.Time, o storage.Options, port transceiver.Port) (Site, error) {
	s := new(site)
	gateway := routing.NewGateway(w.Plan, o.Index, port, func(now roster.Time, sealed []byte) { s.node.Hear(now, sealed) })
	s.Hailer = routing.NewHailer(gateway, func(now roster.Time) { s.honest.node.Reached(now.Add(s.honest.offset)) })
	o.Hail = s.Hail
	var issued roster.Time
	if o.Revisions != nil {
		issued = roster.TimeOf(o.Revisions.State().IssuedAt(o.Keys.Signer.Public().(ed25519.PublicKey)).UTC())
	}
	var err error
	s.node, err = w.gang.Storage(o.Index, o.Keys, issued, attack.Outlets{Out: o.Out, Air: s.Acknowledge}, func(out attack.Outlets) (attack.Node, error) {
		o.Out = out.Out
		o.Air = func(now roster.Time, receipts []report.Receipt) { out.Air(now.Add(-s.honest.offset), receipts) }
		s.honest.node, err = storage.Open(now, o)
		return &s.honest, err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

type site struct {
	*routing.Hailer
	// node is honest, or the attacker around it.
	node   attack.Node
	honest skewed
}

func (s *site) SetClock(offset time.Duration) { s.honest.offset = offset }

func (s *site) Receive(now roster.Time, from message.Addr, m *message.Message) {
	s.node.Receive(now, from, m)
}

func (s *site) Synced(now roster.Time, ticket uint64) { s.node.Synced(now, ticket) }

func (s *site) Tick(now roster.Time) { s.node.Tick(now) }

func (s *site) Due() roster.Time { return s.node.Due() }

// skewed is a storage node with a clock of its own. It stands inside any
// attacker, which writes truth and so must keep true time.
type skewed struct {
	node   *storage.Node
	offset time.Duration
}

func (s *skewed) Hear(now roster.Time, sealed []byte) { s.node.Hear(now.Add(s.offset), sealed) }

func (s *skewed) Receive(now roster.Time, from message.Addr, m *message.Message) {
	s.node.Receive(now.Add(s.offset), from, m)
}

func (s *skewed) Synced(now roster.Time, ticket uint64) { s.node.Synced(now.Add(s.offset), ticket) }

func (s *skewed) Tick(now roster.Time) { s.node.Tick(now.Add(s.offset)) }

func (s *skewed) Due() roster.Time {
	if due := s.node.Due(); due != roster.Never {
		return due.Add(-s.offset)
	}
	return roster.Never
}
