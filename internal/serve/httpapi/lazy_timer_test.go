package httpapi

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALazyTimerHasComeJustWhileItsLastTimeHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var come atomic.Bool
		var due time.Time
		r, timer := rand.New(rand.NewPCG(1, 2)), lazyTimer{change: come.Store}
		defer timer.stop()
		for step := range 5000 {
			switch r.IntN(6) {
			case 0:
				due = time.Time{}
				timer.set(due)
			case 1, 2:
				due = time.Now().Add(time.Duration(r.IntN(12)-2) * time.Second)
				timer.set(due)
			default:
				time.Sleep(time.Duration(r.IntN(4)) * time.Second)
			}
			if synctest.Wait(); come.Load() != (!due.IsZero() && time.Until(due) <= 0) {
				t.Fatalf("step %d: it says %v at %v, and is set for %v", step, come.Load(), time.Now(), due)
			}
		}
	})
}

func TestAConnectionKeepsDeadlinesThatMove(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	client := must(net.Dial("tcp", l.Addr().String()))
	defer client.Close()
	conn := must(gatheringListener{l, newStrangers()}.Accept())
	defer conn.Close()
	began, flood := time.Now(), make([]byte, 64<<20)
	for _, wait := range []time.Duration{time.Hour, -time.Second, time.Millisecond, 30 * time.Millisecond} {
		_ = conn.SetDeadline(began.Add(wait))
	}
	for _, use := range []func([]byte) (int, error){conn.Read, conn.Write} {
		if _, err := use(flood); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) < 30*time.Millisecond {
			t.Errorf("it ended with %v after %v", err, time.Since(began))
		}
	}
	_ = conn.SetDeadline(time.Time{})
	must(client.Write([]byte{1}))
	if _, err := conn.Read(flood); err != nil {
		t.Errorf("with no deadline: %v", err)
	}
}
