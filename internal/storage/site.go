package storage

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// Peer is a storage node as its host drives it.
type Peer interface {
	message.Node
	SetVitals(api.Vitals)
}

// Machine is a storage node as its host and its gateway drive it.
type Machine interface {
	Peer
	Hear(now roster.Time, encoded []byte)
	Carry(now roster.Time, load []report.Carried)
	CarryRolls(now roster.Time, rolls []report.Roll)
	Reached(now roster.Time)
}

// Opener stands in for Open. It is how the simulator puts an attacker or a wrong clock around a node.
type Opener func(now roster.Time, o Options) (Machine, error)

// Site is a storage node with its gateway: a transceiver.Station to the radio, and a
// Peer to other processes. Its host serialises the calls, and reads Due again after each.
type Site struct {
	transceiver.Station
	Peer
}

// OpenSite opens a node behind a gateway on that port. It sets o.Air and o.Hail.
// A nil open means Open.
func OpenSite(now roster.Time, o Options, port transceiver.Port, open Opener) (*Site, error) {
	if open == nil {
		open = func(now roster.Time, o Options) (Machine, error) { return Open(now, o) }
	}
	o.Plan = o.Plan.Copy()
	var node Machine
	gateway := routing.NewGateway(o.Plan, o.Index, port, func(now roster.Time, encoded []byte) { node.Hear(now, encoded) })
	gateway.Unload = func(now roster.Time, load []report.Carried) { node.Carry(now, load) }
	gateway.UnloadRolls = func(now roster.Time, rolls []report.Roll) { node.CarryRolls(now, rolls) }
	hailer := routing.NewHailer(gateway, func(now roster.Time) { node.Reached(now) })
	o.Air, o.Hail = hailer.Acknowledge, hailer.Hail
	node, err := open(now, o)
	if err != nil {
		return nil, err
	}
	return &Site{Station: hailer, Peer: node}, nil
}
