package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/progress"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/past"
	"example.com/levee/internal/world/scenario"
)

// WithPast returns the options with which Create gives a network on one machine its scenario's past, if that has one.
func WithPast(ctx context.Context, sc *scenario.Scenario, notify func(message string)) (o deploy.Options) {
	if sc.Past.For > 0 {
		o.Start, o.Fill = time.Now().Add(-sc.Past.For), func(dir *deploy.Directory) error { return givePast(ctx, dir, *sc, notify) }
	}
	return o
}

// givePast fills the storage nodes of a new network, up to the moment when its processes will have started.
// The scenario's times count from then, so it is noted in the directory's scenario.
func givePast(ctx context.Context, dir *deploy.Directory, sc scenario.Scenario, notify func(message string)) (err error) {
	history, err := past.New(&sc, dir.Plan)
	if err != nil {
		return err
	}
	space, err := vfs.Default.GetDiskUsage(dir.Path)
	if err != nil {
		return err
	}
	needed := history.Bytes(sc.Present(dir.Plan))
	if uint64(needed) > space.AvailBytes {
		return fmt.Errorf("this past would take about %.1f GB, and %s has %.1f GB free: ask for a shorter one, or for fewer subregions or sensors",
			float64(needed)/1e9, dir.Path, float64(space.AvailBytes)/1e9)
	}
	notify(fmt.Sprintf("making the past, which will take up to %.1f GB", max(0.1, float64(needed)/1e9)))

	var stores past.Stores
	if stores.Authority, err = dir.Authority(); err != nil {
		return err
	}
	if stores.Keys, stores.Public, err = dir.FirstKeys(); err != nil {
		return err
	}
	var opened []*pebbledisk.Disk
	defer func() { err = errors.Join(err, closeAll(opened), files.SyncTree(dir.Path)) }()
	for n := range dir.Plan.Subregions() {
		d, err := pebbledisk.Open(dir.DataDir(message.Addr{Role: message.Storage, Index: n}), pebbledisk.Options{FS: pebbledisk.Unsynced, Large: true, Few: true, Synced: func(uint64) {}, Fail: func(err error) {
			fmt.Fprintf(os.Stderr, "levee: cannot write the past of storage %d: %v\n", n, err)
			os.Exit(1) // the next attempt clears up
		}})
		if err != nil {
			return err
		}
		opened, stores.Disks = append(opened, d), append(stores.Disks, d)
	}
	meter := progress.NewMeter(1, notify)
	w, err := history.Write(ctx, stores, sc.Present(dir.Plan), meter.Add)
	// Time has passed meanwhile, and passes while that is made up for. Each round is far shorter than the last.
	for err == nil && time.Until(sc.Present(dir.Plan).UTC()) < dir.Lead()*3/4 {
		sc.Past.Overrun = (roster.TimeOf(time.Now().Add(dir.Lead())).Sub(dir.Plan.Start) - sc.Past.For).Truncate(time.Millisecond)
		err = errors.Join(w.Extend(ctx, sc.Present(dir.Plan)), files.SyncTree(dir.Path))
	}
	if err != nil {
		return err
	}
	text, err := sc.YAML()
	if err != nil {
		return err
	}
	return files.Write(dir.File(deploy.ScenarioFile), text)
}

func closeAll(disks []*pebbledisk.Disk) error {
	var group errgroup.Group
	for _, d := range disks {
		d.Sync(1)
		group.Go(d.Close)
	}
	return group.Wait()
}

// awaitPresent holds a control process back until the last readings of the past are due. Before that, they would make its clock seem slow.
func (c *Cluster) awaitPresent(ctx context.Context, who message.Addr) {
	if who.Role == message.Control && c.scenario.Past.For > 0 {
		select {
		case <-time.After(min(time.Until(c.Present().UTC()), c.Directory().Lead())):
		case <-ctx.Done():
		}
	}
}

// Present returns the moment from which the scenario's times count.
func (c *Cluster) Present() roster.Time { return c.scenario.Present(c.Plan()) }

// watchPast tells when the control processes of a new network have read its past.
func (c *Cluster) watchPast() {
	defer close(c.pastRead)
	if c.scenario.Past.For == 0 || c.resumed {
		return
	}
	c.notify("the control center is reading the past; until it has, answers about that are unavailable")
	info := c.Info()
	q := api.Query{Kind: roster.Pressure.String(), Min: new(roster.MaxValue.Float()), Last: min(c.scenario.Past.Length()+time.Hour, c.Plan().Retention*99/100)}
	for _, url := range info.Control {
		control, err := client.New(client.Config{Servers: []string{url}, Token: info.Token, CA: info.CA, NoProxy: true})
		if err != nil {
			return
		}
		defer control.Close()
		for {
			began := time.Now()
			if o, err := control.Overview(c.ctx, q); err == nil && o.Label != api.Unavailable {
				break
			}
			select {
			case <-time.After(time.Second + min(time.Since(began), 5*time.Second)):
			case <-c.ctx.Done():
				return
			}
		}
	}
	c.notify("the control center has read the past")
}

// PastRead is closed once the control processes of a new network answer for all its past.
func (c *Cluster) PastRead() <-chan struct{} { return c.pastRead }
