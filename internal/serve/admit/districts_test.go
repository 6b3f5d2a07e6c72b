package admit

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The clock here is synctest's, so the waits are exact.
func TestOneDistrictsCrowdDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		ctx, stop := context.WithCancel(t.Context())
		var crowd sync.WaitGroup
		for n := range 2 * limits.Seats {
			crowd.Go(func() {
				for ctx.Err() == nil {
					if serve(ctx, g, Client{Name: fmt.Sprint("viewer ", n), District: "Wet"}, 3*time.Millisecond) != nil {
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
		for n := range 50 {
			time.Sleep(20 * time.Millisecond)
			// It costs more than any of the crowd's, so it would be refused with them.
			began := time.Now()
			if err := serve(ctx, g, Client{Name: fmt.Sprint("viewer ", n), District: "Dry"}, 10*time.Millisecond); err != nil || time.Since(began) > 25*time.Millisecond {
				t.Errorf("the other district waited %v: %v", time.Since(began), err)
			}
		}
		stop()
		crowd.Wait()
		mustBeIdle(t, g)
	})
}

func TestOneDistrictsCrowdDoesNotFillTheLineOfAProcessThatSheds(t *testing.T) {
	var s Shedder
	for range 20 {
		s.Observe(time.Second)
	}
	refused := 0
	for n := range 100 {
		if _, err := s.Admit(Client{Name: fmt.Sprint("viewer ", n), District: "Wet"}); err != nil {
			refused++
		}
	}
	turn, err := s.Admit(Client{Name: "viewer", District: "Dry"})
	if err != nil || refused == 0 {
		t.Fatalf("with %d of the crowd refused: %v", refused, err)
	}
	s.Observe(time.Second)
	s.Observe(time.Second)
	select {
	case <-turn:
	default:
		t.Error("the other district waits behind the whole crowd")
	}
}

func TestOneDistrictsCrowdLeavesMemoryForAnother(t *testing.T) {
	g := New(limits)
	hold := func(who Client) error {
		p, err := g.Enter(who)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Leave)
		return p.Hold(20)
	}
	held := 0
	for hold(Client{Name: fmt.Sprint("viewer ", held), District: "Wet"}) == nil {
		held++
	}
	for n := range 3 {
		if err := hold(Client{Name: fmt.Sprint("viewer ", n), District: "Dry"}); err != nil || held < 30 {
			t.Errorf("beside %d of the crowd's answers, the other district's gets %v", held, err)
		}
	}
}
