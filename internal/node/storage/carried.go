package storage

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A node passes on the digests that sensors have carried to it from an outage. It neither logs nor
// acknowledges them, and cannot check them, so it rations them: junk can take 1.3 kB a second of its link.
const (
	// Standbys have a ration of their own, so that they cannot use up the others'.
	carriedPerSecond, standbysPerSecond = 64, 24
)

// carriedDigests is those on their way to the control center.
type carriedDigests struct {
	gathered         []report.Carried
	sendAt           steady.Time
	repeats          report.Repeats
	ration, standbys catchup.Ration
}

func newCarriedDigests() carriedDigests {
	return carriedDigests{sendAt: steady.Never, repeats: report.Repeats{Size: 2048},
		ration: catchup.Ration{PerSecond: carriedPerSecond, Saved: steady.Stall}, standbys: catchup.Ration{PerSecond: standbysPerSecond, Saved: steady.Stall}}
}

// Carry takes a wagon's digests from the node's gateway.
func (n *Node) Carry(now roster.Time, load []report.Carried) {
	n.advance(now)
	d := &n.carried
	for _, c := range load {
		ration := &d.ration
		if c.Standby() {
			ration = &d.standbys
		}
		if !n.cutOff() && !d.repeats.Has(c) && ration.Take(n.now, 1) {
			d.repeats.Note(c)
			d.gathered, d.sendAt = append(d.gathered, c), min(d.sendAt, n.now.Add(steady.Moment))
		}
	}
}

func (n *Node) passOnCarried() {
	if d := &n.carried; n.now >= d.sendAt {
		n.tellLeaders(&message.Message{Carried: d.gathered})
		d.gathered, d.sendAt = nil, steady.Never
	}
}
