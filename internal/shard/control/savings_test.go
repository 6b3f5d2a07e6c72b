package control

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestARestartAddsToARationOnlyTheTimeThatHasPassed(t *testing.T) {
	for away, want := range map[time.Duration]time.Duration{0: steady.Seldom, 10 * time.Minute: 11 * time.Minute, 5 * time.Hour: 301 * time.Minute, 200 * time.Hour: 72 * time.Hour} {
		r := newRig(t)
		r.after(time.Hour)
		r.sub.holders[0].data.Ration.Forfeit(r.steady())
		r.savings.Tick()
		o := r.Options
		o.Incarnation++
		n, err := Open(r.now().Add(away), o)
		if err != nil {
			t.Fatal(err)
		}
		if got := n.layout.subregion(2).holders[0].data.Ration.Savings(n.clock.Steady()); got != want {
			t.Errorf("after %v away it has %v saved, not %v", away, got, want)
		}
	}
}

func TestARestartForgivesNoDebt(t *testing.T) {
	const debt = 50 * time.Second
	for away, want := range map[time.Duration]time.Duration{0: -debt, 20 * time.Second: -30 * time.Second, 2 * time.Minute: 70 * time.Second, -time.Hour: -debt} {
		r := newRig(t)
		r.after(2 * time.Hour)
		r.sub.holders[0].data.Ration.Restore(r.steady(), -debt)
		r.savings.Tick()
		o := r.Options
		o.Incarnation++
		n, err := Open(r.now().Add(away), o)
		if err != nil {
			t.Fatal(err)
		}
		if got := n.layout.subregion(2).holders[0].data.Ration.Savings(n.clock.Steady()); got != want {
			t.Errorf("after %v away it has %v saved, not %v", away, got, want)
		}
	}
}

func TestADebtOfAShortLifeIsSaved(t *testing.T) {
	const debt = 5 * time.Second
	r := newRig(t)
	r.savings.Tick()
	r.after(time.Second)
	r.sub.holders[0].data.Ration.Restore(r.steady(), -debt)
	r.savings.Tick()
	o := r.Options
	o.Incarnation++
	n, err := Open(r.now(), o)
	if err != nil {
		t.Fatal(err)
	}
	if got := n.layout.subregion(2).holders[0].data.Ration.Savings(n.clock.Steady()); got != -debt {
		t.Errorf("it has %v saved, not %v", got, -debt)
	}
}
