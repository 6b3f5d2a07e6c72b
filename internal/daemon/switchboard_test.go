package daemon

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
)

func TestOneTimerResendsOnEveryLine(t *testing.T) {
	const lines, sendings = 20, 2
	var peers []message.Addr
	for s := range lines {
		peers = append(peers, message.StorageAddr(s))
	}
	b, sent := must(newSwitchboard(t.Context(), peers)), make(chan message.Addr, 100*lines)
	for _, peer := range peers {
		l := b.lines[peer]
		l.mu.Lock()
		l.end.Options = link.Options{Transmit: func(to message.Addr, _ []byte) { sent <- to }, Drop: func(message.Addr) {}}
		l.mu.Unlock()
		l.up(nil)
		b.Send(peer, &message.Message{Edition: 1})
		flush(b.takeSending())
		time.Sleep(3 * time.Millisecond) // so that each has a time of its own
	}
	b.lines[peers[0]].down() // the time that the timer is set for is called off

	counts := map[message.Addr]int{}
	for done := 0; done < lines-1; {
		select {
		case to := <-sent:
			if counts[to]++; to != peers[0] && counts[to] == sendings {
				done++
			}
		case <-time.After(time.Minute):
			t.Fatalf("a packet that nobody acknowledges has gone only so often: %v", counts)
		}
	}
}
