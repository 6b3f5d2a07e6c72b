package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/serve/httpapi"
)

// quietRadio has no sensor in range.
type quietRadio struct{}

func (r quietRadio) Port() transceiver.Port                             { return r }
func (quietRadio) Transmit(transceiver.Frame)                           {}
func (quietRadio) Held() time.Duration                                  { return 0 }
func (quietRadio) WakeAt(roster.Time)                                   {}
func (quietRadio) Run(ctx context.Context, _ transceiver.Station) error { <-ctx.Done(); return nil }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const subregions = 3

// runDaemons is all that a program needs to run the nodes on a real levee, but for a radio. now is the control process's clock.
func runDaemons(ctx context.Context, t *testing.T, now func() roster.Time, opened ...func(*Control)) *client.Client {
	plan := must(roster.NewPlan(roster.DefaultConfig(roster.TimeOf(time.Now().Truncate(time.Second)), subregions)))
	authority, ca, log := keys.Authority{}, must(transport.NewCA()), slog.New(slog.DiscardHandler)
	listener, datagrams, err := transport.ListenOnLoopback()
	if err != nil {
		t.Fatal(err)
	}
	process := func(who message.Addr) Process {
		return Process{
			Plan: plan, Index: who.Index, Public: authority.Public(roster.Span{Last: subregions - 1}), Log: log,
			Links: func(h transport.Handler) (*transport.Links, error) {
				o := transport.Options{Handler: h, Identity: must(ca.Issue(who)), Log: log, Resolve: func(to message.Addr) (string, error) {
					if to.Index > 0 {
						return "", errors.New("the other replica does not run")
					}
					return listener.Addr().String(), nil
				}}
				if who.Role == message.Control {
					o.Listener, o.Datagrams = listener, datagrams
				}
				links := must(transport.New(o))
				t.Cleanup(links.Close)
				return links, nil
			},
			OpenDisk: func(synced func(uint64)) (*pebbledisk.Disk, error) {
				return pebbledisk.Open("data", pebbledisk.Options{FS: vfs.NewMem(), Queue: 64 << 20, Synced: synced, Fail: func(err error) { panic(err) }})
			},
		}
	}

	for s := range subregions {
		who := message.Addr{Role: message.Storage, Index: s}
		d := must(StartStorage(ctx, StorageOptions{
			Process: process(who), Keys: authority.Storage(who.Index),
			Radio: func(*transport.Links, sync.Locker) Radio { return quietRadio{} },
		}))
		go func() { _ = d.Run(ctx) }()
	}
	d := must(OpenControl(ctx, ControlOptions{Process: process(message.Addr{Role: message.Control}), Authority: authority, Now: now}))
	for _, adjust := range opened {
		adjust(d)
	}
	server := httptest.NewServer(must(d.API(httpapi.Options{Token: "token"})))
	t.Cleanup(server.Close)
	d.Start(ctx)

	c := must(client.New(client.Config{Servers: []string{server.URL}, Token: "token"}))
	t.Cleanup(c.Close)
	return c
}

func TestAControlProcessWhoseClockStandsStillWorksOnAndFindsOut(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stopped := Now()
	c := runDaemons(ctx, t, func() roster.Time { return stopped })
	for ; ; time.Sleep(50 * time.Millisecond) {
		status, err := c.Status(ctx)
		if ctx.Err() != nil {
			t.Fatal(status, err)
		}
		if err == nil && status.Clock.State == "slow" {
			return
		}
	}
}

func TestDaemonsRunWithoutTheSimulator(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := runDaemons(ctx, t, Now)
	for linked := 0; linked < subregions; time.Sleep(50 * time.Millisecond) {
		status, err := c.Status(ctx)
		if ctx.Err() != nil {
			t.Fatalf("%d of %d storage nodes are linked: %v", linked, subregions, err)
		}
		if err != nil {
			continue
		}
		linked = 0
		for _, n := range status.Nodes {
			// A node that reaches no sensor is impaired, but it replicates and is audited.
			if n.State == api.StateImpaired && n.Copies == 3 && n.Inquiries > 0 && n.BackhaulSent > 0 && n.BackhaulReceived > 0 {
				linked++
			}
		}
	}
}

func TestQueriesGoOnWhileARevocationWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var d *Control
	c := runDaemons(ctx, t, Now, func(opened *Control) { d = opened })
	for !d.node.Ready() && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	book, saving := d.node.Revisions, make(chan struct{})
	begun := sync.OnceFunc(func() { close(saving) })
	book.SaveBy(func(*revision.State) error {
		begun()
		<-ctx.Done()
		return nil
	})
	for sensor := range roster.SensorID(2) {
		if err := d.node.Revise(nil, revision.Change{RevokeSensor: &revision.Revocation{Sensor: sensor, First: roster.MaxPeriods}}); err != nil {
			t.Fatal(err)
		}
		<-saving
	}
	if _, err := c.Query(ctx, api.Query{Kind: "pressure", Last: time.Minute}); err != nil || book.Saved(book.State()) {
		t.Fatalf("the query gave %v, and the revocations count as saved: %v", err, book.Saved(book.State()))
	}
}
