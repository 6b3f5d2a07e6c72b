package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
)

func TestACopyKeepsItsTurnInTheRoundThroughACutOrAChangeOfLeader(t *testing.T) {
	const never = time.Hour
	// repair alters the oldest of a node's segments, and returns how soon that is whole again.
	repair := func(t *testing.T, at time.Duration, fault func(*bench)) time.Duration {
		b := running(t, sealsSoon)
		b.run(10 * time.Minute)
		copies, id, began := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0], b.now
		copies.Put(id, append([]byte{0}, copies.Get(id)[1:]...))
		for !id.Names(copies.Get(id)) && b.now.Sub(began) < 10*time.Minute {
			if b.run(time.Second); b.now.Sub(began) == at {
				fault(b)
			}
		}
		return b.now.Sub(began)
	}
	undisturbed := repair(t, never, nil)
	if undisturbed <= 15*time.Second || undisturbed > 5*time.Minute {
		t.Fatalf("without a fault it takes %v", undisturbed)
	}
	for name, fault := range map[string]func(*bench){
		"a cut": func(b *bench) {
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				if from == store(3) || to == store(3) {
					return nil
				}
				return m
			}
			b.run(20 * time.Second)
			b.heal()
		},
		"control 0 dies": func(b *bench) { b.kill(center(0)) },
		"control 1 dies": func(b *bench) { b.kill(center(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if took := repair(t, undisturbed-10*time.Second, fault); took > undisturbed+45*time.Second {
				t.Errorf("it takes %v, and %v without the fault", took, undisturbed)
			}
		})
	}
}
