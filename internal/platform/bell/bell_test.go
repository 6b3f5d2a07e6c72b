package bell

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var began = time.Now()

func now() time.Duration { return time.Since(began) }

func newTimer(t *testing.T, clock func() time.Duration, ring func()) *Timer[time.Duration] {
	timer, err := New(t.Context(), clock, ring)
	if err != nil {
		t.Fatal(err)
	}
	return timer
}

func await(t *testing.T, rung <-chan struct{}) {
	t.Helper()
	select {
	case <-rung:
	case <-time.After(time.Minute):
		t.Fatal("a ring was lost")
	}
}

func TestRingsDoNotPileUpBehindASlowOne(t *testing.T) {
	var rings atomic.Int32
	rung, release := make(chan struct{}, 100), make(chan struct{})
	timer := newTimer(t, now, func() {
		rings.Add(1)
		rung <- struct{}{}
		<-release
	})
	timer.Set(now())
	await(t, rung)
	for range 20 {
		timer.Set(now())
		timer.Hurry()
		time.Sleep(time.Millisecond)
	}
	if rings.Load() != 1 {
		t.Errorf("%d rings overlap", rings.Load())
	}
	close(release)
	await(t, rung) // the time that was set meanwhile is not lost
}

// The owner works as a daemon does: it changes its time under a lock, and sets the timer again after each ring.
func TestNoRingIsLostWhileTheTimeMoves(t *testing.T) {
	var mu sync.Mutex
	var timer *Timer[time.Duration]
	due, done := time.Duration(math.MaxInt64), make(chan struct{})
	timer = newTimer(t, now, func() {
		mu.Lock()
		defer mu.Unlock()
		if now() >= due {
			due = math.MaxInt64
			close(done)
		}
		timer.Move(due)
	})
	change := func(wait time.Duration) <-chan struct{} {
		mu.Lock()
		defer mu.Unlock()
		due, done = now()+wait, make(chan struct{})
		if timer.Move(due); rand.N(4) == 0 {
			timer.Hurry()
		}
		return done
	}
	for range 500 {
		for range rand.N(4) {
			change([]time.Duration{-time.Hour, 0, 20 * time.Microsecond, time.Hour}[rand.N(4)])
		}
		await(t, change(rand.N(1500*time.Microsecond)))
	}
}

func TestOnlyMovePutsARingOff(t *testing.T) {
	timer := newTimer(t, func() time.Duration { return 0 }, func() {})
	timer.ringing.Lock()
	defer timer.ringing.Unlock()
	timer.Set(time.Millisecond)
	if timer.Set(time.Hour); timer.due != time.Millisecond {
		t.Errorf("Set put the ring off until %v", timer.due)
	}
	if timer.Move(time.Hour); timer.due != time.Hour {
		t.Errorf("Move left the ring at %v", timer.due)
	}
}

func TestARingComesThoughTheClockStandsOrWasSetBack(t *testing.T) {
	rung := make(chan struct{})
	newTimer(t, func() time.Duration { return 0 }, func() { close(rung) }).Set(24 * time.Hour)
	await(t, rung)
}

func TestNobodyWhoMakesWayIsLeftWaiting(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	makeWay, err := NewMakeWay(ctx)
	if err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 500 {
				makeWay()
			}
		})
	}
	done := make(chan struct{})
	go func() {
		all.Wait()
		end()
		makeWay()
		close(done)
	}()
	await(t, done)
}
