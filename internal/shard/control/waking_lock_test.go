package control

import (
	"testing"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

func TestAnAnswerJustAfterAPauseTakesTheLedgersLockOnce(t *testing.T) {
	r := newRig(t)
	for p := range roster.Period(4) {
		r.logReadings(p, 900, 21)
	}
	r.at(r.Plan.PeriodStart(4))
	found := &assessment{Standing: ledger.Standing{Facts: availability.Sound()}, nearUnread: true}
	pending := &PendingQuery{node: r.Node, query: r.pressure(0, 2), arrived: r.now(), parts: []*assessment{found}}
	answered := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 2_000 && err == nil; i++ {
			_, err = pending.AppendParts(0, pending.query.EmptyAnswer(), new(excerpt.List), func() error { return nil })
		}
		answered <- err
	}()
	go func() {
		for t.Context().Err() == nil {
			r.ledger.Enter(nil)
		}
	}()
	select {
	case err := <-answered:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(3 * time.Minute): //nolint:forbidigo // it only bounds a deadlock
		t.Error("the answer and a writer wait for each other")
	}
}
