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
	// carriedOwed is how many wait for a link that works: about a minute's repeats. Sensors have older ones carried again.
	carriedOwed = 2048
)

// carriedDigests is those on their way to the control center.
type carriedDigests struct {
	gathered         []report.Carried
	sendAt           steady.Time
	repeats          report.Repeats
	ration, standbys catchup.Ration
	rolls            catchup.Ration
	// passed are those that it has passed on, oldest first.
	passed []passedDigest
	// sinceNewLeader counts the last of those, which went since it last got a new leader.
	sinceNewLeader int
	// owed came while the node was cut off, or may have gone into a dying link. The last goes first.
	owed []report.Carried
	// probed is when a leader last probed the node.
	probed steady.Time
	// recalls are still to be repeated, from repeatAt on. What is owed goes after them, at the same pace.
	recalls  []recall
	repeatAt steady.Time
}

// passedDigest has when a digest was passed on, and the control center's period then.
type passedDigest struct {
	report.Carried
	at steady.Time
	in roster.Period
}

// recall is what one control process has asked to be sent again.
type recall struct {
	by   message.Addr
	left []passedDigest
}

func (n *Node) carriedDue() steady.Time { return min(n.carried.sendAt, n.repeatDue()) }

func (n *Node) repeatDue() steady.Time {
	if d := &n.carried; len(d.recalls) > 0 || len(d.owed) > 0 && !n.cutOff() {
		return d.repeatAt
	}
	return steady.Never
}

func newCarriedDigests() carriedDigests {
	return carriedDigests{sendAt: steady.Never, repeats: report.Repeats{Size: 2048},
		ration: catchup.Ration{PerSecond: carriedPerSecond, Saved: steady.Stall}, standbys: catchup.Ration{PerSecond: standbysPerSecond, Saved: steady.Stall},
		rolls: catchup.Ration{PerSecond: rollsPerSecond, Saved: time.Minute}}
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
		if d.repeats.Has(c) || !ration.Take(n.now, 1) {
			continue
		}
		if d.repeats.Note(c); n.cutOff() {
			d.owed = lastOf(append(d.owed, c), carriedOwed)
		} else {
			d.gathered, d.sendAt = append(d.gathered, c), min(d.sendAt, n.now.Add(steady.Moment))
		}
	}
}

func lastOf[T any](all []T, most int) []T { return all[max(0, len(all)-most):] }

// doubtLink owes a new leader what went out in the last leader's final moments, since nothing says that a digest has arrived.
// Those go after any that have never been sent, so a link that keeps breaking does not spend itself on the same ones.
func (d *carriedDigests) doubtLink() {
	var doubted []report.Carried
	for _, p := range lastOf(d.passed, d.sinceNewLeader) {
		if d.probed.Sub(p.at) < steady.Timeout {
			doubted = append(doubted, p.Carried)
		}
	}
	d.owed, d.sinceNewLeader = lastOf(append(doubted, d.owed...), carriedOwed), 0
	d.repeats.Forget()
}

func (n *Node) passOnCarried() {
	d := &n.carried
	if n.now >= d.sendAt {
		n.passOn(d.gathered)
		d.gathered, d.sendAt = nil, steady.Never
	}
	if n.now < n.repeatDue() {
		return
	}
	if d.repeatAt = n.now.Add(time.Second); len(d.recalls) > 0 {
		n.repeatCarried()
	} else {
		load := slices.Clone(lastOf(d.owed, repeatedEachSecond))
		d.owed = d.owed[:len(d.owed)-len(load)]
		n.passOn(load)
	}
}

func (n *Node) passOn(load []report.Carried) {
	d := &n.carried
	n.tellLeaders(&message.Message{Carried: load})
	for _, c := range load {
		d.passed = append(d.passed, passedDigest{c, n.now, n.Plan.PeriodAt(n.told)})
	}
	d.passed, d.sinceNewLeader = lastOf(d.passed, carriedKept), min(d.sinceNewLeader+len(load), carriedKept)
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
	d.recalls = slices.DeleteFunc(d.recalls, func(r recall) bool { return len(r.left) == 0 })
}
