package cli

import (
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestRevokingASensorSaysWhoHasNotConfirmedIt(t *testing.T) {
	revoked := api.Action{What: api.VerbRevoke, Subject: "sensor 7"}
	for warning, unreached := range map[string][]int{"": nil, "Control 1 did not confirm it": {1}} {
		status, stdout, stderr := runAgainst(t, replying(http.StatusOK, api.Revised{Action: revoked, Reach: api.Reach{Unreached: unreached}}), "sensors", "revoke", "7")
		if said, _, _ := strings.Cut(stderr, "."); status != 0 || !strings.Contains(stdout, revoked.Subject) || said != warning {
			t.Errorf("without %v: status %d: %s%s", unreached, status, stdout, stderr)
		}
	}
}
