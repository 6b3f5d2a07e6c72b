package routing

import (
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func TestOldReadingsOfOneSensorShareTheirNextHop(t *testing.T) {
	r, all := amongMany(t), map[transceiver.Addr]bool{}
	for range 10 {
		r.now = r.now.Add(2 * convoySpan)
		convoy := map[transceiver.Addr]int{}
		for i := range roster.Period(MaxConvoy) {
			for _, f := range r.offer(sending{value: ordinaryFirst.Value, attempt: 1, age: 4 + i}) {
				convoy[f.To]++
				all[f.To] = true
			}
		}
		if len(convoy) != 1 {
			t.Fatalf("a convoy went to %v", convoy)
		}
	}
	if len(all) < 2 {
		t.Errorf("every convoy went to %v", all)
	}
}
