package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestQueriesAreSharedOutOnceAReplicaIsBusy(t *testing.T) {
	c, err := New(Config{Servers: []string{"http://a", "http://b", "http://c", "http://d"}})
	if err != nil {
		t.Fatal(err)
	}
	all := c.fleet.Load().servers
	begin := func(queries int) (open [4]int64) {
		for range queries {
			c.balanced(nil)[0].open.Add(1)
		}
		for i, s := range all {
			open[i] = s.open.Swap(0)
		}
		return open
	}
	for _, step := range []struct {
		says string
		open [4]int64
	}{{"", [4]int64{12}}, {api.LoadBusy, [4]int64{3, 3, 3, 3}}, {api.LoadStarved, [4]int64{0, 4, 4, 4}}, {api.LoadLeading, [4]int64{0, 4, 4, 4}}} {
		if c.noteLoad(all[0], http.Header{api.LoadHeader: {step.says}}); all[0].sparedUntil.Load() != 0 {
			all[0].sparedUntil.Add(int64(shareFor)) // however slowly the test runs
		}
		first := c.balanced(nil)
		if open := begin(12); open != step.open || len(first) != len(all) || c.balanced(nil)[0] != first[0] {
			t.Errorf("after %q: %v", step.says, open)
		}
	}
}

func TestAStarvedReplicaIsAskedInTheBackgroundWhetherItStillIs(t *testing.T) {
	asked := make(chan string, 1)
	starved := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.LoadHeader, api.LoadStarved)
		asked <- r.URL.Path
	}))
	defer starved.Close()
	c, err := New(Config{Servers: []string{starved.URL, starved.URL + "/twin"}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	s := c.fleet.Load().servers[0]
	c.noteLoad(s, http.Header{api.LoadHeader: {api.LoadStarved}})
	until := s.sparedUntil.Add(-int64(starvedFor / 3))
	if c.balanced(nil)[0] == s || <-asked != "/readyz" {
		t.Fatal("a query is sent to it")
	}
	for began := time.Now(); s.sparedUntil.Load() == until; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is not left out for longer")
		}
	}
}
