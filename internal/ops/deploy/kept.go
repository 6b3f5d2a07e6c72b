package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/levee/client"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/keeper"
)

// Storage holds only the summaries of kept answers, so a control store may have the last copy of their entries.
// None is deleted or overwritten until its process has stopped, and a running one has all its answers on disk.

// AuthorityKeysIn returns those that check the kept answers in a control process's folder.
func AuthorityKeysIn(folder string) (*keys.Public, error) {
	var k Keys
	path := filepath.Join(folder, keysFile)
	if err := files.ReadChecked(path, &k); err != nil {
		return nil, err
	}
	if k.Authority == nil {
		return nil, fmt.Errorf("%s is damaged: a key is missing", path)
	}
	return k.Authority.Public(roster.Span{Last: -1}), nil
}

// ReadKept answers a request from the store that a control process has left behind here.
func (d *Directory) ReadKept(who message.Addr, r keeper.Request) (reply keeper.Reply, _ error) {
	if err := d.checkNoneSetAside(who); err != nil {
		return reply, err
	}
	store := d.DataDir(who)
	if entries, err := pebbledisk.FilesOf(store); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return reply, nil
	}
	if slices.Contains(r.Under, "") { // a comparison begins
		if err := cmp.Or(d.CheckStore(who), pebbledisk.Hidden(store)); err != nil {
			return reply, err
		}
	}
	err := pebbledisk.ReadDisk(store, func(old disk.Disk) error {
		reply = keeper.Read(kept.Store{Disk: old}, r)
		return nil
	})
	return reply, err
}

// keptStore answers requests about the kept answers in one store.
type keptStore func(keeper.Request) (keeper.Reply, error)

func (ask keptStore) list(prefixes []string) (kept.Digests, error) {
	reply, err := ask(keeper.Request{Under: prefixes})
	return reply.Digests, err
}

// copyKept gives one store whatever it lacks of another's.
func copyKept(from, to keptStore) error {
	return kept.Compare(to.list, from.list, func(ids []string) error {
		for len(ids) > 0 {
			found, err := from(keeper.Request{Want: ids})
			if err != nil {
				return err
			}
			if _, err := to(keeper.Request{Records: found.Records}); err != nil {
				return err
			}
			ids = found.Rest
		}
		return nil
	})
}

// handOverKept returns nil once a store that a process has left on a machine has the only copy of no kept answer.
func (c *HostChange) handOverKept(ctx context.Context, w shareWriter, host string, who message.Addr) error {
	heirs := []int{who.Index}
	if !w.Has(who) || w.sleeps(who) {
		heirs = w.Plan.ReplicasOf(w.Plan.Serves(who.Index))
	}
	var failure error
	for _, heir := range heirs {
		running, err := c.runningStore(ctx, w, heir)
		if err == nil {
			err = copyKept(c.leftStore(ctx, w, host, who), running)
		}
		if err == nil {
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	return fmt.Errorf("the old store of %s may have the only copy of a kept answer, and is kept: %w\n"+
		"If that store is damaged, give its folder to 'levee salvage', and delete it. Then %w", who, failure, ErrUnfinished)
}

// checkHasAllKept returns nil once a running process has on its disk every kept answer that a silent one may have.
func (c *HostChange) checkHasAllKept(ctx context.Context, w shareWriter, control int) error {
	ask, err := c.runningStore(ctx, w, control)
	if err != nil {
		return err
	}
	reply, err := ask(keeper.Request{Gather: true})
	if err == nil && !reply.Whole {
		return fmt.Errorf("control %d lacks one, or cannot read all of the operator log", control)
	}
	return err
}

func (c *HostChange) leftStore(ctx context.Context, w shareWriter, host string, who message.Addr) keptStore {
	return func(r keeper.Request) (keeper.Reply, error) {
		if !w.Spread() {
			return w.ReadKept(who, r)
		}
		machine, err := c.remoteNamed(w, host)
		if err != nil {
			return keeper.Reply{}, err
		}
		return machine.readKept(ctx, who, r)
	}
}

func (c *HostChange) runningStore(ctx context.Context, w shareWriter, control int) (keptStore, error) {
	var config client.Config
	_, err := c.revise(func(r *Root) (err error) {
		config, err = r.controlsOf(w.Plan)
		return err
	})
	return func(r keeper.Request) (reply keeper.Reply, _ error) {
		if err := callWithin(ctx, updateTimeout, config, w.Plan, message.ControlAddr(control), posting(keeper.HandOverPath, r, &reply)); err != nil {
			return reply, fmt.Errorf("control %d %w: %w", control, errNoHeir, err)
		}
		return reply, nil
	}, err
}
