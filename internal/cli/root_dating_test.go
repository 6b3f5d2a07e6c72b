package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

// datedAtRoot returns how much too early rotatedAtRoot has dated its change, and what it printed.
func datedAtRoot(t *testing.T, clock api.ClockStatus, answers bool) (early time.Duration, printed string) {
	began := time.Now().Add(time.Hour)
	state, printed := rotatedAtRoot(t, clock, answers)
	return began.Sub(state.Actions[0].At.UTC()), printed
}

// rotatedAtRoot rotates a token in a network's directory, on a machine whose clock is an hour behind the control center's.
func rotatedAtRoot(t *testing.T, clock api.ClockStatus, answers bool) (_ *revision.State, printed string) {
	dir, out := t.TempDir(), new(strings.Builder)
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nlayout: {subregions: 2, sensors: 30}"))
	if err == nil {
		_, err = cluster.Create(dir, sc, deploy.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	byFastClock := api.TimeOf(time.Now().AddDate(0, 0, 40))
	center := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch now := api.TimeOf(time.Now().Add(time.Hour)); {
		case !answers && !strings.HasPrefix(r.URL.Path, "/v1/revisions"):
			http.NotFound(w, r)
		case r.URL.Path == "/v1/actions":
			newest := api.Action{At: byFastClock, What: api.VerbAck}
			if window, _ := api.ParseWindow(r.URL.Query()); !window.Contains(now) {
				newest.At = 1
			} else if !window.Contains(byFastClock) {
				newest.At = now
			}
			replying(http.StatusOK, api.Actions{Actions: []api.Action{newest}})(w, r)
		default:
			replying(http.StatusOK, api.Status{Now: now + api.Time(clock.OffsetSeconds*1000), Clock: clock})(w, r)
		}
	}))
	defer center.Close()
	config, _ := json.Marshal(client.Config{Servers: []string{center.URL}, Token: "token"})
	if err := os.WriteFile(filepath.Join(dir, "cluster.json"), config, 0o600); err != nil {
		t.Fatal(err)
	}
	if Main([]string{"tokens", "rotate", "operator", "--dir", dir}, out, out) != 0 {
		t.Fatal(out)
	}
	d, err := deploy.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	root, err := d.OpenRoot()
	if err != nil || len(root.State().Actions) != 1 {
		t.Fatal(err, out)
	}
	defer root.Close()
	return root.State(), out.String()
}

// What a token did after the date of its end is withdrawn.
func TestTheRootDatesATokensEndByTheControlCentersClock(t *testing.T) {
	if early, printed := datedAtRoot(t, api.ClockStatus{}, true); early > time.Second {
		t.Errorf("it is dated %v early: %s", early, printed)
	}
}

func TestARootThatNoClockChecksEndsATokenAfterEveryConfirmedAction(t *testing.T) {
	early, printed := datedAtRoot(t, api.ClockStatus{Reason: "it has just started"}, true)
	if early > time.Second || early < -time.Hour || !strings.Contains(printed, "this machine's clock") {
		t.Errorf("it is dated %v early: %s", early, printed)
	}
}

func TestARootPassesOverNoActionForAControlClockThatIsSlow(t *testing.T) {
	if early, printed := datedAtRoot(t, api.ClockStatus{State: "slow", Reason: "it is slow", OffsetSeconds: -3600}, true); early > time.Second || early < -time.Hour {
		t.Errorf("it is dated %v early: %s", early, printed)
	}
}

func TestARootThatCanReadNothingLeavesATokensEndToTheControlCenter(t *testing.T) {
	state, printed := rotatedAtRoot(t, api.ClockStatus{}, false)
	if !strings.Contains(printed, "this machine's clock") {
		t.Errorf("there is no warning in %s", printed)
	}
	confirmed := api.TimeOf(time.Now().Add(time.Hour - time.Minute))
	if state.Disowns(revision.Bearer{Name: revision.OperatorToken}, confirmed) || len(state.UndatedEndings()) != 1 {
		t.Errorf("it withdraws what was confirmed a minute ago, or leaves nothing to date: %s", printed)
	}
}

func TestARootWithACheckedClockEndsATokenByItself(t *testing.T) {
	state, printed := rotatedAtRoot(t, api.ClockStatus{}, true)
	if !state.Disowns(revision.Bearer{Name: revision.OperatorToken}, api.TimeOf(time.Now().Add(time.Hour+time.Minute))) {
		t.Errorf("what the token does in a minute would stand: %s", printed)
	}
}
