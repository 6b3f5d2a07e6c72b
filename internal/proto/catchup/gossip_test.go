package catchup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

var reviser = keys.Authority{Secret: keys.Secret{1}}

type sender func(to message.Addr, m *message.Message)

func (s sender) Send(to message.Addr, m *message.Message) { s(to, m) }

func addr(i int) message.Addr { return message.Addr{Role: message.Storage, Index: i} }

// line is nodes that each have links to the two on either side, and lose some notes.
type line struct {
	nodes  []*Gossip
	now    roster.Time
	loss   float64
	flying []func()
	sent   int
	dice   *rand.Rand
}

func (l *line) start(i int) {
	var peers []message.Addr
	for other := max(0, i-2); other <= min(len(l.nodes)-1, i+2); other++ {
		if other != i {
			peers = append(peers, addr(other))
		}
	}
	l.nodes[i] = NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(to message.Addr, m *message.Message) {
		if l.sent++; l.dice.Float64() >= l.loss {
			l.flying = append(l.flying, func() { l.nodes[to.Index].Take(l.now, addr(i), m.Revisions) })
		}
	}), peers, 2<<10)
}

func (l *line) run(d time.Duration) {
	for until := l.now.Add(d); l.now < until; l.now = l.now.Add(50 * time.Millisecond) {
		arriving := l.flying
		l.flying = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, g := range l.nodes {
			g.Tick(l.now)
		}
	}
}

func revise(t *testing.T, g *Gossip, comment string) {
	t.Helper()
	if err := g.Book().Revise(reviser.Signer(), &api.Action{Comment: comment}, revision.Change{RevokeToken: "x"}); err != nil {
		t.Fatal(err)
	}
}

func TestBooksComeLevelDespiteLossAndEmptyDisksAndThenFallQuiet(t *testing.T) {
	for seed := range uint64(10) {
		l := &line{nodes: make([]*Gossip, 6), now: roster.Time(time.Hour), loss: 0.3, dice: rand.New(rand.NewPCG(seed, 0))}
		for i := range l.nodes {
			l.start(i)
		}
		for round := range 20 {
			revise(t, l.nodes[0], fmt.Sprint(round, strings.Repeat("west", 1000)))
			revise(t, l.nodes[5], fmt.Sprint(round, "east"))
			l.start(1 + l.dice.IntN(4))
			l.run(300 * time.Millisecond)
		}
		l.run(10 * time.Minute)
		for i, g := range l.nodes {
			if got := len(g.Book().State().Actions); got != 40 || !g.Current() {
				t.Errorf("seed %d: node %d has %d of 40 revisions, and is current: %v", seed, i, got, g.Current())
			}
		}
		l.sent = 0
		if l.run(time.Minute); l.sent > 0 {
			t.Errorf("seed %d: %d notes were sent between books that agree", seed, l.sent)
		}
	}
}

func TestOnePeerCannotMakeANodeCurrentOrFloodItsLink(t *testing.T) {
	sent := 0
	g := NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(_ message.Addr, m *message.Message) { sent += m.Revisions.Size() }),
		[]message.Addr{addr(0), addr(1), addr(2)}, 1000)
	revise(t, g, strings.Repeat("x", 5000))
	for ms := range 60_000 {
		g.Take(roster.Time(ms)*roster.Time(time.Millisecond), addr(0), &revision.Note{List: true, All: true})
	}
	if g.Current() || sent > 70_000 {
		t.Errorf("current: %v; it sent %d bytes in a minute", g.Current(), sent)
	}
}
