package httpapi

import (
	"context"
	"net/http"
)

// detached returns a call of the same client that can outlive this one's request. It has no
// permit, and what it writes is discarded.
func (c *call) detached() *call {
	d := *c
	d.ResponseWriter, d.Request, d.permit, d.server = discardWriter{}, new(http.Request), nil, nil
	return &d
}

// within returns a copy of a detached call that ends with ctx.
func (c *call) within(ctx context.Context) *call {
	d := *c
	d.Request = c.WithContext(ctx)
	return &d
}

type discardWriter struct{}

func (discardWriter) Header() http.Header         { return http.Header{} }
func (discardWriter) Write(b []byte) (int, error) { return len(b), nil }
func (discardWriter) WriteHeader(int)             {}
