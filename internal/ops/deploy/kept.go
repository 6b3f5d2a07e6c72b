package deploy

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// Storage holds only the summaries of kept answers, so a control store may have the last copy of their entries.

// AuthorityKeyIn returns the key that checks the kept answers in a control process's folder.
func AuthorityKeyIn(folder string) (ed25519.PublicKey, error) {
	var k Keys
	path := filepath.Join(folder, keysFile)
	if err := files.ReadChecked(path, &k); err != nil {
		return nil, err
	}
	if k.Public == nil || len(k.Public.Authority) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%s is damaged: a key is missing", path)
	}
	return k.Public.Authority, nil
}

// spent returns those of some moved processes whose old folders can go. A network's only control
// process has no other to give it the answers that it took while its store was being copied.
func (c *HostChange) spent(ctx context.Context, w shareWriter, moved []message.Addr) []message.Addr {
	controls := w.Plan.ActiveControls()
	lone := message.ControlAddr(controls[0])
	for host, left := range c.left {
		if len(controls) == 1 && slices.Contains(left, lone) && !c.hasKeptAnswers(ctx) {
			c.Report("The old folder of %s is kept, since it may have the only copy of a kept answer. Give it to 'levee salvage' on %s before you delete it.", lone, host)
			moved = slices.DeleteFunc(moved, func(who message.Addr) bool { return who == lone })
		}
	}
	return moved
}

// hasKeptAnswers reports whether the network is sure to have the entries of every answer that was taken.
func (c *HostChange) hasKeptAnswers(ctx context.Context) bool {
	control, err := client.Open(c.Dir)
	if err != nil {
		return false
	}
	defer control.Close()
	log, err := control.Actions(ctx)
	if err != nil || len(log.Unreachable) > 0 {
		return false
	}
	all, err := control.Kept(ctx, api.KeptIDs(log.Actions)...)
	return err == nil && !slices.ContainsFunc(all, func(k api.Kept) bool { return k.State == api.KeptSummary || k.State == api.KeptMissing })
}
