package cluster

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/sensor/flash"
)

// takeOldFlash gives the sensors that have moved here what only their old flash has.
// They went on measuring there after that was copied.
func (c *Cluster) takeOldFlash(_ http.ResponseWriter, r *http.Request) error {
	who, err := c.processIn(r)
	m := c.member(who)
	if err != nil || m == nil || who.Role != message.Sensors {
		return errors.Join(err, errors.New("no such sensors run here"))
	}
	path := filepath.Join(c.Directory().DataDir(who), deploy.FlashFile)
	lacking, err := c.readFlash(who, func(w io.Writer) error { _, err := io.Copy(w, r.Body); return err })
	if err != nil {
		return err
	}
	own, err := c.readFlash(who, func(w io.Writer) error { return giveFlash(w, path) })
	if lacking.Remove(own); err != nil || len(lacking) == 0 {
		return err
	}
	return c.whileHalted(m, func() error { return errors.Join(files.MakeDir(filepath.Dir(path)), lacking.AddTo(path)) })
}

// readFlash returns what is in a flash that write gives it a copy of.
func (c *Cluster) readFlash(who message.Addr, write func(io.Writer) error) (flash.Holdings, error) {
	path := c.transit(who)
	copied, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(path) }()
	if err := errors.Join(write(copied), copied.Close()); err != nil {
		return nil, err
	}
	return flash.ReadHoldings(path)
}

// whileHalted calls do while a sensors process is stopped. It then goes on as after an upgrade, and misses no slot.
func (c *Cluster) whileHalted(m *member, do func() error) error {
	ctx, cancel := context.WithTimeout(c.ctx, deploy.StartTimeout)
	defer cancel()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.child.running() {
		return do()
	} else if m.faults.Paused() {
		return errors.New("their process is paused")
	}
	c.halt(ctx, m)
	m.child.stop()
	m.faults.Died()
	err := do()
	failure := m.faults.Revive(ctx)
	c.settle(m, failure)
	return errors.Join(err, failure)
}

// halt has a running sensors process leave its successor the moment to go on from. The caller holds m.mu.
func (c *Cluster) halt(ctx context.Context, m *member) {
	if err := m.give(ctx, order{Halt: true}); err != nil {
		c.notify("%s may miss the readings of this moment: %v", m.who, err)
	}
}
