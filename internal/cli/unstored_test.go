package cli

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"example.com/levee/api"
)

func TestAChangeThatAnyReplicaHasPutInForceIsPending(t *testing.T) {
	down := fmt.Errorf("first: %w", &api.Problem{Status: http.StatusServiceUnavailable})
	taken := fmt.Errorf("second: %w", &api.Problem{Status: http.StatusServiceUnavailable, Type: api.UnstoredProblem})
	if !isPending(pendingIfUnstored(errors.Join(errors.Join(down, taken), errors.New("advice")))) {
		t.Error("the first replica's refusal hides that the second has taken it")
	}
	if isPending(pendingIfUnstored(errors.Join(down, down))) {
		t.Error("it is pending, though nobody has taken it")
	}
}
