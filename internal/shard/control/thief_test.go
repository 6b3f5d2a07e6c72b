package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// Storage 2 has been rekeyed, and its captured backup, storage 3, offers what the thief signs.
func TestAStolenKeyHoldsUpNoAnswer(t *testing.T) {
	pass := func(b *bench, parent signedlog.Head) signedlog.Head {
		forged := b.signedBy2(parent)
		b.control(0).Receive(b.now, store(3), &message.Message{Push: forged})
		if b.nodes[store(3)] != nil {
			b.push(forged, store(3))
		}
		return forged.Head
	}
	// Each attack makes one move, given the last head that it made.
	for name, attack := range map[string]func(b *bench, live signedlog.Incarnation, last signedlog.Head) signedlog.Head{
		"outgrowing the new chain": func(b *bench, live signedlog.Incarnation, last signedlog.Head) signedlog.Head {
			last.Incarnation = live
			return pass(b, pass(b, last))
		},
		"growing a chain of its own": func(b *bench, _ signedlog.Incarnation, last signedlog.Head) signedlog.Head { return pass(b, last) },
		"beginning chains": func(b *bench, _ signedlog.Incarnation, last signedlog.Head) signedlog.Head {
			return pass(b, signedlog.Head{Incarnation: last.Incarnation + 1})
		},
		"falling silent after an orphan": func(b *bench, _ signedlog.Incarnation, last signedlog.Head) signedlog.Head {
			defer b.kill(store(3))
			return pass(b, signedlog.Head{Seq: 9})
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t, oneReplica)
			live := b.rekey2()
			b.run(10 * time.Second)
			var last signedlog.Head
			for move := range 240 {
				last = attack(b, live, last)
				if b.run(250 * time.Millisecond); move%20 == 19 {
					b.expect(b.ask(2), api.Complete, 0, 0)
				}
			}
		})
	}
}

// The thief moves before any control process has heard of the rekey, or seen the new chain.
func TestTheNewChainIsClosedToAStolenKeyEvenWhereThatStillCounts(t *testing.T) {
	live := running(t, oneReplica).rekey2()
	unaware := running(t, oneReplica)
	forged := unaware.signedBy2(signedlog.Head{Incarnation: live})
	unaware.push(forged, center(0))
	if unaware.logOn(center(0), 2).Has(forged.Head) {
		t.Error("it takes the batch")
	}
}
