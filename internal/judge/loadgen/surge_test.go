package loadgen

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/world/scenario"
)

// surgeMix is for 600 subregions, of which the middle 200 are flooded, with a crowd in the second minute.
func surgeMix(t *testing.T) scenario.Mix {
	t.Helper()
	sc, err := scenario.Load("surge", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	mix := sc.Queries
	mix.Census, mix.Flooded, mix.Crowds = 0, api.Span(200, 399), []scenario.Crowd{{At: time.Minute, For: 6 * time.Second, Times: 11, Viewers: true}}
	return mix
}

func near(got int, want float64) bool { return math.Abs(float64(got)-want) <= 4*math.Sqrt(want) }

func TestEachAskerOfASurgeHasItsRate(t *testing.T) {
	var dry, flooded, crowded, viewers, center int
	for _, p := range plan(NewGenerator(surgeMix(t), 600, 1), 2*time.Minute) {
		inCrowd := p.After >= time.Minute && p.After < 66*time.Second
		switch q := p.Query; {
		case q.Crowded != inCrowd, q.Asker == Viewers && (p.After < time.Minute || p.After > 67*time.Second), (q.Asker == Center) != (len(q.Subregions) == 0):
			t.Fatalf("%+v", p)
		case q.Asker == Center:
			center++
		case q.Asker == Viewers:
			viewers++
		case slices.ContainsFunc(q.Subregions, func(s int) bool { return s >= 200 && s < 400 }):
			flooded++
		default:
			dry++
		}
		if p.Query.Crowded && p.Query.Asker == Staff {
			crowded++
		}
	}
	if !near(dry, 600*120) || !near(flooded, 50*120) || !near(crowded, 650*6) || !near(viewers, 6500*6) || center != 2 {
		t.Errorf("%d dry, %d flooded, %d of them in the crowd; %d of viewers, %d of the center", dry, flooded, crowded, viewers, center)
	}
}

func TestASurgesStreamsDiffer(t *testing.T) {
	counts, windows, classes := map[Asker]int{}, map[time.Duration]bool{}, map[Class]int{}
	for _, s := range NewGenerator(surgeMix(t), 600, 1).Streams() {
		if counts[s.Query.Asker]++; s.Query.Check() != nil || (s.Query.Asker == Viewers) != (s.At == time.Minute && s.For > 0) {
			t.Fatalf("%+v", s)
		}
		if classes[s.Query.Class]++; s.Query.Asker == Center && s.Recorded {
			windows[s.Query.Last] = true
		}
	}
	if counts[Staff] != 100 || counts[Viewers] != 1000 || len(windows) != 5 || classes[Watch] != 1 || classes[Varied] < 500 || classes[Example] < 300 {
		t.Errorf("%v, %v, with the center's windows %v", counts, classes, windows)
	}
}

func TestTheCenterCallsAtItsRates(t *testing.T) {
	lists, polls := map[Route]int{}, 0
	for c := range NewGenerator(surgeMix(t), 600, 1).Calls() {
		if c.After >= 100*time.Second {
			break
		}
		if c.Console {
			polls++
		} else {
			lists[c.Route]++
		}
		parameters, err := url.ParseQuery(strings.NewReplacer(byDistrict, "", noParts, "").Replace(c.Parameters))
		if err == nil && c.Route == Overview {
			_, err = api.ParseQuery(parameters)
		} else if err == nil && c.Route == Latest {
			_, err = api.ParseLatestQuery(parameters)
		}
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
	}
	if !near(lists[Overview], 2500.0/3) || !near(lists[Latest], 2500.0/3) || !near(lists[Alarms], 2500.0/3) || !near(polls, 20*4.6*97.5) {
		t.Errorf("%v, and %d polls", lists, polls)
	}
}

func TestOnlyTheCrowdUsesTheViewersToken(t *testing.T) {
	var mu sync.Mutex
	tokens := map[string]int{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/readings" {
			_ = json.NewEncoder(w).Encode(api.Status{Subregions: 4, Sensors: 800, Length: 500, PeriodSeconds: 30})
			return
		}
		mu.Lock()
		defer mu.Unlock()
		tokens[strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")]++
		_ = json.NewEncoder(w).Encode(api.Answer{Label: api.Complete})
	}))
	defer server.Close()
	mix := scenario.DefaultMix()
	mix.Rate, mix.Watch, mix.Census, mix.Center.Lists, mix.Crowds = 100, 0, 0, 100, []scenario.Crowd{{Times: 3, Viewers: true}}
	sent, calls := map[Asker]int{}, 0
	o := Options{
		Config: client.Config{Servers: []string{server.URL}, Token: "staff"}, Mix: mix, For: 200 * time.Millisecond, Dir: t.TempDir(),
		Each: func(x *Exchange, _ int) { sent[x.Query.Asker]++ }, EachCall: func(*Call) { calls++ },
	}
	if err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "viewer_token") {
		t.Errorf("without the token: %v", err)
	}
	o.ViewerToken = "viewers"
	if err := Run(t.Context(), o); err != nil || calls == 0 || sent[Viewers] == 0 || tokens["viewers"] != sent[Viewers] || tokens["staff"] != sent[Staff] {
		t.Errorf("%v: sent %v and %d calls, with tokens %v", err, sent, calls, tokens)
	}

	// A load of the viewers alone sends the same queries of theirs, and nothing else.
	want := sent[Viewers]
	clear(sent)
	o.Askers, calls = []Asker{Viewers}, 0
	if err := Run(t.Context(), o); err != nil || calls > 0 || len(sent) != 1 || sent[Viewers] != want {
		t.Errorf("%v: the viewers alone sent %v and %d calls, and %d beside the others", err, sent, calls, want)
	}
}
