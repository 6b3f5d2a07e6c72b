package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestASegmentAndAHorizonCrossEachLinkOnce(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.Replicas, c.ShardSize = 3, 3 })
	type crossing struct {
		node message.Addr
		what string
	}
	seen := map[crossing]bool{}
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		c := crossing{to, string(m.Horizon)}
		if q := m.SegmentRequest; q != nil && q.Put != nil {
			c.what = string(q.Put.Bytes)
		}
		switch {
		case from.Role == message.Storage && (m.Horizon != nil || m.SegmentReply != nil && m.SegmentReply.Bytes != nil):
			t.Errorf("%v sends one back to %v", from, to)
		case to.Role == message.Storage && c.what != "" && seen[c]:
			t.Errorf("%v sends %v one again", from, to)
		}
		seen[c] = true
		return m
	}
	b.run(sealedWithin)
	b.requireSealed(2, 0)
	for c := range b.plan.Controls() {
		if b.original(center(c), 2, 0) || len(b.segments(center(c), 2, 0)) == 0 {
			t.Errorf("control %d has the originals, or no segment", c)
		}
	}
}

// No later horizon comes to make up for them, and the last names only some of the chains.
func TestWhoeverHasMissedHorizonsGetsThemAll(t *testing.T) {
	for name, missed := range map[string][]message.Addr{
		"a backup": {store(1)}, "a follower": {center(1)}, "every control process": {center(0), center(1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
				if m.Horizon != nil {
					return nil
				}
				return m
			}
			all := []message.Addr{store(1), store(2), store(3), center(0), center(1)}
			for chain := range signedlog.Incarnation(3) {
				junk := b.signedBy2(signedlog.Head{Incarnation: 7 + chain}, []byte("junk"))
				b.pushToAll(junk)
				b.run(time.Second)
				m := &message.Message{Horizon: signedlog.Horizon{Log: junk.Log, Floor: signedlog.Vector{junk.Head}}.Sign(b.authority.Signer())}
				for _, who := range all {
					if who != missed[0] && who != missed[len(missed)-1] {
						b.nodes[who].Receive(b.now, center(max(0, 1-who.Index)), m)
					}
				}
			}
			b.drain()
			if got := catchup.Expired(b.logOn(missed[0], 2)); got.Batches != 0 {
				t.Fatalf("it has not missed them: %+v", got)
			}
			b.tamper = nil
			b.run(30 * time.Second)
			for _, who := range all {
				if got := catchup.Expired(b.logOn(who, 2)); got.Batches != 3 {
					t.Errorf("%v has expired to %+v", who, got)
				}
			}
		})
	}
}
