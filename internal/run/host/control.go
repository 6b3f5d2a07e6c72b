package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"os"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control"
	"example.com/levee/internal/node/httpapi"
	"example.com/levee/internal/node/httpapi/console"
	"example.com/levee/internal/platform/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/radiohost"
)

// controlHost feeds a control node, which does its own locking.
type controlHost struct {
	*cluster.Process
	// opened is closed once node is set.
	opened chan struct{}
	node   *control.Node
	timer  *timer
	lag    *lagMeter
}

func runControl(ctx context.Context, p *cluster.Process) error {
	h := &controlHost{Process: p, opened: make(chan struct{})}
	h.timer = newTimer(h.now, h.tick)
	links, err := p.Links(transport.Handler{Receive: h.receive, Down: h.down})
	if err != nil {
		return err
	}
	disk, err := openDisk(p, h.synced)
	if err != nil {
		return err
	}
	h.lag, err = newLagMeter(ctx, func() {
		<-h.opened
		h.rearm()
	})
	if err != nil {
		return err
	}
	go limitMemory(ctx)
	h.node, err = control.Open(h.now(), control.Options{
		Plan: p.Plan, Index: p.Self.Index, Authority: *p.Keys.Authority, Public: p.Keys.Public, Revisions: p.Revisions,
		Incarnation: newIncarnation(), Disk: disk, Out: newOutbox(ctx, sender{links}), Log: p.Log,
		Wall: h.now, Grace: h.lag.grace,
	})
	if err != nil {
		return err
	}
	close(h.opened)
	radios := radiohost.Client{Layout: p.Radios(), Dial: cluster.RadioDialer(links)}
	go h.announceSpares(ctx, radios)
	serve, err := h.api(radios, disk.Snapshot)
	if err != nil {
		return err
	}
	links.Start(h.storageNodes()...)
	go watchVitals(ctx, disk, func(v api.Vitals) {
		h.node.TakeVitals(h.now(), h.Self, v)
		h.rearm()
	})
	h.rearm()
	return p.Serve(ctx, cluster.Hooks{Snapshot: disk.Snapshot, AwaitReady: h.awaitReady}, serve)
}

// storageNodes returns those that the node follows, and their backups.
func (h *controlHost) storageNodes() (nodes []message.Addr) {
	followed := h.Plan.Followed(h.Self.Index)
	for s := range h.Plan.Widen(followed, cluster.StorageReach).All {
		if slices.ContainsFunc(h.Plan.Held(s), followed.Contains) {
			nodes = append(nodes, message.Addr{Role: message.Storage, Index: s})
		}
	}
	return nodes
}

func (h *controlHost) api(radios radiohost.Client, snapshot func(dir string) error) (serve func(context.Context) error, err error) {
	var certificate *tls.Certificate
	if id := cmp.Or(h.Launch.API, h.Keys.API); id != nil {
		if certificate, err = id.KeyPair(); err != nil {
			return nil, err
		}
	}
	s, err := httpapi.New(httpapi.Options{
		Plan: h.Plan, Index: h.Self.Index, Node: h.node, Authority: *h.Keys.Authority,
		Controls: h.Launch.Controls, Token: h.Keys.Access.Token, ViewerToken: h.Keys.Access.ViewerToken,
		Identity: &h.Keys.Identity, OwnCertificates: h.Keys.API != nil,
		CA: h.Launch.CA, Webhook: h.Launch.Webhook, Wake: h.rearm, Overload: h.lag.overload, Now: h.now, Log: h.Log,
		CopyStore: func() (string, error) {
			dir := h.BackupDir(h.Self)
			if err := os.RemoveAll(dir); err != nil { // a crash may have left one
				return "", err
			}
			return dir, snapshot(dir)
		},
		Console:  console.Handler(h.Launch.Controls...),
		RadioMap: func(ctx context.Context, subregion int) (any, error) { return radios.Map(ctx, subregion) },
	})
	if err != nil {
		return nil, err
	}
	listener, err := h.APIListener()
	return func(ctx context.Context) error { return s.Serve(ctx, listener, certificate) }, err
}

// awaitReady also gives the storage nodes a while to come up, so that the
// first answers are not needlessly unavailable.
func (h *controlHost) awaitReady(ctx context.Context) {
	const downPatience, patience = 2 * time.Second, 15 * time.Second
	for began := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		awaited := func(n api.Node) bool {
			return n.State != api.StateUp && time.Since(began) < patience && (n.State != api.StateDown || time.Since(began) < downPatience)
		}
		if h.node.Ready() && !slices.ContainsFunc(h.node.Nodes(h.now()), awaited) {
			return
		}
	}
}

// now reads the wall clock, as any fault has set it. The node finds out whether it is right.
func (h *controlHost) now() roster.Time { return now().Add(h.Troubles().ClockOffset()) }

func (h *controlHost) rearm() { h.timer.set(h.node.Due()) }

func (h *controlHost) tick() {
	h.node.Tick(h.now())
	h.rearm()
}

func (h *controlHost) synced(ticket uint64) {
	<-h.opened
	h.node.Synced(h.now(), ticket)
	h.rearm()
}

func (h *controlHost) receive(from message.Addr, frame []byte) {
	switch m := decode(h.Process, from, frame); {
	case m == nil:
		return
	case m.Vitals != nil:
		h.node.TakeVitals(h.now(), from, *m.Vitals)
	default:
		h.node.Receive(h.now(), from, m)
	}
	h.rearm()
}

func (h *controlHost) down(who message.Addr) {
	h.node.Disconnected(h.now(), who.Index)
	h.rearm()
}
