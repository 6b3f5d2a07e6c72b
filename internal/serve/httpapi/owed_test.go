package httpapi

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/internal/serve/admit"
)

func TestAQueryThatHasQueuedWaitsForItsMemory(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		queued        time.Duration
		status, tries int
		err           error
	}{
		"at once":          {0, 0, 1, admit.ErrFull},
		"after a queue":    {time.Second, 0, 2, nil},
		"with status sent": {time.Second, http.StatusOK, 1, admit.ErrFull},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, c := gateOf(8, 1000), callWith(t.Context(), plenty)
			c.permit = must(gate.Enter(admit.Client{}))
			other := must(gate.Enter(admit.Client{Name: "other"}))
			if err := other.Hold(800); err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(2*time.Second, other.Leave).Stop()
			tries := 0
			err := seenThrough(func(_ *Server, c *call) error {
				time.Sleep(want.queued)
				tries, c.status = tries+1, want.status
				return c.permit.Hold(200)
			})(nil, c)
			if !errors.Is(err, want.err) || tries != want.tries {
				t.Errorf("%s: after %d tries: %v", name, tries, err)
			}
		})
	}
}
