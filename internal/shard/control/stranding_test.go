package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// cutOff loses all that goes between a control process and those of some roles, and tells nobody.
func (b *bench) cutOff(c int, roles map[message.Role]bool) {
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(c) && roles[to.Role] || to == center(c) && roles[from.Role] {
			return nil
		}
		return m
	}
}

func TestAReplicaThatHasLostItsStorageLinksAnswersThroughAnother(t *testing.T) {
	for c := range 2 { // the leader, and the follower
		b := running(t)
		b.cutOff(c, map[message.Role]bool{message.Storage: true})
		b.expect(b.askAt(c, b.above80(2)), api.Complete, 0, 0)
		b.run(3 * time.Second)
		b.stores(21)
		b.run(2 * b.plan.Lag)
		if b.expect(b.askAt(c, b.above80(2)), api.Complete, 1, 0); b.control(c).Stranded() || b.control(c).Isolated() {
			t.Errorf("control %d sends its clients away", c)
		}
		b.kill(store(2))
		b.expect(b.askAt(c, b.above80(2)), api.Unavailable, 1, 0)
	}
}

func TestAReplicaKnowsThatItIsStrandedAtEachUnavailableAnswer(t *testing.T) {
	for c := range 2 {
		for _, lasts := range []time.Duration{0, 20 * time.Second} {
			b := running(t)
			b.cutOff(c, map[message.Role]bool{message.Storage: true, message.Control: true})
			q, stranded := b.above80(2), false
			q.Watermark = b.control(c).Watermark(b.now)
			pending := b.control(c).Begin(b.now, q, func() { stranded = b.control(c).Stranded() })
			b.run(2 * b.plan.Deadline)
			if b.expect(pending.Answer(), api.Unavailable, 0, 0); !stranded {
				t.Errorf("control %d does not know it at its first answer", c)
			}
			b.run(lasts)
			b.heal()
			for range 50 {
				if a := b.askAt(c, b.above80(2)); a.Label == api.Unavailable && !b.control(c).Stranded() {
					t.Fatalf("after a cut of %v, control %d passes this off as the network's: %+v", lasts, c, a.Subregions)
				}
				b.run(100 * time.Millisecond)
			}
			if b.expect(b.askAt(c, b.above80(2)), api.Complete, 0, 0); b.control(c).Stranded() {
				t.Errorf("control %d is still stranded", c)
			}
		}
	}
}

// The cut falls between the replies to one query, so something is heard after its probes have gone.
func TestAReplicaKnowsThatItIsStrandedInTheMiddleOfAQuery(t *testing.T) {
	b, stranded := running(t), false
	b.cut(center(0), store(2))
	q := b.above80(2)
	q.Watermark = b.control(0).Watermark(b.now)
	b.control(0).Begin(b.now, q, func() { stranded = b.control(0).Stranded() })
	b.run(2 * step)
	b.cutOff(0, map[message.Role]bool{message.Storage: true, message.Control: true})
	b.run(2 * step)
	if b.ask(0); !stranded {
		t.Error("it does not")
	}
}

func TestAProcessThatReachesAReplicaOrANodeIsNotStranded(t *testing.T) {
	for name, dead := range map[string]func(*bench){
		"all storage": func(b *bench) {
			for s := range b.plan.Subregions() {
				b.kill(store(s))
			}
		},
		"its replica and a node": func(b *bench) { b.kill(center(1)); b.kill(store(2)) },
	} {
		b := running(t)
		dead(b)
		for range 10 {
			if b.expect(b.ask(2), api.Unavailable, 0, 0); b.control(0).Stranded() {
				t.Fatalf("it is stranded by the death of %s", name)
			}
			b.run(300 * time.Millisecond)
		}
	}
}
