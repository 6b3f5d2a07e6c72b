package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

// retired21 returns a network that has confirmed one action, in subregion 2.
func retired21(t *testing.T) *bench {
	b := running(t)
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.run(5 * time.Second)
	return b
}

func (b *bench) requireDoubt(when string, c int, want bool) {
	b.t.Helper()
	doubt := len(b.control(c).RecordsInDoubt([]int{2})) > 0
	if actions := len(b.control(c).Actions()); doubt != want || !doubt && actions != 1 {
		b.t.Fatalf("%s, control %d has %d actions, and is in doubt: %v", when, c, actions, doubt)
	}
}

func TestRecordsAreInDoubtUntilTheyHaveBeenRead(t *testing.T) {
	b := retired21(t)
	b.kill(center(1))
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if log, brings := logIn(m); brings && log.Office {
			return nil
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	b.run(5 * time.Second)
	b.requireDoubt("with replies but no records", 0, true)
	b.start(center(1), b.afterPowerCut(center(1)))
	b.run(5 * time.Second)
	b.requireDoubt("with its twin's word too", 0, true)
	b.kill(center(1))
	b.heal()
	b.run(5 * time.Second)
	b.requireDoubt("with the holders' records, and its twin down", 0, true)
	b.start(center(1), b.afterPowerCut(center(1)))
	b.run(5 * time.Second)
	b.requireDoubt("with the records", 0, false)
}

// Both disks are new and the replicas have met, so only the unread records are left to doubt.
func TestAHoldersReplyIsNoReadingOfItsRecords(t *testing.T) {
	b := retired21(t)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if log, brings := logIn(m); brings && log.Office {
			return nil
		}
		return m
	}
	b.kill(center(1))
	b.start(center(0), disk.NewMemory())
	b.start(center(1), disk.NewMemory())
	b.run(10 * time.Second)
	b.requireDoubt("with replies but no records", 0, true)
	b.heal()
	b.run(10 * time.Second)
	b.requireDoubt("with the records", 0, false)
}

func TestTwoEmptyReplicasDoNotVouchForEachOther(t *testing.T) {
	b := retired21(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role == message.Storage || to.Role == message.Storage {
			return nil
		}
		return m
	}
	b.run(10 * time.Second)
	b.requireDoubt("in an outage", 0, false)
	b.start(center(0), disk.NewMemory())
	b.run(10 * time.Second)
	b.requireDoubt("refilled by its twin", 0, false)
	b.kill(center(1))
	b.start(center(0), disk.NewMemory())
	b.start(center(1), disk.NewMemory())
	b.run(10 * time.Second)
	b.requireDoubt("with both wiped", 0, true)
	b.heal()
	b.run(10 * time.Second)
	b.requireDoubt("after the outage", 1, false)
}

func TestAReplicaThatIsCutOffDoubtsRecordsThatItHadRead(t *testing.T) {
	b := retired21(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) || to == center(0) {
			return nil
		}
		return m
	}
	b.kill(store(3))
	b.run(10 * time.Second)
	b.requireDoubt("cut off", 0, true)
	b.requireDoubt("without its twin and a holder", 1, true)
	b.start(store(3), b.afterPowerCut(store(3)))
	b.run(5 * time.Second)
	b.requireDoubt("with all the holders", 1, false)
	b.heal()
	b.kill(store(3))
	b.run(10 * time.Second)
	b.requireDoubt("with its twin and most holders", 1, false)
}

func TestAReplicaThatResumesTakesNoOldWordForAComparison(t *testing.T) {
	b := running(t)
	paused := b.control(1)
	var waiting []func()
	b.kill(center(1))
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if to == center(1) {
			waiting = append(waiting, func() { paused.Receive(b.now, from, m) })
		}
		return m
	}
	b.run(2 * time.Second)
	b.tamper = nil // its buffers are full
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.run(time.Minute)
	b.nodes[center(1)] = paused
	for _, arrive := range waiting {
		arrive()
	}
	b.requireDoubt("on resuming", 1, true)
	b.heal()
	b.run(5 * time.Second)
	b.requireDoubt("later", 1, false)
}

func TestAReplicaThatLostItsDiskDoesNotStandInForAHolderThatIsAway(t *testing.T) {
	for name, twinRestarts := range map[string]bool{"its twin was down": true, "its twin was cut off": false} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			apart := func(who message.Addr) bool { return who == center(0) || who == store(2) }
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				if apart(from) != apart(to) {
					return nil
				}
				return m
			}
			b.run(10 * time.Second)
			confirmed := false
			if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() { confirmed = true }); err != nil {
				t.Fatal(err)
			}
			if b.run(5 * time.Second); !confirmed {
				t.Fatal("one holder does not confirm it")
			}
			b.kill(store(2))
			b.start(center(0), disk.NewMemory())
			if twinRestarts {
				b.start(center(1), b.afterPowerCut(center(1)))
			}
			b.heal()
			b.run(20 * time.Second)
			b.requireDoubt("with its only holder down", 0, true)
			b.requireDoubt("with its only holder down", 1, true)
			b.start(store(2), b.afterPowerCut(store(2)))
			b.run(10 * time.Second)
			b.requireDoubt("with the holder back", 0, false)
			b.requireDoubt("with the holder back", 1, false)
		})
	}
}

// To all that are left, this is a node that has been dead throughout, and a site that was down until it got a new disk.
func TestALongDeadHolderMayHaveEarlierActionsButNoLaterOnes(t *testing.T) {
	b := running(t)
	b.kill(store(2))
	b.run(2 * time.Minute)
	b.split(center(0), store(2))
	b.start(store(2), b.afterPowerCut(store(2)))
	b.run(10 * time.Second)
	b.confirmedOrder(21, api.VerbRetire)
	if since := b.control(1).SureOfActionsSince(); since != 0 {
		t.Errorf("without its twin, a replica is sure of the actions since %v", since)
	}
	b.kill(store(2))
	b.start(center(0), disk.NewMemory())
	wiped := b.now
	b.heal()
	b.run(time.Minute)
	for c := range 2 {
		b.requireDoubt("with both sites up", c, true)
		if since := b.control(c).SureOfActionsSince(); len(b.control(c).Actions()) > 0 || since < wiped.Stamp() || since > wiped.Add(5*time.Second).Stamp() {
			t.Errorf("control %d has %v, and is sure since %v; the disk was lost at %v", c, b.control(c).Actions(), since, wiped.Stamp())
		}
	}
}
