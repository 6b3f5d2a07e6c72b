package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// note records when a danger alarm first had each subregion.
func note(alarmed map[int]time.Duration, a *api.Alarm, at time.Duration) {
	for _, s := range a.Subregions {
		if _, known := alarmed[s]; !known && a.Kind == api.Danger {
			alarmed[s] = at
		}
	}
}

func inSimulation(ctx context.Context, _ options, text string) (map[int]time.Duration, error) {
	sc, err := scenario.Parse("floods", []byte(text))
	if err != nil {
		return nil, err
	}
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	alarmed := map[int]time.Duration{}
	for at := floodAt; at <= runFor; at += 100 * time.Millisecond {
		if err := s.RunUntil(ctx, at); err != nil {
			return nil, err
		}
		o, _ := s.Observe(0)
		for i := range o.Alarms {
			note(alarmed, &o.Alarms[i], at)
		}
	}
	return alarmed, nil
}

func throughWebhook(ctx context.Context, o options, text string) (map[int]time.Duration, error) {
	dir, err := os.MkdirTemp("", "levee-danger")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var mu sync.Mutex
	alarmed, began := map[int]time.Duration{}, time.Now()
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		if json.NewDecoder(r.Body).Decode(&n) == nil {
			mu.Lock()
			defer mu.Unlock()
			note(alarmed, &n.Alarm, time.Since(began))
		}
	}))
	file, data := filepath.Join(dir, "floods.yaml"), filepath.Join(dir, "data")
	err = os.WriteFile(file, []byte(text), 0o600)
	said, failure := exec.CommandContext(ctx, o.levee, "up", file, "--dir", data, "--listen", "127.0.0.1:0", "--webhook", receiver.URL, "--for", runFor.String()).CombinedOutput()
	receiver.Close()
	if err := errors.Join(err, failure); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, said)
	}
	var described struct{ Network roster.Config }
	stored, err := os.ReadFile(filepath.Join(data, "network.json"))
	if err := errors.Join(err, json.Unmarshal(stored, &described)); err != nil {
		return nil, err
	}
	for s := range alarmed {
		alarmed[s] -= described.Network.Start.UTC().Sub(began)
	}
	return alarmed, nil
}
