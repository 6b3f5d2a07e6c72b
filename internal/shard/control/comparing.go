package control

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
)

// The keeper is given every other clock that the process meets: a storage node's
// with each reply to a probe, a peer's with each sign of life, and a sensor's with each report.

// compareClock takes a node's time from a reply that took so long.
func (l *links) compareClock(node *storageNode, took time.Duration, theirs roster.Time) {
	l.compare(func() { l.clock.Compare(node.addr.Index-l.layout.reached.First, l.clock.Now().Add(-took), theirs) })
}

// compareClock takes a peer's time, or the zero PeerClock if it has fallen silent.
func (ps *peers) compareClock(from *peer, c message.PeerClock) {
	index, took := slices.Index(ps.possible, from), ps.clock.Steady().Sub(c.Echo)
	if c.Sent != 0 {
		from.began = ps.clock.Steady().Add(-c.Sent.Sub(steady.Start))
	}
	if c.Echo >= from.timeAsked {
		from.timeAsked = 0
	}
	if from.echo, from.echoAt = c.Sent, ps.clock.Steady(); c.Echo == 0 || took < 0 {
		ps.clock.ForgetPeer(index)
		return
	}
	ps.links.compare(func() {
		ps.clock.ComparePeer(index, ps.clock.Now().Add(-took), c.Now, clock.Standing{Verdict: clock.Verdict(c.Verdict), Jumped: c.Jumped})
	})
}

// askTime spares a list the wait for the replicas' next signs of life. Each has one such question at a time, however many lists wait.
func (ps *peers) askTime() {
	for _, p := range ps.all {
		if ps.isReplica(p) {
			ps.askTimeOf(p)
		}
	}
}

func (ps *peers) askTimeOf(p *peer) {
	if p.timeAsked == 0 {
		p.timeAsked = ps.clock.Steady()
		ps.out.Send(p.addr, &message.Message{AskTime: &message.TimeAsked{At: p.timeAsked, Records: ps.comparer.ownedDigest()}})
	}
}

// tellTime answers that question. If the two have different records, the asker soon hears in which subregions they agree.
func (ps *peers) tellTime(to *peer, asked message.TimeAsked) {
	own, records := ps.clock.toPeer(to), ps.comparer.ownedDigest()
	own.Echo = asked.At
	ps.out.Send(to.addr, &message.Message{Time: &message.TimeTold{Clock: own, Records: records}})
	if records != asked.Records {
		ps.comparer.tellAt = min(ps.comparer.tellAt, ps.clock.Steady().Add(2*tellEvery))
	}
}

// takeTime takes the answer.
func (ps *peers) takeTime(from *peer, told message.TimeTold) {
	c := told.Clock
	ps.compareClock(from, c)
	if c.Echo > ps.clock.Steady() {
		return // an earlier start of this process asked
	}
	from.timeTold = c.Echo
	own := ps.comparer.ownedDigest()
	if told.Records == own {
		from.levelAt = c.Echo
	}
	if told.Records.Rest == own.Rest {
		from.levelButPostsAt = c.Echo
	}
}

// toPeer returns what a peer needs for its own comparison.
func (t *timekeeping) toPeer(p *peer) message.PeerClock {
	return message.PeerClock{Sent: t.steady, Echo: p.echo, Held: t.steady.Sub(p.echoAt), Now: t.steadyAt, Verdict: uint8(t.Verdict()), Jumped: t.Jumped()}
}

// compare acts on what a comparison changes. A verdict lets catching up go on, and a doubt has every node asked the time.
func (l *links) compare(tell func()) {
	checking, asked := l.clock.Checking(), l.clock.AskedAgain()
	tell()
	l.clock.publish()
	if checking && !l.clock.Checking() {
		for _, sub := range l.layout.subregions {
			l.intake.grown(sub)
		}
	}
	if l.clock.AskedAgain() != asked {
		for _, node := range l.layout.holding() {
			l.probes.want(node)
		}
	}
}

// tellTimes gives the keeper the dates of the readings by the shard's own sensors.
func (rd *reader) tellTimes(reports []ledger.Verified, hear func(ledger.Verified, roster.Time)) {
	for _, t := range reports {
		if home, _ := rd.plan.Home(t.Sensor); t.HasReading && rd.layout.owned.Contains(home) {
			hear(t, rd.plan.TimeOf(t.Slot))
		}
	}
	rd.clock.publish()
}

// hearAny takes a report that may have come in any way.
func (t *timekeeping) hearAny(r ledger.Verified, taken roster.Time) { t.HearDelayed(r.Sensor, taken) }

// hearPushed returns what follows hearAny for the reports that a holder has just sent.
func (t *timekeeping) hearPushed(h *holder) func(ledger.Verified, roster.Time) {
	newest := !h.data.Credible()
	return func(r ledger.Verified, taken roster.Time) {
		if r.Attempt > 0 {
			t.HearResent(r.Sensor, taken)
			return
		}
		if newest {
			t.Hear(r.Sensor, taken)
		}
		t.HearLive(r.Sensor, taken)
	}
}
