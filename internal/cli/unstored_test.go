package cli

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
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

func TestWhatOnlyTheControlCenterHasIsDoneAndSaysSo(t *testing.T) {
	reply := map[string]any{"subject": "done", "awaits_storage": true}
	for _, command := range []string{"note sandbags", "sensors retire 1 2", "alarms ack danger-1-1", "alarms clear danger-1-1 --json"} {
		status, stdout, stderr := runAgainst(t, replying(http.StatusOK, reply), strings.Fields(command)...)
		if status != 0 || !strings.Contains(stdout, "done") || !strings.Contains(stderr, "has yet to confirm it") {
			t.Errorf("%s: status %d: %s%s", command, status, stdout, stderr)
		}
	}
}

func TestACommandSaysThatItsDateIsUnconfirmed(t *testing.T) {
	status, _, stderr := runAgainst(t, replying(http.StatusOK, map[string]any{"date_unconfirmed": true}), "note", "sandbags")
	if status != 0 || !strings.Contains(stderr, "Check this date") {
		t.Errorf("status %d: %s", status, stderr)
	}
}

func TestEverySensorIsRevokedThoughStorageIsOut(t *testing.T) {
	unstored := api.Problem{Status: http.StatusServiceUnavailable, Type: api.UnstoredProblem}
	status, _, stderr := runAgainst(t, replying(unstored.Status, unstored), "sensors", "revoke", "7", "8", "9")
	if status != statusPending || strings.Count(stderr, "is locked out") != 3 {
		t.Errorf("status %d: %s", status, stderr)
	}
}
