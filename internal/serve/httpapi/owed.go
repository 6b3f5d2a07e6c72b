package httpapi

import (
	"errors"

	"example.com/levee/internal/serve/admit"
)

// seenThrough serves a query that changes nothing. One that finds memory short too late for a refusal waits for it, and begins again.
func seenThrough(serve func(*Server, *call) error) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		c.permit.Begin()
		for client := c.client; ; c.client, c.readerGrace = client, 0 { // as before beginPieces
			err := serve(s, c)
			if c.status != 0 || !errors.Is(err, admit.ErrFull) || !c.permit.AwaitMemory(c.Context()) {
				return err
			}
		}
	}
}
