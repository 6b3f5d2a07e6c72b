package study

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// firstAlarms is how long after the network's start each subregion was first in a danger alarm.
type firstAlarms map[int]time.Duration

func (alarmed firstAlarms) note(a *api.Alarm, at time.Duration) {
	for _, s := range a.Subregions {
		if _, known := alarmed[s]; !known && a.Kind == api.Danger {
			alarmed[s] = at
		}
	}
}

func alarmsInSimulation(ctx context.Context, sc *scenario.Scenario) (firstAlarms, error) {
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	alarmed := firstAlarms{}
	for at := dangerAt; at <= dangerRun; at += 100 * time.Millisecond {
		if err := s.RunUntil(ctx, at); err != nil {
			return nil, err
		}
		o, _ := s.Observe(0)
		for i := range o.Alarms {
			alarmed.note(&o.Alarms[i], at)
		}
	}
	return alarmed, nil
}

func alarmsAtWebhook(ctx context.Context, sc *scenario.Scenario) (_ firstAlarms, err error) {
	dir, err := os.MkdirTemp("", "levee-danger")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	sinceBegan, began := firstAlarms{}, time.Now()
	receiver := &http.Server{ReadTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		if json.NewDecoder(r.Body).Decode(&n) == nil {
			mu.Lock()
			defer mu.Unlock()
			sinceBegan.note(&n.Alarm, time.Since(began))
		}
	})}
	go func() { _ = receiver.Serve(listener) }() // ends with the next line
	defer receiver.Close()
	c, err := cluster.Start(ctx, cluster.Options{Dir: dir, Scenario: sc, Listen: "127.0.0.1:0", Webhook: "http://" + listener.Addr().String()})
	if err != nil {
		return nil, err
	}
	start := c.Plan().Start.UTC()
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(start.Add(dangerRun))):
	}
	err = errors.Join(ctx.Err(), c.Stop())
	mu.Lock()
	defer mu.Unlock()
	alarmed := firstAlarms{}
	for s, at := range sinceBegan {
		alarmed[s] = at - start.Sub(began)
	}
	return alarmed, err
}
