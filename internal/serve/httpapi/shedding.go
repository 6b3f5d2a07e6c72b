package httpapi

import (
	"context"
	"time"

	"example.com/levee/internal/platform/bell"
)

// shed tells the shedder of the process's lag, until ctx ends.
func (s *Server) shed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case lag := <-s.Lags:
			s.shedder.Observe(lag)
			s.feeds.Distance() // so that it is known from before an overload
		}
	}
}

// admit returns once a query of the expected cost may begin, or refuses it before anything is spent on it.
// It charges long work only its first turns. Its helpers are charged the rest as they go.
func (s *Server) admit(c *call, cost time.Duration) error {
	if err := s.awaitTurn(c); err != nil {
		return err
	}
	if cost >= longCost {
		bell.LongWork()
		s.Widen()
		c.keepWaiting()
	}
	return c.permit.Expect(min(cost, longCost))
}

// awaitTurn returns at once unless the process is short of CPU.
func (s *Server) awaitTurn(c *call) error {
	if c.admitted || c.client.Essential {
		return nil
	}
	c.admitted = true
	if err := s.shareLoad(c); err != nil {
		return err
	}
	turn, err := s.shedder.Admit(c.client)
	if turn == nil {
		return err
	}
	c.permit.Rest()
	select {
	case <-turn:
		return nil
	case <-c.Context().Done():
		return c.Context().Err()
	}
}
