package client

import (
	"bufio"
	"context"
	"iter"
	"time"

	"example.com/levee/api"
)

// Relay reads a stream at the client's first server, over one connection, after the label with an id. It is for a Levee
// server that passes the news on, and has labels of its own. So it believes every label, however late, and gives up only
// if the connection breaks or brings no byte for some seconds. An error is the last that it yields.
func (c *Client) Relay(ctx context.Context, path, id string) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		quiet := time.AfterFunc(giveUpAfter, func() { cancel(errQuiet) })
		defer quiet.Stop()
		body, _, err := c.openStream(ctx, c.fleet.Load().servers[0].base, path, id)
		if err != nil {
			yield(api.Event{}, err)
			return
		}
		defer body.Close()
		lines := bufio.NewReaderSize(watchedReader{body, quiet, func() time.Duration { return giveUpAfter }}, 16<<10)
		for {
			if e, err := readEvent(lines); !yield(e, err) || err != nil {
				return
			}
		}
	}
}
