package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// askEach posts to some of a plan's control processes at once, with the root's pass.
func askEach[Reply any](ctx context.Context, r *Root, plan *roster.Plan, controls []int, path string, request func(control int) any) (map[int]Reply, map[int]error, error) {
	config, err := r.controlsOf(plan)
	if err != nil {
		return nil, nil, err
	}
	replies, failures := map[int]Reply{}, map[int]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, control := range controls {
		asking.Go(func() {
			var reply Reply
			err := callControl(ctx, config, plan, control, posting(path, request(control), &reply))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[control] = err
			} else {
				replies[control] = reply
			}
		})
	}
	asking.Wait()
	return replies, failures, nil
}

// posting returns the call that posts a request, and decodes the reply.
func posting(path string, request, reply any) func(context.Context, *client.Client) error {
	return func(ctx context.Context, one *client.Client) error {
		body, _ := json.Marshal(request) // bytes and numbers cannot fail
		answer, err := one.Do(ctx, http.MethodPost, path, body)
		if err != nil {
			return err
		}
		return client.Decode(answer.Body, reply)
	}
}

// controlsOf returns how to reach the control processes of a plan, with the root's pass.
func (r *Root) controlsOf(plan *roster.Plan) (client.Config, error) {
	config, err := readControls(r.Path, plan)
	if err == nil {
		config.Token, err = r.Token()
	}
	return config, err
}

// readControls returns how to reach the control processes of a plan.
func readControls(dir string, plan *roster.Plan) (client.Config, error) {
	config, err := client.ReadConfig(dir)
	if active := plan.ActiveControls(); err == nil && len(config.Servers) != len(active) {
		err = fmt.Errorf("%s lists %d control processes of %d: a copy of the authority needs the present one", InfoFile, len(config.Servers), len(active))
	}
	return config, err
}

// callControl lets call talk with one control process, for a short while.
func callControl(ctx context.Context, all client.Config, plan *roster.Plan, control int, call func(context.Context, *client.Client) error) error {
	return callWithin(ctx, reachTimeout, all, plan, message.ControlAddr(control), call)
}

// callWithin lets call talk with one control process or gateway.
func callWithin(ctx context.Context, patience time.Duration, all client.Config, plan *roster.Plan, who message.Addr, call func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	place := slices.Index(Layout{Plan: plan}.Center(), who)
	if place < 0 || place >= len(all.Servers) && len(all.Standbys) != len(plan.Standbys()) {
		return fmt.Errorf("%s does not list %s yet", InfoFile, who)
	}
	one, err := clientAt(all, place)
	if err != nil {
		return err
	}
	defer one.Close()
	return call(ctx, one)
}

// clientAt returns a client of just one process, by its place in Layout.Center.
func clientAt(all client.Config, place int) (*client.Client, error) {
	urls := slices.Concat(all.Servers, all.Standbys, all.Gateways)
	if place >= len(urls) {
		return nil, fmt.Errorf("%s does not list it yet", InfoFile)
	}
	return client.New(client.Config{Servers: urls[place:][:1], Token: all.Token, CA: all.CA, Era: all.Era, Generations: all.Generations[min(place, len(all.Generations)):]})
}

// The paths that answer once a process runs, and once it is fit to answer.
const anyState, onlyReady = "/healthz", "/readyz"

// probe asks a control process or gateway for one of those paths.
func (c *HostChange) probe(ctx context.Context, plan *roster.Plan, who message.Addr, path string) error {
	config, err := readControls(c.Dir, plan)
	if err != nil {
		return err
	}
	return callWithin(ctx, reachTimeout, config, plan, who, func(ctx context.Context, one *client.Client) error {
		_, err := one.Do(ctx, http.MethodGet, path, nil)
		return err
	})
}
