package catalog

import (
	"testing"

	"example.com/levee/internal/proto/steady"
)

func TestTurnsGoInOrderAndAStalledOneEnds(t *testing.T) {
	var turns turns
	links, now := [maxTurns + 2]link{}, steady.Time(1)
	for range 2 {
		for i := range links {
			if turns.take(now, &links[i]) != (i < maxTurns) {
				t.Errorf("link %d", i)
			}
		}
	}
	busy := turns.next(now)
	turns.end(&links[0])
	if busy != nil || turns.next(now) != &links[maxTurns] || !turns.take(now, &links[maxTurns]) || turns.next(now) != nil {
		t.Error("a turn that has ended does not go to the first in the queue alone")
	}
	if now = now.Add(steady.Moment); turns.next(now) != &links[maxTurns+1] || turns.next(now) != nil {
		t.Error("a stalled turn does not go to the next")
	}
}
