package admit

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var limits = Limits{Cores: func() int { return 2 }, Seats: 1000, Bytes: 1000, Backlog: 250 * time.Millisecond}

func mustBeIdle(t *testing.T, g *Gate) {
	t.Helper()
	if g.memory.free != limits.Bytes || len(g.memory.holders) > 0 {
		t.Errorf("left behind: %d bytes free", g.memory.free)
	}
	for i := range g.lanes {
		l := &g.lanes[i]
		if l.busy != 0 || l.seats != limits.Seats || l.cost != 0 || len(l.districts)+l.queued > 0 {
			t.Errorf("left behind: %+v", l)
		}
	}
}

// serve is a request that computes for so long.
func serve(ctx context.Context, g *Gate, who Client, cost time.Duration) error {
	p, err := g.Enter(who)
	if err != nil {
		return err
	}
	defer p.Leave()
	if err := p.Expect(cost); err != nil {
		return err
	}
	err = p.Work(ctx)
	for ; cost > 0 && err == nil; cost -= time.Millisecond {
		time.Sleep(time.Millisecond)
		err = p.Yield(ctx)
	}
	return err
}

// The clock here is synctest's, so the waits are exact.
func TestGreedyClientsDoNotDelayAModestOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		ctx, stop := context.WithCancel(t.Context())
		var greedy sync.WaitGroup
		var refused sync.Map
		for name, cost := range map[string]time.Duration{"many": time.Millisecond, "heavy": time.Second} {
			for range 600 {
				greedy.Go(func() {
					for ctx.Err() == nil {
						if err := serve(ctx, g, Client{Name: name}, cost); err != nil {
							refused.Store(err, true)
							time.Sleep(50 * time.Millisecond)
						}
					}
				})
			}
		}
		for range 50 {
			time.Sleep(20 * time.Millisecond)
			began := time.Now()
			if err := serve(ctx, g, Client{Name: "modest"}, time.Millisecond); err != nil || time.Since(began) > 8*time.Millisecond {
				t.Fatalf("the modest client waited %v: %v", time.Since(began), err)
			}
		}
		stop()
		greedy.Wait()
		for _, want := range []error{ErrSeats, ErrBacklog} {
			if _, seen := refused.Load(want); !seen {
				t.Errorf("nobody was told: %v", want)
			}
		}
		mustBeIdle(t, g)
	})
}

func TestOneClientCannotTakeAllMemory(t *testing.T) {
	g := New(limits)
	slow, _ := g.Enter(Client{Name: "slow"})
	slower, _ := g.Enter(Client{Name: "slow"})
	other, _ := g.Enter(Client{Name: "other"})
	if err := slow.Hold(500); err != nil {
		t.Fatal(err)
	}
	if err := slower.Hold(1); !errors.Is(err, ErrMemory) {
		t.Errorf("more than half: %v", err)
	}
	if err := other.Hold(250); err != nil {
		t.Errorf("the other client: %v", err)
	}
	slow.Leave()
	if err := slower.Hold(300); err != nil {
		t.Errorf("once memory is free: %v", err)
	}
	slower.Leave()
	other.Leave()
	mustBeIdle(t, g)
}

// crowd has so many clients ask one at a time, until it is stopped. It returns their refusals.
func crowd(ctx context.Context, g *Gate, clients int, cost time.Duration) (stop func() *sync.Map) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var refused sync.Map
	for i := range clients {
		running.Go(func() {
			for ctx.Err() == nil {
				if refusal, ok := errors.AsType[*Refusal](serve(ctx, g, Client{Name: strconv.Itoa(i)}, cost)); ok {
					refused.Store(refusal, true)
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	return func() *sync.Map {
		cancel()
		running.Wait()
		return &refused
	}
}

func TestACrowdDoesNotDelay(t *testing.T) {
	for name, c := range map[string]struct {
		who          Client
		crowd        int
		theirs, wait time.Duration
	}{
		"a client on duty": {Client{Name: "engineer", Duty: true}, 2000, time.Millisecond, time.Millisecond},
		"a cheap query":    {Client{Name: "modest"}, 900, time.Second, 8 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := New(limits)
				stop := crowd(t.Context(), g, c.crowd, c.theirs)
				for range 50 {
					time.Sleep(20 * time.Millisecond)
					began := time.Now()
					if err := serve(t.Context(), g, c.who, time.Millisecond); err != nil || time.Since(began) > c.wait {
						t.Errorf("it waited %v: %v", time.Since(began), err)
					}
				}
				for refusal := range stop().Range {
					if refusal.(*Refusal).Greedy {
						t.Errorf("a client with one request was told: %v", refusal)
					}
				}
				mustBeIdle(t, g)
			})
		})
	}
}

func TestNoLaneShutsOutAnother(t *testing.T) {
	all := []Client{{Duty: true, Round: true}, {Duty: true}, {Round: true}, {}, {Essential: true}}
	for _, greedy := range all {
		synctest.Test(t, func(t *testing.T) {
			g := New(limits)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			for range 50 {
				running.Go(func() {
					for ctx.Err() == nil {
						_ = serve(ctx, g, greedy, time.Second) // it may be refused
						time.Sleep(time.Millisecond)
					}
				})
			}
			for _, modest := range all {
				modest.Name = "modest"
				for range 20 {
					time.Sleep(50 * time.Millisecond)
					began := time.Now()
					if err := serve(ctx, g, modest, time.Millisecond); err != nil || time.Since(began) > 8*time.Millisecond {
						t.Fatalf("beside %+v, %+v waited %v: %v", greedy, modest, time.Since(began), err)
					}
				}
			}
			stop()
			running.Wait()
			mustBeIdle(t, g)
		})
	}
}

func TestLargeAnswersOnDutyLeaveMemoryForSmallOnes(t *testing.T) {
	g := New(limits)
	small, _ := g.Enter(Client{Name: "small"})
	if err := small.Hold(20); err != nil {
		t.Fatal(err)
	}
	fill := func(bytes int64) (taken int) {
		for ; ; taken++ {
			if p, _ := g.Enter(Client{Name: fmt.Sprint(bytes, taken), Duty: true}); p.Hold(bytes) != nil {
				return taken
			}
		}
	}
	if large, lesser := fill(40), fill(10); large < 15 || lesser < 10 {
		t.Errorf("%d large answers on duty leave room for %d small ones", large, lesser)
	}
	another, _ := g.Enter(Client{Name: "another"})
	if err := errors.Join(small.Work(t.Context()), another.Hold(20)); err != nil {
		t.Errorf("with %d bytes free: %v", g.memory.free, err)
	}
}

func TestAStandingRequestOutgrowsTheMemoryAndKeepsNewOnesOut(t *testing.T) {
	g := New(limits)
	var standing []*Permit
	for i := range 4 {
		p, _ := g.Enter(Client{Name: strconv.Itoa(i)})
		if err := errors.Join(p.Stand(100), p.Stand(400)); err != nil {
			t.Fatal(err)
		}
		standing = append(standing, p)
	}
	engineer, _ := g.Enter(Client{Name: "engineer", Duty: true})
	if err := engineer.Hold(10); !errors.Is(err, ErrFull) || standing[0].Stand(401) != nil {
		t.Errorf("a new request got %v, or cut off one that stands", err)
	}
	if err := standing[1].Stand(1000); !errors.Is(err, ErrFull) {
		t.Errorf("beyond twice the memory, the largest got %v", err)
	}
}

func TestCheapQueriesDoNotStarveADearOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		stop := crowd(t.Context(), g, 19, time.Millisecond)
		began := time.Now()
		// A twentieth of two cores would take 1 s.
		if err := serve(t.Context(), g, Client{Name: "dear"}, 100*time.Millisecond); err != nil || time.Since(began) > 1500*time.Millisecond {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
		stop()
		mustBeIdle(t, g)
	})
}

func TestTheSlowestDownloadGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		ended, done := make(chan int, 4), make(chan struct{})
		for i := range 4 {
			p, _ := g.Enter(Client{Name: strconv.Itoa(i)})
			if err := p.Hold(200); err != nil {
				t.Fatal(err)
			}
			go func() {
				defer p.Leave()
				broken := make(chan struct{})
				_ = p.Send(func() error {
					select {
					case <-broken:
						ended <- i
					case <-done:
					}
					return nil
				}, func() { close(broken) })
			}()
			time.Sleep(time.Millisecond)
		}
		newcomer, _ := g.Enter(Client{Name: "newcomer"})
		if err := newcomer.Hold(200); !errors.Is(err, ErrFull) {
			t.Errorf("before any download is slow: %v", err)
		}
		time.Sleep(time.Second)
		if err := newcomer.Hold(200); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); len(ended) != 1 || <-ended != 0 {
			t.Error("it was not just the oldest download that was cut off")
		}
		again, _ := g.Enter(Client{Name: "0"})
		if err := again.Hold(200); !errors.Is(err, ErrFull) {
			t.Errorf("a slow client cut off another: %v", err)
		}
		again.Leave()
		engineer, _ := g.Enter(Client{Name: "engineer", Duty: true})
		if err := engineer.Hold(900); err != nil {
			t.Errorf("on duty: %v", err)
		}
		if err := newcomer.Work(t.Context()); !errors.Is(err, ErrFull) {
			t.Errorf("a request that lost its memory went on: %v", err)
		}
		close(done)
		newcomer.Leave()
		engineer.Leave()
		synctest.Wait()
		mustBeIdle(t, g)
	})
}

// Nobody can queue for the core until the process has read its sockets.
func TestALongRequestMakesWayForTheSocketsAfterEachTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, served := New(limits), 0
		g.limits.Cores = func() int { return 1 }
		g.limits.MakeWay = func() { // a short request comes, finds the core free, and makes no way itself
			if serve(t.Context(), g, Client{Name: "short"}, turnLength/2) == nil {
				served++
			}
		}
		if err := serve(t.Context(), g, Client{}, 10*turnLength); err != nil || served != 10 {
			t.Errorf("%d requests were served between ten turns: %v", served, err)
		}
		mustBeIdle(t, g)
	})
}
