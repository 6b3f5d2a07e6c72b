package cli

import (
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestWhatIsInForceAtAProcessThatIsBehindMayBeOld(t *testing.T) {
	for _, command := range []string{"tokens list", "rules", "rules --yaml", "settings", "revisions", "revisions --json"} {
		for _, behind := range []bool{false, true} {
			status, _, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
				var log api.Actions
				if behind {
					w.Header().Set(api.DegradedHeader, "true")
					log.Unreachable = []int{0}
				}
				replying(http.StatusOK, log)(w, r)
			}, strings.Fields(command)...)
			short := strings.HasPrefix(command, "revisions")
			if said := strings.Contains(stderr, "may be old") || strings.Contains(stderr, "the list lacks"); said != behind || (status == 1) != (behind && short) {
				t.Errorf("%s, behind: %v, gives status %d: %s", command, behind, status, stderr)
			}
		}
	}
}
