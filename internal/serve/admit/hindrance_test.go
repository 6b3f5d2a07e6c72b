package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// hinder has 50 requests at a time hold the readings up for all of their turns. It returns that share of the time.
func hinder(t *testing.T, who Client, turn time.Duration, meanwhile func(*Gate)) float64 {
	const lasts = 20 * time.Second
	var heldUp atomic.Int64
	l := limits
	l.HeldUp = func() time.Duration { return time.Duration(heldUp.Load()) }
	g := New(l)
	ctx, stop := context.WithTimeout(t.Context(), lasts)
	defer stop()
	var crowd sync.WaitGroup
	for range 50 {
		crowd.Go(func() {
			p, _ := g.Enter(who)
			defer p.Leave()
			for ; p.Work(ctx) == nil; p.Rest() {
				time.Sleep(turn)
				heldUp.Add(int64(turn) / int64(l.Cores()))
			}
		})
	}
	meanwhile(g)
	crowd.Wait()
	mustBeIdle(t, g)
	return l.HeldUp().Seconds() / lasts.Seconds()
}

func TestNoCrowdHoldsTheReadingsUpBeyondItsShare(t *testing.T) {
	for _, who := range []Client{{}, {Duty: true}} {
		for _, turn := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				if share := hinder(t, who, turn, func(*Gate) {}); share < 0.24 || share > 0.26 {
					t.Errorf("%+v, in turns of %v, held them up for %.2f of the time", who, turn, share)
				}
			})
		}
	}
}

func TestThoseOnDutyDoNotPayForACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hinder(t, Client{}, 10*time.Millisecond, func(g *Gate) {
			for range 100 {
				time.Sleep(97 * time.Millisecond)
				began := time.Now()
				if err := serve(t.Context(), g, Client{Duty: true}, 0); err != nil || time.Since(began) > 0 {
					t.Errorf("it waited %v: %v", time.Since(began), err)
				}
			}
		})
	})
}

func TestNoRequestPaysForBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heldUp time.Duration
		l, began := limits, time.Now()
		l.HeldUp = func() time.Duration { return heldUp }
		g := New(l)
		for range 3 {
			heldUp += time.Second
			if err := serve(t.Context(), g, Client{}, 0); err != nil || time.Since(began) > 0 {
				t.Errorf("it waited %v: %v", time.Since(began), err)
			}
		}
	})
}
