package roles

import (
	"context"
	"io"
	"net/http"
	"time"

	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/serve/httpapi"
	"example.com/levee/internal/world/scenario"
)

// cable is a gateway's way to the other servers, which the fault `cut` severs. Its clients still reach it.
// TCP needs both directions, and sends again what was lost, so nothing passes either way until the heal.
type cable struct{ process *cluster.Process }

// awaitWhole returns once the cable is not cut, or ctx has ended.
func (c cable) awaitWhole(ctx context.Context) error {
	const lookEvery = 50 * time.Millisecond
	for {
		if t := c.process.Troubles(); !t.Cut(scenario.Outbound) && !t.Cut(scenario.Inbound) {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
}

// serve holds up other servers' requests. A stream that one has passed on already ends by itself, once the gateway reaches no shard.
func (c cable) serve(server http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if httpapi.IsFromServer(r) {
			if c.awaitWhole(r.Context()) != nil {
				panic(http.ErrAbortHandler)
			}
		}
		server.ServeHTTP(w, r)
	})
}

// call holds up the gateway's own requests, and their bodies both ways.
func (c cable) call(next http.RoundTripper) http.RoundTripper { return cutCalls{c, next} }

type cutCalls struct {
	cable
	next http.RoundTripper
}

func (c cutCalls) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := c.awaitWhole(r.Context()); err != nil {
		return nil, err
	}
	if r.Body != nil && r.Body != http.NoBody {
		r = r.Clone(r.Context())
		r.Body = cutBody{r.Body, c.cable, r.Context()}
	}
	response, err := c.next.RoundTrip(r)
	if err == nil {
		response.Body = cutBody{response.Body, c.cable, r.Context()}
	}
	return response, err
}

type cutBody struct {
	io.ReadCloser
	cable
	ctx context.Context
}

func (b cutBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if cut := b.awaitWhole(b.ctx); cut != nil {
		return 0, cut
	}
	return n, err
}
