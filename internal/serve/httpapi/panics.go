package httpapi

import (
	"errors"
	"net/http"
	"runtime/debug"
)

// logPanic is deferred. It logs a handler's panic as an error, and breaks the response off.
// net/http would log it with the failed handshakes of strangers, which only a debug log shows.
func (s *Server) logPanic(r *http.Request) {
	cause := recover()
	if cause == nil {
		return
	}
	if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
		s.Log.Error("a request met a bug, and was broken off", "path", r.URL.Path, "panic", cause, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}

// refuseOnPanic is deferred. It is logPanic for a question, which has no response to break off.
func (s *Server) refuseOnPanic(c *call, err *error) {
	if cause := recover(); cause != nil {
		s.Log.Error("a question met a bug, and was refused", "path", c.URL.Path, "panic", cause, "stack", string(debug.Stack()))
		*err = problem(http.StatusInternalServerError, "control %d met a bug", s.Index)
	}
}
