package admit

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestATurnComesOnlyOnceItIsReadyAndACoreIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		var requests sync.WaitGroup
		var working, served atomic.Int32
		for range 400 {
			p, _ := g.Enter(Client{})
			turn, ready := p.Later(), new(atomic.Bool)
			requests.Go(func() {
				time.Sleep(rand.N[time.Duration](50) * time.Millisecond) // for some, after the request has left
				ready.Store(true)
				turn.Ready()
			})
			requests.Go(func() {
				defer p.Leave()
				ctx, cancel := context.WithTimeout(t.Context(), rand.N[time.Duration](150)*time.Millisecond)
				defer cancel()
				if turn.Wait(ctx) != nil {
					return
				}
				if busy := working.Add(1); busy > 2 || !ready.Load() {
					t.Errorf("%d requests have the 2 cores, and this one is ready: %v", busy, ready.Load())
				}
				time.Sleep(time.Millisecond)
				working.Add(-1)
				served.Add(1)
			})
		}
		if requests.Wait(); served.Load() < 100 {
			t.Errorf("only %d were served", served.Load())
		}
		mustBeIdle(t, g)
	})
}

func TestReadyDoesNotWaitForABusyGate(t *testing.T) {
	g := New(limits)
	p, _ := g.Enter(Client{})
	turn := p.Later()
	g.mu.Lock()
	turn.Ready()
	g.mu.Unlock()
	if err := turn.Wait(t.Context()); err != nil || g.lanes[otherQueries].busy != 1 {
		t.Errorf("it has %d cores: %v", g.lanes[otherQueries].busy, err)
	}
	again := p.Later()
	if again.Ready(); again.Wait(t.Context()) != nil || g.lanes[otherQueries].busy != 1 {
		t.Errorf("after a second turn it has %d cores", g.lanes[otherQueries].busy)
	}
	p.Leave()
	mustBeIdle(t, g)
}

func TestATurnEndsWhenItsRequestIsCutOff(t *testing.T) {
	for _, queued := range []bool{false, true} {
		noCores := limits
		noCores.Cores = func() int { return 0 }
		g := New(noCores)
		p, _ := g.Enter(Client{})
		turn := p.Later()
		if queued {
			turn.Ready()
		}
		if p.cutOff(); !queued {
			turn.Ready()
		}
		if err := turn.Wait(t.Context()); !errors.Is(err, ErrFull) {
			t.Errorf("queued %v: %v", queued, err)
		}
		p.Leave()
		mustBeIdle(t, g)
	}
}
