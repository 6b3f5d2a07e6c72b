package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// delayTo passes the messages to a control process through a filter, which may drop (nil) or delay each.
// It returns a function to use in place of run.
func (b *bench) delayTo(c int, filter func(from message.Addr, m *message.Message) (_ *message.Message, late bool)) func(time.Duration) {
	const delay = 12 * step
	unread := map[roster.Time][]func(){}
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if to != center(c) {
			return m
		}
		m, late := filter(from, m)
		if m == nil || !late {
			return m
		}
		unread[b.now.Add(delay)] = append(unread[b.now.Add(delay)], func() { b.control(c).Receive(b.now, from, m) })
		return nil
	}
	return func(d time.Duration) {
		for range d / step {
			b.run(step)
			b.work = append(b.work, unread[b.now]...)
		}
	}
}

// To such a process it looks as if the node were down, and none of its sensors reached a neighbour.
func TestAPoorReplicaThatHasLostTrackOfANodeCallsNoSensorSilent(t *testing.T) {
	b, lost := running(t), false
	run := b.delayTo(1, func(from message.Addr, m *message.Message) (*message.Message, bool) {
		if !lost {
			return m, true
		}
		inner := m
		if m.Relay != nil {
			inner = m.Relay.Message
		}
		if from == store(2) || slices.ContainsFunc(inner.SignedBatches(), func(b *signedlog.Batch) bool { return b.Log.Subregion == 2 }) {
			return nil, true
		}
		m.Replies = slices.DeleteFunc(m.Replies, func(r message.Reply) bool { return r.Node == 2 })
		return m, true
	})
	if run(time.Minute); !b.control(1).Limping() {
		t.Fatal("it does not know that it is the poor one")
	}
	lost = true
	run(2 * time.Minute)
	if alarms := b.alarmsOfKind(api.Silence); len(alarms) > 0 {
		t.Errorf("every sensor reports: %s", alarms[0].Reason)
	}
}

func TestASiteThatMayBeThePoorOneKeepsProbingItsOneLostNode(t *testing.T) {
	b := running(t)
	run := b.delayTo(1, func(from message.Addr, m *message.Message) (*message.Message, bool) {
		if from == store(2) {
			return nil, false
		}
		if m.Leading != nil {
			m.Leading.Links = message.OwnLinks{} // the other's measurement has yet to come
		}
		return m, from == center(0)
	})
	run(10 * time.Second)
	probes, tamper := 0, b.tamper
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(1) && to == store(2) && m.Probe != nil && !m.Probe.Standby {
			probes++
		}
		return tamper(from, to, m)
	}
	if run(5 * time.Second); probes < 4 {
		t.Errorf("%d probes in 5 s", probes)
	}
}

func TestANarrowSiteThatHasHadOnlyAPartOfTheOthersMeasurementBlamesNoNode(t *testing.T) {
	b, clogged := running(t), false
	run := b.delayTo(1, func(from message.Addr, m *message.Message) (*message.Message, bool) {
		if clogged {
			return nil, false
		}
		if m.Leading != nil {
			m.Leading.Links = message.OwnLinks{Wait: time.Millisecond, Samples: 1} // too few to settle it
		}
		return m, from == center(0)
	})
	blames := func() bool {
		return slices.ContainsFunc(b.control(1).EpisodesOf(2), func(e alarm.Episode) bool { return e.Kind == alarm.Isolation })
	}
	run(10 * time.Second)
	clogged = true
	if run(30 * time.Second); blames() {
		t.Error("it raises an alarm about nodes that the other site reaches")
	}
	if run(time.Minute); !blames() {
		t.Error("it raises none, though the other site may have died")
	}
}
