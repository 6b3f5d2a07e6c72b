package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func starvedBench(t *testing.T) *bench {
	b := newBench(t)
	b.grace = func() time.Duration { return 3 * time.Second }
	b.start(center(0), b.afterPowerCut(center(0)))
	b.start(center(1), b.afterPowerCut(center(1)))
	b.run(time.Minute)
	return b
}

func TestAProcessThatIsShortOfCPUSpreadsItsProbesOverTheGrace(t *testing.T) {
	b, probes := starvedBench(t), 0
	b.kill(center(1))
	b.run(5 * time.Second)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == store(2) && m.Probe != nil {
			probes++
			return nil
		}
		return m
	}
	q, ready := b.above80(2), false
	q.Watermark = b.control(0).Watermark(b.now)
	ticket := b.control(0).Begin(b.now, q, func() { ready = true })
	if b.run(2 * time.Second); probes < 4 || probes > 10 {
		t.Errorf("a late node got %d probes in 2 s", probes)
	}
	b.tamper = nil
	if b.run(time.Second); !ready || ticket.Answer().Label != api.Complete {
		t.Errorf("once probes get through, the query is not complete; ready: %v", ready)
	}
}

func TestReplicasThatAreShortOfCPUDoNotBothLeadAfterABriefSilence(t *testing.T) {
	b := starvedBench(t)
	led := func() int { return b.control(0).Led() + b.control(1).Led() }
	usual := led()
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Leading != nil || m.Replies != nil || m.Asks != nil || m.Relay != nil {
			return nil
		}
		return m
	}
	if b.run(500 * time.Millisecond); led() != usual {
		t.Errorf("they lead %d nodes between them, and not %d", led(), usual)
	}
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role == to.Role {
			return nil
		}
		return m
	}
	if b.run(1500 * time.Millisecond); led() != 2*usual {
		t.Errorf("after a long silence they lead %d, and not %d", led(), 2*usual)
	}
}
