package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

// mostWhole is the most rows of an answer that Rows reads whole, moving to another server if one fails.
const mostWhole = 1_000_000

// Rows is an answer whose readings are read a piece at a time, so that one of any length takes little memory.
type Rows struct {
	// Answer has all but the readings, and Count says how many of those there are.
	Answer *api.Answer
	Count  int

	// first is the readings that came with the Answer. rest is nil if those are all.
	first  []api.Reading
	rest   *export.ArrowReader
	cancel context.CancelCauseFunc
}

// Rows is Query for an answer that may be too long to keep. Call Close afterwards.
func (c *Client) Rows(ctx context.Context, q api.Query) (_ *Rows, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	r := &Rows{Answer: new(api.Answer), cancel: cancel}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	req := queryRequest(q)
	req.unread = ctx
	reply, err := c.first(ctx, c.balanced(q.Subregions), c.patience, req)
	if err != nil {
		return nil, err
	}
	if reply.unread == nil {
		err = reply.Answer(r.Answer)
		reply.Release()
	} else {
		r.rest, err = export.NewArrowReader(patientReader{reply.unread, cancel}, r.Answer)
	}
	if err = cmp.Or(err, reply.unmet(r.Answer)); err != nil {
		return nil, err
	}
	r.first, r.Answer.Readings = r.Answer.Readings, nil
	r.Count = max(len(r.first), readingsIn(reply.Header))
	return r, nil
}

// readingsIn returns the number of a long answer's rows, or 0 for any other reply.
func readingsIn(h http.Header) int {
	n, _ := strconv.Atoi(h.Get(api.ReadingsHeader))
	return n
}

// Next returns the next readings, which the call after it overwrites. It returns io.EOF once
// the answer has proved whole. After any other error, its label says nothing of what has been read.
func (r *Rows) Next() ([]api.Reading, error) {
	if some := r.first; len(some) > 0 {
		r.first = some[:0]
		return some, nil
	}
	if r.rest == nil {
		return nil, io.EOF
	}
	some, err := r.rest.Next(r.first)
	r.first = some[:0]
	return some, err
}

// Close ends the request.
func (r *Rows) Close() { r.cancel(nil) }

// patientReader ends a request whose server sends nothing for too long.
type patientReader struct {
	io.Reader
	cancel context.CancelCauseFunc
}

func (r patientReader) Read(b []byte) (int, error) {
	defer time.AfterFunc(giveUpAfter, func() { r.cancel(fmt.Errorf("the server sent nothing for %v", giveUpAfter)) }).Stop()
	return r.Reader.Read(b)
}
