//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

const leveeName = "Levee"

// levee is one replica of a network.
type levee struct {
	network *network
	replica int
	client  *client.Client
	info    *deploy.Info
}

func (l *levee) name() string { return leveeName }

func (l *levee) processes(storage string) []int {
	return l.network.processes(func(p deploy.ProcessInfo) bool {
		return p.Role == message.Control && p.Index == l.replica || storage == same && (p.Role == message.Storage || p.Role == message.Control)
	})
}

func (n *network) connect(ctx context.Context, replica int) (*levee, error) {
	info, err := deploy.ReadInfo(n.dir)
	if err != nil {
		return nil, err
	}
	if replica >= len(info.Control) {
		return nil, fmt.Errorf("the network in %s has no control %d", n.dir, replica)
	}
	if ca, err := os.ReadFile(filepath.Join(n.dir, authorityFile)); err == nil {
		info.CA = string(ca)
	}
	// With only one replica to ask, a refusal counts as one.
	c, err := client.New(client.Config{Servers: info.Control[replica:][:1], Token: info.Token, CA: info.CA, NoProxy: true})
	return &levee{n, replica, c, info}, errors.Join(err, ctx.Err())
}

var ledGauge = regexp.MustCompile(`(?m)^levee_nodes_led (\d+)`)

// leads says how many storage nodes the replica leads, or -1 if it does not tell.
func (l *levee) leads(ctx context.Context) int {
	reply, err := l.client.Do(ctx, http.MethodGet, "/metrics", nil)
	if err != nil || !ledGauge.Match(reply.Body) {
		return -1
	}
	count, _ := strconv.Atoi(string(ledGauge.FindSubmatch(reply.Body)[1]))
	return count
}

// choose connects to the one of the first two replicas that leads more storage nodes, or fewer.
func (n *network) choose(ctx context.Context, follower bool) (*levee, error) {
	chosen, err := n.connect(ctx, 0)
	other, otherErr := n.connect(ctx, 1)
	if err := errors.Join(err, otherErr); err != nil {
		return nil, err
	}
	if follower == (chosen.leads(ctx) >= other.leads(ctx)) {
		chosen, other = other, chosen
	}
	other.client.Close()
	return chosen, nil
}

// snapshot copies the readings and gaps of both kinds, for a window and a half before the watermark.
func (l *levee) snapshot(ctx context.Context, window time.Duration, c condition) (*snapshot, error) {
	sleep(ctx, time.Until(l.network.settledAt))
	status, err := l.client.Status(ctx)
	if err != nil {
		return nil, err
	}
	if status.Watermark-status.Start < millis(window) {
		return nil, fmt.Errorf("the network has run for less than the window of %v", window)
	}
	s := newSnapshot(window, status.Watermark, c)
	for _, kind := range []string{"pressure", "moisture"} {
		for n := range l.info.Subregions {
			a, err := l.client.Query(ctx, api.Query{Kind: kind, Subregions: api.Span(n, n), From: s.end - millis(window*3/2), To: s.end})
			if err != nil {
				return nil, err
			}
			s.add(kind, a)
		}
	}
	s.floodAbove = s.above(0.3)
	return s, nil
}

// ask sends the query as an engineer would, with a window that ends now.
func (l *levee) ask(ctx context.Context, q api.Query, format string, s *snapshot, a *api.Answer) (finish func() error, err error) {
	reply, err := l.client.Export(ctx, q, format)
	return func() error {
		if err := decode(reply, format, a); err != nil {
			return err
		}
		return errors.Join(s.checkRows(q, a), s.checkParts(q, a))
	}, err
}

func millis(d time.Duration) api.Time { return api.Time(d / time.Millisecond) }
