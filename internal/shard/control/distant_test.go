package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestALeaderThatTurnsDistantDoesNotGetItsNodesBack(t *testing.T) {
	b, distant := running(t), true
	run := b.delayTo(1, func(from message.Addr, m *message.Message) (*message.Message, bool) {
		return m, distant && from == center(0)
	})
	most := 0
	for waited := time.Duration(0); waited < 3*time.Second; waited += step {
		run(step)
		led := b.control(1).Led()
		if most = max(most, led); led < most {
			t.Fatalf("after %v the sound replica leads %d nodes, where it had %d", waited, led, most)
		}
	}
	distant = false
	if run(30 * time.Second); most == 0 || b.control(1).Led() > 0 {
		t.Errorf("it took over %d nodes, and has %d after the repair", most, b.control(1).Led())
	}
}

// The queue on a link that has turned narrow grows, so the leader is never silent.
func TestAFollowerLeavesALeaderWhoseWordsComeEverLater(t *testing.T) {
	b := running(t)
	began, queue := b.now, map[roster.Time][]func(){}
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from != center(0) || to != center(1) {
			return m
		}
		due := b.now.Add(step + b.now.Sub(began))
		queue[due] = append(queue[due], func() { b.control(1).Receive(b.now, from, m) })
		return nil
	}
	for range time.Second / step {
		b.run(step)
		b.work = append(b.work, queue[b.now]...)
	}
	if b.control(1).Led() == 0 {
		t.Error("it still waits for replies that take half a second")
	}
}
