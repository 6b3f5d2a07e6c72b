package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// flooding begins with an empty answer, which grows by some gaps in its 5th second. From its 20th the first server has some trouble for a time.
type flooding struct {
	began   time.Time
	gaps    int
	trouble string
	lasts   time.Duration
}

func (s flooding) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/readyz" {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		fmt.Fprint(w, "event: answer\ndata: {}\n\n")
		for beat := 0; r.Context().Err() == nil; beat++ {
			age := time.Since(s.began) - 20*time.Second
			troubled := r.URL.Port() == "1" && age > 0 && age < s.lasts
			switch {
			case beat == 10 && age < 0:
				fmt.Fprintf(w, "event: change\ndata: {\"gaps\":[{}%s]}\n\n", strings.Repeat(",{}", s.gaps))
			case troubled && s.trouble == "silent":
			case troubled && s.trouble == "late":
				fmt.Fprint(w, ":\n\n")
			default:
				fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q,\"degraded\":%v}\n\n", time.Now().UTC().Format(time.RFC3339Nano), troubled)
			}
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAStreamThatHasGrownBearsWithItsServerForAsLongAsAMoveTakes(t *testing.T) {
	const flood = int(3 * time.Second / entryTakes)
	for _, c := range []struct {
		flooding
		// left is why it leaves, and within is how soon. It is nil if it stays.
		left   error
		within time.Duration
	}{
		{flooding{gaps: 0, trouble: "silent", lasts: 3 * time.Second}, errQuiet, 2 * time.Second},
		{flooding{gaps: flood, trouble: "silent", lasts: 3 * time.Second}, nil, 0},
		{flooding{gaps: flood, trouble: "silent", lasts: time.Hour}, errQuiet, 5 * time.Second},
		{flooding{gaps: flood, trouble: "late", lasts: 3 * time.Second}, nil, 0},
		{flooding{gaps: flood, trouble: "late", lasts: time.Hour}, errUnlabelled, 5 * time.Second},
		{flooding{gaps: flood, trouble: "degraded", lasts: 6 * time.Second}, nil, 0},
		{flooding{gaps: flood, trouble: "degraded", lasts: time.Hour}, errDegraded, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
			if err != nil {
				t.Fatal(err)
			}
			c.began = time.Now()
			servers := &http.Client{Transport: c.flooding}
			client.credentials.get().streams, client.credentials.get().calls = servers, servers
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var broke []string
			var after time.Duration
			for e, err := range client.Events(ctx, api.StreamQuery{}) {
				if err != nil && !errors.Is(err, ErrNoLabel) {
					t.Fatal(err)
				}
				if e.Broke != nil {
					broke, after = append(broke, e.Broke...), time.Since(c.began)-20*time.Second
				}
			}
			if c.left == nil && broke != nil || c.left != nil && (len(broke) != 1 || !strings.HasSuffix(broke[0], c.left.Error()) || after > c.within) {
				t.Errorf("with %d gaps and a server that is %s for %v, it has moved after %v, for %q", c.gaps, c.trouble, c.lasts, after, broke)
			}
		})
	}
}
