package radiohost

import (
	"net"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
)

// neighbour is the radio of a nearby zone. Each of the two dials the other
// and only writes on that connection, so neither waits for the other to start.
type neighbour struct {
	outbox
	zone int
	// audible is the homes of the stations that it needs to know of.
	audible roster.Span
	// informant is its connection to us, and onAir the stations published on that.
	informant *caller
	onAir     map[transceiver.Addr]bool
}

func (r *radio) concerns(n *neighbour, addr transceiver.Addr) bool {
	home, exists := radiosim.Home(r.Plan, addr)
	return exists && n.audible.Contains(home)
}

// inform tells a neighbour of this zone's stations for as long as conn lasts.
func (r *radio) inform(n *neighbour, conn net.Conn) error {
	r.Lock()
	n.outbox = outbox{conn: conn}
	for addr, cut := range r.medium.Published {
		r.publishTo(n, addr, cut)
	}
	r.Unlock()
	err := receive(conn, func([]byte) error { return errMalformed })
	r.Lock()
	defer r.Unlock()
	n.outbox = outbox{}
	return err
}

// Export implements radiosim.Border.
func (r *radio) Export(now roster.Time, e radiosim.Emission) {
	for _, n := range r.neighbours {
		if r.concerns(n, e.Sender) || r.concerns(n, e.Frame.To) {
			n.add(emissionRecord(now, e))
		}
	}
}

// Publish implements radiosim.Border.
func (r *radio) Publish(addr transceiver.Addr, cut radiosim.Cut) {
	for _, n := range r.neighbours {
		r.publishTo(n, addr, cut)
	}
}

func (r *radio) publishTo(n *neighbour, addr transceiver.Addr, cut radiosim.Cut) {
	if r.concerns(n, addr) {
		n.add(&record{kind: publish, station: addr, number: uint32(cut)})
	}
}

// learn takes an emission or a station's state from a neighbour.
func (r *radio) learn(now roster.Time, c *caller, rec *record) {
	n := r.neighbours[c.peer.Index]
	if n.informant != c {
		if n.informant != nil { // left over from before the neighbour's restart
			_ = n.informant.conn.Close()
		}
		r.sever(n)
		n.informant = c
	}
	if rec.kind == emission {
		if r.timely(now, rec) {
			r.medium.Import(min(now, rec.at), rec.emission())
		}
	} else if home, exists := radiosim.Home(r.Plan, rec.station); exists && r.ZoneOf(home) == n.zone {
		n.onAir[rec.station] = true
		r.medium.SetCut(rec.station, radiosim.Cut(rec.number))
	}
}

// sever takes a neighbour's stations off the air, so that none seems to
// acknowledge frames that cannot reach it.
func (r *radio) sever(n *neighbour) {
	for addr := range n.onAir {
		r.medium.SetCut(addr, radiosim.Severed)
	}
	n.informant, n.onAir = nil, map[transceiver.Addr]bool{}
}
