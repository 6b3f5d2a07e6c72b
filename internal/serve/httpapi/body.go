package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// longestPause is how long a body that may take longer can send nothing.
	longestPause = time.Minute
	// A body is charged for in steps, so an action's is never refused for memory. With what is decoded from it, it takes bodyGrowth times its size.
	bodyStep, bodyGrowth = 2 << 20, 3
)

// readJSON decodes a body of at most limit bytes. An empty one leaves v as it is.
func (c *call) readJSON(limit int64, v any) error { return c.readJSONWithin(writePatience, limit, v) }

func (c *call) readBody(patience time.Duration, limit int64) ([]byte, error) {
	reader := &bodyReader{call: c, from: http.MaxBytesReader(c.ResponseWriter, c.Body, limit), deadlines: http.NewResponseController(c.ResponseWriter), end: time.Now().Add(patience)}
	body, err := io.ReadAll(reader)
	switch tooBig := new(http.MaxBytesError); {
	case reader.refusal != nil:
		return nil, reader.refusal
	case errors.As(err, &tooBig):
		return nil, problem(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes", limit)
	case err != nil:
		return nil, cmp.Or[error](c.Context().Err(), problem(http.StatusBadRequest, "cannot read the body: %v", err))
	}
	_ = reader.deadlines.SetReadDeadline(time.Time{})
	return body, nil
}

func (c *call) readJSONWithin(patience time.Duration, limit int64, v any) error {
	body, err := c.readBody(patience, limit)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil && !errors.Is(err, io.EOF) {
		return problem(http.StatusBadRequest, "cannot read the body as JSON: %v", err)
	}
	return nil
}

// bodyReader checks a call's token after each read of its body, and charges for what has come.
type bodyReader struct {
	call      *call
	from      io.Reader
	deadlines *http.ResponseController
	end       time.Time
	uncharged int64
	refusal   error
}

func (r *bodyReader) Read(p []byte) (int, error) {
	_ = r.deadlines.SetReadDeadline(time.Now().Add(min(longestPause, time.Until(r.end))))
	n, err := r.from.Read(p)
	r.uncharged += int64(n)
	if s := r.call.server; s != nil {
		r.refusal = s.checkAgain(r.call)
	}
	if r.refusal == nil && r.uncharged >= bodyStep && r.call.permit != nil {
		r.refusal, r.uncharged = r.call.permit.Keep(bodyGrowth*r.uncharged), 0
	}
	return n, cmp.Or(r.refusal, err)
}
