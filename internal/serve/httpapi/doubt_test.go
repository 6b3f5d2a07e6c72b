package httpapi

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

// listUnstalled asks again if a stall of the machine may have made one of the server's waits run out. It then
// rightly says that it may have slept, or that another shard has not answered.
func (w *world) listUnstalled(path string) (resp head) {
	for range 10 {
		from, began := w.now(), time.Now()
		resp, _ = w.request(http.MethodGet, path, operatorToken, "")
		if took := time.Since(began); took < w.plan.Deadline || w.now().Sub(from) > took/4 || api.DoubtsIn(resp.Header) == 0 {
			break
		}
	}
	return resp
}

func TestEveryListOfACutOffReplicaSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	paths := []string{"/v1/status", "/v1/sensors", "/v1/maintenance", "/v1/alarms", "/v1/actions", "/v1/rules", "/v1/tokens", "/v1/settings"}
	expect := func(marked bool) {
		t.Helper()
		for _, path := range paths {
			if resp := w.listUnstalled(path); resp.StatusCode != http.StatusOK || (resp.Header.Get(api.DegradedHeader) != "") != marked {
				t.Errorf("%s: %s %v", path, resp.Status, resp.Header)
			}
		}
	}
	expect(false)
	w.cut[0].Store(true)
	w.eventually("control 0 knows it", w.controls[0].Isolated)
	w.eventually("control 0 is stranded", w.controls[0].Stranded)
	expect(true)
	if status := must(w.client(0, 1).Status(t.Context())); status.Control != 1 {
		t.Errorf("the client stays with control %d", status.Control)
	}
	if got := must(w.client(0).Maintenance(t.Context())).Unreachable; !slices.Equal(got, api.Span(0, 3)) {
		t.Errorf("alone, its list of silent sensors may be wrong about %v", got)
	}
}

func TestAListThatIsRelayedFromACutOffReplicaSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true) // the twin waits for control 2's word before it asks storage
	lacks := func() [][]int {
		c := w.client(0)
		return [][]int{must(c.Alarms(t.Context())).Unreachable, must(c.Actions(t.Context())).Unreachable, must(c.Maintenance(t.Context())).Unreachable}
	}
	w.cut[2].Store(true)
	w.eventually("control 2 knows it", func() bool { return w.controls[2].Stranded() && len(w.controls[2].RecordsInDoubt(api.Span(4, 7))) == 4 })
	if got := slices.Concat(lacks()...); len(got) > 0 {
		t.Errorf("with its twin to ask, the lists may lack %v", got)
	}
	w.kill(3)
	for i, got := range lacks() {
		if !slices.Equal(got, api.Span(4, 7)) {
			t.Errorf("list %d may lack %v", i, got)
		}
	}
}

func TestATokenIsNotCalledWrongByAProcessThatMayNotKnowItYet(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.grantAt(0, "eve", "revoked")
	w.revokeAt(0, "eve")
	w.grantAt(1, "dana", "good")
	expect := func(when string, want map[string]int) {
		t.Helper()
		for token, status := range want {
			if resp, _ := w.request(http.MethodGet, "/v1/rules", token, ""); resp.StatusCode != status {
				t.Errorf("%s, the token %q gets %s", when, token, resp.Status)
			}
		}
	}
	expect("at the start", map[string]int{"good": http.StatusServiceUnavailable, "revoked": http.StatusUnauthorized, "": http.StatusUnauthorized})
	for w.now().Sub(start) < settled {
		w.step(settled / 1000)
	}
	expect("once caught up", map[string]int{"good": http.StatusOK, "wrong": http.StatusUnauthorized})
}

func TestAProcessThatIsBehindAsksAnotherAboutAToken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	w.eventually("control 0 knows it", w.controls[0].Stranded)
	w.grantAt(1, "dana", "good")
	if resp, _ := w.request(http.MethodGet, "/v1/rules", "good", ""); resp.StatusCode == http.StatusUnauthorized {
		t.Error("a good token is called wrong")
	}
	if resp, _ := w.request(http.MethodGet, "/v1/rules", "wrong", ""); resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("a wrong token gets %s", resp.Status)
	}
}

func TestAProcessThatResumesDoesNotCallANewTokenWrong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for w.now().Sub(start) < settled {
		w.step(settled / 1000)
	}
	w.grantAt(1, "dana", "good")
	w.clock.Add(int64(time.Minute))
	if resp, _ := w.request(http.MethodGet, "/v1/settings", "good", ""); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("it gets %s", resp.Status)
	}
}
