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

func TestOneSensorsFailureSkipsNoOther(t *testing.T) {
	for _, what := range []string{api.VerbRevoke, api.VerbRetire, api.VerbEnroll} {
		for refusal, left := range map[int]string{http.StatusServiceUnavailable: "7", http.StatusNotFound: "7", http.StatusForbidden: "7 8"} {
			status, stdout, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
				done := api.Action{What: what, Subject: "sensor 8"}
				switch {
				case strings.Contains(r.URL.Path, "/7/"):
					replying(refusal, api.Problem{Status: refusal, Detail: "not this time"})(w, r)
				case what == api.VerbRevoke:
					replying(http.StatusOK, api.Revised{Action: done})(w, r)
				default:
					replying(http.StatusOK, done)(w, r)
				}
			}, "sensors", what, "7", "8")
			if status != statusError || strings.Contains(stdout, "sensor 8") != (left == "7") || !strings.Contains(stderr, "not this time") || !strings.Contains(stderr, "not confirmed: "+left+"\n") {
				t.Errorf("%s, with %d for the first: status %d: %s%s", what, refusal, status, stdout, stderr)
			}
		}
	}
}

func TestARevocationThatAShardLacksExitsWithThreeAndNamesIt(t *testing.T) {
	revoked := api.Revised{Action: api.Action{What: api.VerbRevoke, Subject: "the thief", RequestID: "r1"}, Reach: api.Reach{Lacking: []int{3, 4}}}
	for _, args := range [][]string{{"sensors", "revoke", "7"}, {"tokens", "revoke", "eve"}} {
		status, stdout, stderr := runAgainst(t, replying(http.StatusOK, revoked), args...)
		if status != statusPending || !strings.Contains(stdout, revoked.Subject) || !strings.Contains(stderr, "shard 3-4 does not have it") {
			t.Errorf("%v: status %d: %s%s", args, status, stdout, stderr)
		}
	}
}
