package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

const asleepFor = time.Minute

// wokenWorld returns a network that stands still at the moment when a control process wakes. Its clock slept with it.
// The network runs on once a process has work for it, so a request is the first thing that it meets.
func wokenWorld(t *testing.T, who int, adjust ...func(*Options)) *world {
	var w *world
	wake := sync.OnceFunc(func() { w.keepRunning() })
	w = newWorld(t, 0, slices.Insert(adjust, 0, func(o *Options) { o.Wake = wake })...)
	const tick = 100 * time.Millisecond
	for w.now().Sub(start) < time.Minute {
		w.step(tick)
	}
	w.cut[who].Store(true)
	for range asleepFor / tick {
		w.skew[who].Add(-int64(tick))
		w.step(tick)
	}
	w.cut[who].Store(false)
	return w
}

func TestAnOrderPassedToAWokenReplicaExcusesNoPast(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 2)
	past := api.Query{Kind: "pressure", Subregions: []int{6}, From: start.Add(time.Minute).Stamp(), To: w.now().Add(-w.plan.Lag).Stamp()}
	in := sensorAction{Sensor: deadSensor, Action: api.Action{At: w.now().Stamp(), What: api.VerbRetire, Subject: "sensor 261", By: "dana"}}
	if err := w.servers[0].peers.AskShard(t.Context(), 1, shardSensorAction.path(admit.Client{}), in, new(api.Action)); err != nil {
		t.Fatal(err)
	}
	w.eventually("the other replica has the order", func() bool { return len(w.controls[3].Actions()) > 0 })
	w.eventually("it answers", func() bool {
		a, err := w.client(3).Query(t.Context(), past)
		if err == nil && a.Label == api.Complete {
			t.Errorf("a silence from before the order is excused: %+v", a.Subregions)
		}
		return err == nil && a.Label != api.Unavailable
	})
}

// A machine's clock is often put right within moments of its waking: here, at each of the first readings that a request takes.
func TestAClockThatIsPutRightDuringAQueryLeavesNoOldWindow(t *testing.T) {
	putRightDuringAQuery(t, func(*world, *Options) {})
}

// The clock is then in step when the answer is ready, so only its leap shows that the window is old.
func TestAClockThatIsPutRightAndVouchedForDuringAQueryLeavesNoOldWindow(t *testing.T) {
	putRightDuringAQuery(t, func(w *world, o *Options) {
		o.Wake()
		w.eventually("the clock is vouched for", func() bool { return w.controls[0].MayAnswer(w.clockOf(0)) })
	})
}

// putRightDuringAQuery holds the request up, just after its clock is put right, until meanwhile returns.
func putRightDuringAQuery(t *testing.T, meanwhile func(*world, *Options)) {
	for _, path := range []string{"readings", "overview", "series", "proof"} {
		for reading := int32(4); reading < 7; reading++ {
			t.Run(fmt.Sprint(path, reading), func(t *testing.T) {
				t.Parallel()
				var woken atomic.Pointer[world]
				var readings atomic.Int32
				w := wokenWorld(t, 0, func(o *Options) {
					now := o.Now
					o.Now = func() roster.Time {
						if w := woken.Load(); o.Index == 0 && w != nil && readings.Add(1) == reading {
							w.skew[0].Store(0)
							meanwhile(w, o)
						}
						return now()
					}
				})
				woken.Store(w)
				sent := w.now()
				w.eventually("it answers", func() bool {
					var a struct {
						Label api.Label
						To    api.Time
					}
					resp, body := w.request("GET", "/v1/"+path+"?kind=pressure&last=30s&subregions=7", viewerToken, "")
					if resp.StatusCode != http.StatusOK || json.Unmarshal([]byte(body), &a) != nil || a.Label == api.Unavailable {
						return false
					}
					if late := sent.Stamp().UTC().Sub(a.To.UTC()); late > asleepFor/2 {
						t.Errorf("the last 30 s are %s, and ended %v ago", a.Label, late)
					}
					return true
				})
			})
		}
	}
}

func TestAWokenReplicaThatFindsOutDuringAQuerySendsItsClientOn(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 0)
	if resp, body := w.request("GET", "/v1/readings?kind=pressure&last=30s&subregions=1", viewerToken, ""); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s: %.200s", resp.Status, body)
	}
}

func TestAWokenReplicaMarksTheListsFromBeforeItsSleep(t *testing.T) {
	for name, adjust := range map[string]func(*Options){"heard by nobody": func(o *Options) { o.Wake = func() {} }, "answered": func(*Options) {}} {
		for _, path := range []string{"/v1/alarms", "/v1/actions", "/v1/rules", "/v1/status"} {
			t.Run(name+path, func(t *testing.T) {
				t.Parallel()
				w := wokenWorld(t, 0, adjust)
				unmarked := func() bool {
					resp, _ := w.request("GET", path, viewerToken, "")
					return resp.StatusCode == http.StatusOK && resp.Header.Get(api.DegradedHeader) == ""
				}
				if unmarked() {
					t.Error("it has heard nobody for a minute, and its list has no mark")
				}
				if w.skew[0].Store(0); name == "answered" {
					w.eventually("its lists have no mark", unmarked)
				}
			})
		}
	}
}

func TestTheChangesThatAreDatedRoughlyAreRoutes(t *testing.T) {
	for path := range datedRoughly {
		if !slices.ContainsFunc(slices.Concat(routes, privateRoutes), func(r route) bool { return r.path == path }) {
			t.Errorf("there is no route %s", path)
		}
	}
}

func TestAWokenReplicaCallsNoFairWindowBad(t *testing.T) {
	for name, adjust := range map[string]func(*Options){"heard by nobody": func(o *Options) { o.Wake = func() {} }, "answered": func(*Options) {}} {
		for _, path := range []string{"readings?kind=pressure&", "series?kind=pressure&", "latest?kind=pressure&", "proof?kind=pressure&", "report?"} {
			t.Run(name+" "+path, func(t *testing.T) {
				t.Parallel()
				w := wokenWorld(t, 0, adjust)
				resp, body := w.request("GET", fmt.Sprint("/v1/", path, "from=", w.now().Add(-asleepFor*3/4).Stamp()), viewerToken, "")
				if resp.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("%s: %.200s", resp.Status, body)
				}
			})
		}
	}
}

func TestAWokenReplicaCallsNoFairWindowShort(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 0, func(o *Options) { o.Wake = func() {} })
	resp, body := w.request("GET", fmt.Sprint("/v1/latest?kind=pressure&from=", w.clockOf(0).Add(-time.Second).Stamp()), viewerToken, "")
	if resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s: %.200s", resp.Status, body)
	}
}

func TestAQueryThatIsBadAtAnyTimeNeedsNoWordAboutTheClock(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 0, func(o *Options) { o.Wake = func() {} }) // so nobody answers it
	for _, window := range []string{fmt.Sprint("from=", start), fmt.Sprint("from=", start, "&to=", w.now().Add(time.Hour))} {
		for _, bad := range []string{"readings?kind=pressure&sensors=240", "readings?kind=pressure&format=xml", "series?kind=pressure&subregions=99", "report?subregions=99"} {
			if resp, body := w.request("GET", "/v1/"+bad+"&"+window, viewerToken, ""); resp.StatusCode != http.StatusBadRequest {
				t.Errorf("%s&%s: %s: %.200s", bad, window, resp.Status, body)
			}
		}
	}
}

func TestAWindowThatBeginsInTheFutureIsBad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	resp, body := w.request("GET", fmt.Sprint("/v1/readings?kind=pressure&from=", w.now().Add(time.Hour).Stamp()), viewerToken, "")
	if resp.StatusCode != http.StatusBadRequest {
		t.Errorf("%s: %.200s", resp.Status, body)
	}
}

func TestAWokenReplicaIsNotReadyUntilItsClockIsVouchedFor(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 0)
	w.servers[0].stalls = &stallDetector{ran: time.Now().Add(-asleepFor)}
	ready := func() bool {
		resp, _ := w.request("GET", "/readyz", "", "")
		return resp.StatusCode == http.StatusOK
	}
	if ready() {
		t.Error("it is ready, and its clock is a minute slow")
	}
	w.skew[0].Store(0)
	w.eventually("it is ready", ready)
}

// The clock leaps while the list waits for a word from the other replica.
func TestALeapAfterTheClockWasJudgedMovesNoWindowOfAList(t *testing.T) {
	t.Parallel()
	var leap atomic.Pointer[world]
	w := newWorld(t, settled, func(o *Options) {
		o.Wake = func() {
			if w := leap.Load(); w != nil && o.Index == 0 {
				w.skew[0].Store(int64(2 * time.Hour))
			}
		}
	})
	if status, reply := w.post("/v1/notes", operatorToken, `{"comment": "sandbags"}`, nothing); status != http.StatusOK {
		t.Fatal(reply)
	}
	leap.Store(w)
	if _, reply := w.request("GET", "/v1/actions?last=1h", operatorToken, ""); !strings.Contains(reply, "sandbags") {
		t.Errorf("the last hour's actions are %s", reply)
	}
}
