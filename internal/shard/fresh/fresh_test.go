package fresh

import (
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/internal/proto/steady"
)

// The model is a node whose log only grows, a leader that probes it, and a follower that asks the
// leader. Messages are lost, doubled and overtaken at will. Whatever happens, a query that is released
// must find in its own process's ledger all that the node held when the query arrived, and the
// node must have replied since then.
//
// Asks and replies about many nodes share a message, and are held for it. To one node's, that is
// only more delay, or loss.

type process struct {
	probes  Probes
	reading Reading[said]
	round   Round
	ledger  int
	// queries has, for each round, what the node held and how often it had replied when the query arrived.
	queries map[Round]said
	// proven is the latest of the node's replies that the ledger has caught up with.
	proven said
}

// said is the node's state: the length of its log, and the count of its replies.
type said struct{ held, replies int }

type packet struct {
	serial uint32
	said   said
}

type model struct {
	now                                           steady.Time
	node                                          said
	leader, follower                              process
	toNode, toLeader, asks, relayed, directToNode []packet
}

// deliver picks a packet, which may stay to come again.
func deliver(t *rapid.T, from *[]packet) packet {
	if len(*from) == 0 {
		t.Skip()
	}
	i := rapid.IntRange(0, len(*from)-1).Draw(t, "packet")
	p := (*from)[i]
	if rapid.Bool().Draw(t, "gone") {
		*from = append((*from)[:i:i], (*from)[i+1:]...)
	}
	return p
}

func (m *model) query(p *process) {
	p.round++
	p.queries[p.round] = m.node
	p.probes.Ask(Ask{Who: -1, Urgent: true})
}

func (m *model) probe(p *process, to *[]packet) {
	m.now++
	*to = append(*to, packet{serial: p.probes.Send(m.now, p.round)})
}

func (m *model) reply(t *rapid.T, from, to *[]packet) {
	serial := deliver(t, from).serial
	m.node.replies++
	*to = append(*to, packet{serial, m.node})
}

func (m *model) take(p *process, reply packet) (served []Ask) {
	round, _, served, ok := p.probes.Answer(reply.serial, nil)
	if ok {
		p.reading.Replied(m.now, round, reply.said)
	}
	return served
}

func (p *process) check(t *rapid.T) (released int) {
	p.reading.Advance(func(s said) bool {
		if s.held <= p.ledger {
			p.proven.replies = max(p.proven.replies, s.replies)
		}
		return s.held <= p.ledger
	})
	for round, arrived := range p.queries {
		if round > p.reading.Round() {
			continue
		}
		if p.ledger < arrived.held || p.proven.replies <= arrived.replies {
			t.Fatalf("a query that arrived at %+v is released with %d read, on reply %d", arrived, p.ledger, p.proven.replies)
		}
		delete(p.queries, round)
		released++
	}
	return released
}

func TestNoQueryIsReleasedOnStaleWord(t *testing.T) {
	var atLeader, atFollower int
	rapid.Check(t, func(t *rapid.T) {
		m := &model{now: steady.Start}
		for _, p := range []*process{&m.leader, &m.follower} {
			*p = process{probes: NewProbes(rapid.Uint32().Draw(t, "base")), queries: map[Round]said{}}
		}
		actions := map[string]func(*rapid.T){
			"grow":              func(*rapid.T) { m.node.held++ },
			"query leader":      func(*rapid.T) { m.query(&m.leader) },
			"query follower":    func(*rapid.T) { m.query(&m.follower) },
			"leader probes":     func(*rapid.T) { m.probe(&m.leader, &m.toNode) },
			"follower asks":     func(*rapid.T) { m.probe(&m.follower, &m.asks) },
			"follower probes":   func(*rapid.T) { m.probe(&m.follower, &m.directToNode) },
			"node replies":      func(t *rapid.T) { m.reply(t, &m.toNode, &m.toLeader) },
			"node replies too":  func(t *rapid.T) { m.reply(t, &m.directToNode, &m.relayed) },
			"leader is asked":   func(t *rapid.T) { m.leader.probes.Ask(Ask{Who: 1, Token: uint64(deliver(t, &m.asks).serial)}) },
			"follower is told":  func(t *rapid.T) { m.take(&m.follower, deliver(t, &m.relayed)) },
			"leader reads":      func(*rapid.T) { m.leader.ledger = min(m.leader.ledger+1, m.node.held) },
			"follower reads":    func(*rapid.T) { m.follower.ledger = min(m.follower.ledger+1, m.node.held) },
			"leader gives up":   func(*rapid.T) { m.leader.probes.GiveUp() },
			"follower gives up": func(*rapid.T) { m.follower.probes.GiveUp() },
			"leader is told": func(t *rapid.T) {
				reply := deliver(t, &m.toLeader)
				for _, a := range m.take(&m.leader, reply) {
					if a.Who == 1 {
						m.relayed = append(m.relayed, packet{uint32(a.Token), reply.said})
					}
				}
			},
			"": func(t *rapid.T) { atLeader, atFollower = atLeader+m.leader.check(t), atFollower+m.follower.check(t) },
		}
		for range 10 {
			t.Repeat(actions)
		}
	})
	if atLeader == 0 || atFollower == 0 {
		t.Fatalf("%d queries were released at the leader and %d at the follower, so little was checked", atLeader, atFollower)
	}
}

func TestAnAskIsServedOnlyByALaterProbe(t *testing.T) {
	p := NewProbes(1<<32 - 1)
	early := p.Send(1, 1)
	p.Ask(Ask{Who: 1, Token: 10})
	p.Ask(Ask{Who: 1, Token: 11, Urgent: true})
	if !p.Wanted() || p.WaitingSince() != 0 {
		t.Fatal("the ask has a probe already")
	}
	late := p.Send(2, 2)
	if round, _, served, ok := p.Answer(early, nil); !ok || round != 1 || served != nil || p.Wanted() || p.WaitingSince() != 2 {
		t.Fatalf("the earlier probe serves round %d and %v", round, served)
	}
	if round, _, served, _ := p.Answer(late, nil); round != 2 || len(served) != 1 || served[0].Token != 11 || p.WaitingSince() != 0 {
		t.Fatalf("the later probe serves round %d and %v", round, served)
	}
	if _, _, _, ok := p.Answer(late, nil); ok {
		t.Fatal("a reply counts twice")
	}
}

func TestALedgerThatIsFarBehindReleasesNothingEarly(t *testing.T) {
	var r Reading[int]
	for i := 1; i <= 3*maxUnread; i++ {
		r.Replied(steady.Time(i), Round(i), i)
	}
	for read := range 3 * maxUnread {
		if r.Advance(func(named int) bool { return named <= read }); int(r.Round()) != min(read, maxUnread-1) || r.BehindSince() != steady.Time(r.Round())+1 {
			t.Fatalf("with %d read, round %d is released, and the wait began at %d", read, r.Round(), r.BehindSince())
		}
	}
	if !r.CatchUp() || r.Round() != 3*maxUnread || r.BehindSince() != 0 {
		t.Fatalf("round %d is released in the end", r.Round())
	}
}
