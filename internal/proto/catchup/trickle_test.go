package catchup

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestACheatThatFeignsRestartsGetsNoMoreThanItsShareWhileInDebt(t *testing.T) {
	const perSecond, replicas, cost, lasts = 1000, 2, 100, time.Minute
	for restarts, want := range map[bool]int{false: 0, true: perSecond / replicas * int(lasts/time.Second)} {
		r, admitted := &Ration{PerSecond: perSecond}, 0
		r.Restore(steady.Start, -2*lasts)
		for now := steady.Start; now < steady.Start.Add(lasts); now = now.Add(time.Millisecond) {
			if r.Review(now, restarts, replicas); r.Admits(now) {
				r.chargeTrickle(now, cost)
				admitted += cost
			}
		}
		if admitted != want {
			t.Errorf("with restarts: %v, it gets %d bytes in, want %d", restarts, admitted, want)
		}
	}
}
