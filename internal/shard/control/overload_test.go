package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

func TestAProcessThatIsBehindInItsReadingCallsNoNodeDown(t *testing.T) {
	b := newBench(t)
	var stuckSince roster.Time
	b.grace = func() time.Duration {
		if stuckSince == 0 {
			return 0
		}
		return b.now.Sub(stuckSince)
	}
	b.start(center(0), disk.NewMemory())
	b.run(time.Minute)

	var unread []func()
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if to != center(0) {
			return m
		}
		unread = append(unread, func() { b.control(0).Receive(b.now, from, m) })
		return nil
	}
	stuckSince = b.now
	q, ready := b.above80(2), false
	q.Watermark = b.control(0).Watermark(b.now)
	ticket := b.control(0).Begin(b.now, q, func() { ready = true })
	b.run(3 * b.plan.Deadline)
	if ready {
		t.Fatalf("it answered without reading the replies: %+v", ticket.Answer().Subregions)
	}
	for _, read := range unread {
		read()
	}
	b.tamper, stuckSince = nil, 0
	b.run(time.Second)
	if !ready || ticket.Answer().Label != api.Complete {
		t.Errorf("ready: %v, %+v", ready, ticket.Answer().Subregions)
	}

	b.kill(store(2))
	b.expect(b.ask(2), api.Unavailable, 0, 0)
}

func TestAReadingOfTheClockThatWaitedLongIsNoJump(t *testing.T) {
	b := newBench(t)
	b.wall = func() roster.Time { return b.now }
	b.start(center(0), disk.NewMemory())
	b.run(time.Minute)
	if verdict, _ := b.control(0).Clock(b.now.Add(-5 * time.Second)); verdict != clock.InStep {
		t.Errorf("the clock is %v", verdict)
	}
}
