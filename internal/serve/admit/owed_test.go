package admit

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// download is a query whose answer grows to so many bytes, and which its client takes so long to read.
func download(ctx context.Context, g *Gate, who Client, bytes int64, reading time.Duration) error {
	p, err := g.Enter(who)
	if err != nil {
		return err
	}
	defer p.Leave()
	answer := func() error {
		if err := p.Expect(time.Millisecond); err != nil {
			return err
		}
		err := p.Work(ctx)
		for held := bytes / 4; held <= bytes && err == nil; held += bytes / 4 {
			time.Sleep(time.Millisecond)
			err = p.Hold(held)
		}
		if err != nil {
			return err
		}
		read, cutOff := context.WithTimeout(ctx, reading)
		defer cutOff()
		return p.Send(func() error { <-read.Done(); return nil }, cutOff)
	}
	for p.Begin(); ; {
		if err := answer(); !errors.Is(err, ErrFull) || !p.AwaitMemory(ctx) {
			return err
		}
	}
}

func TestAQueryIsRefusedAtOnceOrAnswered(t *testing.T) {
	for name, reading := range map[string]time.Duration{"slow readers": 200 * time.Millisecond, "clients that read nothing": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, began := New(limits), time.Now()
				var clients sync.WaitGroup
				var answered, refused atomic.Int64
				for i := range 80 {
					clients.Go(func() {
						for time.Since(began) < 20*time.Second {
							asked := time.Now()
							if err := download(t.Context(), g, Client{Name: strconv.Itoa(i)}, 60, reading); err == nil {
								answered.Add(1)
								continue
							} else if refused.Add(1); time.Since(asked) > promptRefusal {
								t.Errorf("after %v: %v", time.Since(asked), err)
								return
							}
							time.Sleep(time.Second)
						}
					})
				}
				// All get in the first time, though the memory has room for 14.
				if clients.Wait(); answered.Load() < 80 || refused.Load() == 0 {
					t.Errorf("%d were answered, and %d refused", answered.Load(), refused.Load())
				}
				mustBeIdle(t, g)
			})
		})
	}
}

func TestAQueryDoesNotWaitLongForMemoryThatNobodyGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		stream, _ := g.Enter(Client{Name: "stream"})
		query, _ := g.Enter(Client{Name: "query"})
		query.Begin()
		time.Sleep(time.Second)
		if err := errors.Join(stream.Hold(800), query.Hold(200)); !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
		if since := time.Now(); query.AwaitMemory(t.Context()) || time.Since(since) > time.Second || query.account.district.owed.bytes != 0 {
			t.Errorf("it waited %v, and %d bytes are still owed", time.Since(since), query.account.district.owed.bytes)
		}
		stream.Leave()
		query.Leave()
		mustBeIdle(t, g)
	})
}

func TestAQueryWaitsForTheMemoryOfOneThatHasYetToGetACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		g.limits.Cores = func() int { return 1 }
		busy, _ := g.Enter(Client{Name: "busy"})
		holder, _ := g.Enter(Client{Name: "holder"})
		query, _ := g.Enter(Client{Name: "query"})
		holder.Begin()
		query.Begin()
		time.Sleep(time.Second)
		if err := errors.Join(busy.Work(t.Context()), holder.Hold(800), query.Hold(200)); !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
		time.AfterFunc(3*time.Second, busy.Leave)
		go func() {
			defer holder.Leave()
			_ = holder.Work(t.Context())
		}()
		if !query.AwaitMemory(t.Context()) {
			t.Error("it was refused")
		}
		query.Leave()
	})
}

func TestALongLineTurnsAwayOnlyQueriesLikeThoseInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(limits)
		stream, _ := g.Enter(Client{Name: "stream"})
		if err := stream.Hold(800); err != nil {
			t.Fatal(err)
		}
		var waiting sync.WaitGroup
		defer waiting.Wait()
		for i := range 5 {
			p, _ := g.Enter(Client{Name: strconv.Itoa(i)})
			p.Begin()
			time.Sleep(2 * promptRefusal)
			if err := errors.Join(p.Expect(time.Millisecond), p.Hold(200)); !errors.Is(err, ErrFull) {
				t.Fatal(err)
			}
			waiting.Go(func() { p.AwaitMemory(t.Context()) })
		}
		synctest.Wait()
		p, _ := g.Enter(Client{Name: "newcomer"})
		if wide, narrow := p.Expect(time.Millisecond), p.Expect(time.Millisecond/4); !errors.Is(wide, ErrBusy) || narrow != nil {
			t.Errorf("a wide query: %v; a narrow one: %v", wide, narrow)
		}
	})
}
