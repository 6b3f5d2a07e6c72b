package storage

import (
	"slices"
	"time"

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
	// The control center shows a digest even if its disk is frozen, and so can lose it. The node keeps the last few minutes' worth
	// of a full ration in memory, and repeats them slowly enough for a process to take them beside the new ones.
	carriedKept, repeatedEachSecond = 16 << 10, 32
)

// carriedDigests is those on their way to the control center.
type carriedDigests struct {
	gathered         []report.Carried
	sendAt           steady.Time
	repeats          report.Repeats
	ration, standbys catchup.Ration
	// passed are those that it has passed on, oldest first.
	passed []passedDigest
	// recalls are still to be repeated, from repeatAt on.
	recalls  []recall
	repeatAt steady.Time
}

// passedDigest has the control center's period in which a digest was passed on.
type passedDigest struct {
	report.Carried
	in roster.Period
}

// recall is what one control process has asked to be sent again.
type recall struct {
	by   message.Addr
	left []passedDigest
}

func (d *carriedDigests) due() steady.Time {
	if len(d.recalls) == 0 {
		return d.sendAt
	}
	return min(d.sendAt, d.repeatAt)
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
	d := &n.carried
	if n.now >= d.sendAt {
		n.tellLeaders(&message.Message{Carried: d.gathered})
		for _, c := range d.gathered {
			d.passed = append(d.passed, passedDigest{c, n.Plan.PeriodAt(n.told)})
		}
		d.gathered, d.sendAt, d.passed = nil, steady.Never, d.passed[max(0, len(d.passed)-carriedKept):]
	}
	if len(d.recalls) > 0 && n.now >= d.repeatAt {
		n.repeatCarried()
	}
}

// takeRecall has the digests repeated that the node has passed on from a period on.
func (n *Node) takeRecall(by message.Addr, from roster.Period) {
	d := &n.carried
	d.recalls = slices.DeleteFunc(d.recalls, func(r recall) bool { return r.by == by })
	if first := slices.IndexFunc(d.passed, func(p passedDigest) bool { return p.in >= from }); first >= 0 {
		d.recalls = append(d.recalls, recall{by, d.passed[first:]})
	}
}

// repeatCarried sends each process that has asked a second's worth, the newest first.
func (n *Node) repeatCarried() {
	d := &n.carried
	for i := range d.recalls {
		r := &d.recalls[i]
		var load []report.Carried
		for ; len(r.left) > 0 && len(load) < repeatedEachSecond; r.left = r.left[:len(r.left)-1] {
			load = append(load, r.left[len(r.left)-1].Carried)
		}
		n.Out.Send(r.by, &message.Message{Carried: load})
	}
	d.recalls, d.repeatAt = slices.DeleteFunc(d.recalls, func(r recall) bool { return len(r.left) == 0 }), n.now.Add(time.Second)
}
