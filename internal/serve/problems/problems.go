// Package problems makes and finds the API's refusals, for the packages that serve it.
package problems

import (
	"errors"
	"fmt"
	"net/http"

	"example.com/levee/api"
)

// New returns a refusal with a status, and a detail in the manner of fmt.Sprintf.
func New(status int, format string, args ...any) *api.Problem {
	return &api.Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, args...)}
}

// In returns the first refusal in an error, or nil.
func In(err error) *api.Problem {
	p, _ := errors.AsType[*api.Problem](err)
	return p
}

// OverloadIn returns the refusal, if any replica that was asked gave one for overload.
func OverloadIn(err error) *api.Problem {
	if attempts, ok := err.(interface{ Unwrap() []error }); ok { //nolint:errorlint // errors.As would stop at the first problem
		for _, err := range attempts.Unwrap() {
			if p := OverloadIn(err); p != nil {
				return p
			}
		}
	} else if p := In(err); p != nil && p.Type == api.OverloadProblem {
		return p
	}
	return nil
}
