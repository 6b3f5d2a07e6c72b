package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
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

func TestAStarvedProcessRaisesASilenceAsSoonButCallsItAStopLater(t *testing.T) {
	var opened []time.Duration
	const passing, lasting = 3 * time.Second, 4 * time.Second
	for _, grace := range []time.Duration{0, passing, lasting} {
		b := newBench(t, func(c *roster.Config) {
			c.Period, c.Length, c.Sensors = 30*time.Second, 120, slices.Repeat([]int{60}, 3)
		})
		b.grace = func() time.Duration { return grace }
		b.start(center(0), b.afterPowerCut(center(0)))
		b.start(center(1), b.afterPowerCut(center(1)))
		b.run(2 * time.Minute)
		members := b.plan.Members(1)
		for _, id := range members[:12] {
			b.mute[id] = true
		}
		// Two of those go on reporting, from either side of the rest.
		runOn := func() {
			for range 4 {
				b.run(b.plan.Period)
				for i, id := range members[:2] {
					r := b.reading(id, b.plan.LastDue(id, b.now), ordinary)
					r.X = uint8(120 + 16*i)
					b.hear(1, r)
				}
			}
		}
		runOn()
		saysStopped := func() bool {
			alarms := b.alarmsOfKind(api.Silence)
			if len(alarms) != 1 {
				t.Fatalf("got %+v", alarms)
			}
			opened = append(opened, alarms[0].Opened.UTC().Sub(b.plan.Start.UTC()))
			return strings.Contains(alarms[0].Reason, "stopped reporting")
		}
		if saysStopped() != (grace == 0) {
			t.Errorf("with a grace of %v: %s", grace, b.alarmsOfKind(api.Silence)[0].Reason)
		}
		if grace == lasting {
			runOn()
			runOn()
			runOn()
		} else {
			grace = 0
		}
		if runOn(); !saysStopped() {
			t.Errorf("later, with a grace of %v: %s", grace, b.alarmsOfKind(api.Silence)[0].Reason)
		}
	}
	if slices.Max(opened)-slices.Min(opened) > time.Second {
		t.Errorf("the alarms opened after %v", opened)
	}
}

// Its leader's stalls come on top of the way between them. In the end the leader answers, or leaves the node to the poor site's own link.
func TestAPoorSiteGivesNoNodeUpForItsLeadersWantOfCPU(t *testing.T) {
	for _, answers := range []bool{true, false} {
		b := newBench(t)
		b.grace = func() time.Duration { return 3 * time.Second }
		b.start(center(0), b.afterPowerCut(center(0)))
		b.run(time.Minute)
		stalls, leads := false, true
		var stalled []message.Reply
		run := b.delayTo(1, func(_ message.Addr, m *message.Message) (*message.Message, bool) {
			if stalls {
				stalled, m.Replies = append(stalled, m.Replies...), nil
			}
			if m.Leading != nil && !leads {
				clear(m.Leading.Nodes)
			}
			return m, true
		})
		b.grace = nil
		b.start(center(1), b.afterPowerCut(center(1)))
		if run(time.Minute); !b.control(1).Limping() {
			t.Fatal("it does not know that it is the poor one")
		}
		q, ready := b.above80(2), false
		q.Watermark, stalls = b.control(1).Watermark(b.now), true
		ticket := b.control(1).Begin(b.now, q, func() { ready = true })
		run(2500 * time.Millisecond)
		if stalls, leads = !answers, answers; answers {
			b.control(1).Receive(b.now, center(0), &message.Message{Replies: stalled})
		}
		if run(2 * time.Second); !ready || ticket.Answer().Label != api.Complete {
			t.Fatalf("the query is not complete; the leader answers: %v, ready: %v", answers, ready)
		}

		b.kill(store(2))
		q.Watermark, ready = b.control(1).Watermark(b.now), false
		ticket = b.control(1).Begin(b.now, q, func() { ready = true })
		if run(5 * time.Second); !ready || ticket.Answer().Label != api.Unavailable {
			t.Errorf("a dead node is not given up; ready: %v", ready)
		}
	}
}
