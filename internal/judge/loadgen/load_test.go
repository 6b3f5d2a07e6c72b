package loadgen

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func plan(g *Generator, until time.Duration) (all []Planned) {
	for p := g.Next(); p.After < until; p = g.Next() {
		all = append(all, p)
	}
	return all
}

func TestTheMixIsSeededSkewedAndValid(t *testing.T) {
	mix := scenario.DefaultMix()
	mix.Hot, mix.Flood, mix.Bursts = []int{40}, 0.1, []scenario.Burst{{At: time.Second, Queries: 500, Subregion: 199, Every: 40 * time.Second}}
	all := plan(NewGenerator(mix, 200, 1), time.Minute)
	if !reflect.DeepEqual(all, plan(NewGenerator(mix, 200, 1), time.Minute)) || reflect.DeepEqual(all, plan(NewGenerator(mix, 200, 2), time.Minute)) {
		t.Error("the queries do not follow the seed")
	}
	classes, asked, at := map[Class]int{}, map[int]int{}, map[time.Duration]int{}
	for i, p := range all {
		if err := p.Query.Check(); err != nil || p.Query.Last > mix.LongestWindow() || i > 0 && p.After < all[i-1].After {
			t.Fatalf("query %d, %+v: %v", i, p, err)
		}
		classes[p.Query.Class]++
		at[p.After]++
		for _, s := range p.Query.Subregions {
			asked[s]++
		}
	}
	if len(all) < 18_800 || len(all) > 19_900 || classes[Watch] != 240 || len(classes) != 6 {
		t.Errorf("%d queries: %v", len(all), classes)
	}
	if at[time.Second] < 500 || at[41*time.Second] < 500 || asked[40] < 5*asked[100] || len(asked) != 200 {
		t.Errorf("bursts of %d and %d; %d for the hot subregion, %d for another", at[time.Second], at[41*time.Second], asked[40], asked[100])
	}
}

func TestDatedWindowsLieWithinTheLoad(t *testing.T) {
	mix, dated := scenario.DefaultMix(), 0
	mix.Rate = 1
	const began = 1e12
	plain := plan(NewGenerator(mix, 4, 1), time.Hour)
	for i, p := range plan(NewGenerator(mix, 4, 1).Dated(began*1e6), time.Hour) {
		q, now := p.Query, began+api.Time(p.After.Milliseconds())
		if q.Last != 0 {
			if !reflect.DeepEqual(p, plain[i]) {
				t.Fatalf("%+v became %+v", plain[i], p)
			}
			continue
		}
		dated++
		if q.Check() != nil || q.From < max(began, now-api.Time(mix.MaxWindow.Milliseconds())) || q.From > now-60_000 || q.To > now {
			t.Fatalf("at %v: %+v", now, q)
		}
	}
	if dated < 3000 {
		t.Errorf("%d dated windows", dated)
	}
}

func TestAScopedLoadKeepsItsQueriesToItself(t *testing.T) {
	scope := roster.Span{First: 10, Last: 14}
	for _, p := range plan(NewScopedGenerator(scenario.DefaultMix(), scope, 1), 10*time.Second) {
		if s := p.Query.Subregions; p.Query.Class != Everywhere && (s[0] < scope.First || s[len(s)-1] > scope.Last) {
			t.Fatalf("%+v", p)
		}
	}
}

func replay(data []byte) (entries []Entry, err error) {
	p, err := NewPlayback(bytes.NewReader(data))
	for err == nil {
		var e Entry
		if e, err = p.Next(); err == nil {
			entries = append(entries, e)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return entries, err
}

var sample = []Entry{
	{Exchange: &Exchange{
		Query: Query{Class: Varied, Query: api.Query{Kind: "pressure", Above: new(0.0), Subregions: api.Span(0, 1), Last: time.Minute}},
		Due:   1, Sent: 2, Received: 3, Headers: &Headers{"suspect", "then", 200},
		Answer: &api.Answer{
			Label: api.Suspect, Watermark: 9, Readings: []api.Reading{{Time: 5, Value: 83.4}, {Sensor: 3, Subregion: 1, Time: 4, Value: -0.25, KM: 0.512}},
			Subregions: []api.Part{{Label: api.Suspect, Reason: "why", Expected: 1, Delivered: 2, WitnessedOnly: 3, Silent: 4, OutOfRange: 5, Retired: 6, Started: 7}},
			Gaps: []api.Gap{
				{Band: &api.Band{nil, new(0.0)}, OutOfRange: true},
				{Sensor: 2, Subregion: 1, From: 3, To: 8, Cause: api.Withheld, Reason: "why", KM: new(0.0), Witnesses: 4, Recovered: true, Value: new(90.1)},
			},
			Pending: []api.Pending{{Band: api.Band{new(0.0), nil}}},
		},
	}},
	{Observation: &Observation{At: 4, Alarms: []api.Alarm{{ID: "a", Closed: new(api.Time(7))}}}},
}

// recorded returns the sample's recording, not closed, and where its first entry ends.
func recorded(t testing.TB) (data []byte, firstEnds int) {
	path := filepath.Join(t.TempDir(), "r")
	r, err := NewRecorder(path, Header{Subregions: 2, Period: time.Second})
	for _, e := range sample {
		if err == nil {
			firstEnds, err = len(data), errors.Join(r.Write(e), r.Flush())
			data, _ = os.ReadFile(path)
		}
	}
	if err = errors.Join(err, r.Close()); err != nil {
		t.Fatal(err)
	}
	return data, firstEnds
}

func TestARecordingIsExactAndSurvivesAKill(t *testing.T) {
	data, firstEnds := recorded(t)
	for cut := firstEnds; cut <= len(data); cut++ {
		want := sample[:1+cut/len(data)]
		if got, err := replay(data[:cut]); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("cut at %d of %d: %d entries, %v", cut, len(data), len(got), err)
		}
	}
}

func TestARecordingOfVersion2IsRead(t *testing.T) {
	data, _ := os.ReadFile("testdata/version-2" + ExchangesSuffix)
	if got, err := replay(data); err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("%d entries, %v", len(got), err)
	}
}

func FuzzPlayback(f *testing.F) {
	data, _ := recorded(f)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := replay(data)
		for _, e := range entries {
			if (e.Exchange == nil) == (e.Observation == nil) {
				t.Errorf("%+v", e)
			}
		}
	})
}

// The server answers nothing until every query has arrived, which a load that
// waited for answers would never reach.
func TestTheLoadIsOpenLoopAndRecordsEverything(t *testing.T) {
	mix := scenario.DefaultMix()
	const length = 200 * time.Millisecond
	want := len(plan(NewGenerator(mix, 4, 7).Narrowing(Levee{Subregions: 4, Sensors: 800, Length: 500}), length))
	var arrived atomic.Int64
	all := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/readings" {
			n := arrived.Add(1)
			if n == int64(want) {
				close(all)
			}
			select {
			case <-all:
			case <-r.Context().Done():
			}
			if n == 1 {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			_ = json.NewEncoder(w).Encode(api.Answer{Label: api.Complete})
			return
		}
		_ = json.NewEncoder(w).Encode(api.Status{Subregions: 4, Sensors: 800, Length: 500, PeriodSeconds: 30})
	}))
	defer server.Close()
	dir := t.TempDir()
	if err := Run(t.Context(), Options{Config: client.Config{Servers: []string{server.URL}}, Mix: mix, Seed: 7, For: length, Dir: dir}); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, Folder, "*"))
	var answers, failures, observations, closed int
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		entries, err := replay(data)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range entries {
			switch {
			case e.Observation != nil:
				observations++
			case e.Streamed != nil && e.Streamed.Closed:
				closed++
			case e.Exchange.Answer != nil:
				answers++
			default:
				failures++
			}
		}
	}
	if answers != want-1 || failures != 1 || observations == 0 || closed != 1 {
		t.Errorf("%d answers, %d failures, %d observations and %d closed streams of %d queries", answers, failures, observations, closed, want)
	}
}
