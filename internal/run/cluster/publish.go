package cluster

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"reflect"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// Info returns what cluster.json says.
func (c *Cluster) Info() deploy.Info {
	info := c.info.Under(c.Plan(), c.controlURLs(), c.gatewayURLs())
	if c.api != nil && c.api.own != nil {
		info.CA = c.ownersCertificates() + c.api.own.CA
	}
	info.Era = int(c.Directory().KnownEra())
	if access := c.readAccess(); access != nil {
		info.Era = max(info.Era, access.Era)
		info.Token, info.ViewerToken, info.Generations = access.Token, access.ViewerToken, access.Generations
		info.CA = cmp.Or(info.CA, access.CA)
	}
	members := c.members()
	info.Processes = make([]deploy.ProcessInfo, len(members))
	for i, m := range members {
		info.Processes[i] = deploy.ProcessInfo{Role: m.who.Role, Index: m.who.Index, PID: int(m.pid.Load()), Dir: deploy.ProcessDir(m.who)}
	}
	return info
}

// controlURLs returns every control process's, by number.
func (c *Cluster) controlURLs() []string {
	if c.options.Host != "" {
		return c.Directory().ControlURLs()
	}
	return c.api.listURLs(message.Control)
}

// gatewayURLs returns every gateway's, by number.
func (c *Cluster) gatewayURLs() []string {
	if c.options.Host != "" {
		return c.Directory().GatewayURLs()
	}
	return c.api.listURLs(message.Gateway)
}

// readAccess returns the tokens as they are on disk now, since a rotation rewrites them.
func (c *Cluster) readAccess() *deploy.Access {
	if o, err := c.Directory().Operator(); err == nil {
		return &o.Access
	}
	for _, m := range c.members() {
		if deploy.InCenter(m.who.Role) {
			if k, err := c.Directory().ReadKeys(m.who); err == nil {
				return k.Access
			}
		}
	}
	return nil
}

func (c *Cluster) isPublished() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.published
}

func (c *Cluster) publish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.published {
		return nil
	}
	return files.WriteJSON(c.Directory().File(deploy.InfoFile), c.Info())
}

func (c *Cluster) unpublish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.published {
		return nil
	}
	c.published = false
	if err := os.Remove(c.Directory().File(deploy.InfoFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// keepPublished writes cluster.json again if it is gone or damaged, or if a
// full disk kept it from being updated. Every command finds the cluster by it.
func (c *Cluster) keepPublished() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(5 * time.Second):
		}
		if _, err := os.Stat(c.Directory().Path); err != nil {
			continue
		}
		if found, err := deploy.ReadInfo(c.Directory().Path); err != nil || !reflect.DeepEqual(*found, c.Info()) {
			_ = c.publish() // or at the next turn
		}
	}
}
