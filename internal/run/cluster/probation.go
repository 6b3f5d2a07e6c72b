package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
)

// A supervisor that crashes cannot go back, and its service starts the same program again. So a program that an
// upgrade has brought is on probation until one of its starts has ended, and those are counted on the disk.

// probationFile is in the fallback, and goes with it.
const probationFile = "probation.json"

// mostUnendedStarts is more than one, so that a power cut during an upgrade does not leave its machine behind.
const mostUnendedStarts = 2

// probation is read only by the program that wrote it.
type probation struct {
	SHA256 string
	// Unended counts the starts in a row that crashed or lost power.
	Unended int
}

func (c *Cluster) probationPath() string {
	return c.Directory().File(filepath.Join(deploy.FallbackDir, probationFile))
}

// beginProbation fails if this program has crashed too often, and lets a start that fails go back. It needs the directory's lock.
func (c *Cluster) beginProbation() error {
	s := c.options.Succession
	if s == nil {
		return nil
	}
	var last probation
	if s.Inherited && s.inherited.Fallback == "" || !s.Inherited && files.ReadJSON(c.probationPath(), &last) != nil {
		return nil //nolint:nilerr // no upgrade has brought this program
	}
	own, err := OwnProgram()
	if err != nil || !s.Inherited && last.SHA256 != own.SHA256 {
		return err
	}
	c.onProbation, s.inherited.Fallback = true, c.Directory().FallbackProgram()
	if last.Unended >= mostUnendedStarts {
		return fmt.Errorf("'levee up' has crashed in %d starts in a row", last.Unended)
	}
	if err := files.WriteJSON(c.probationPath(), probation{own.SHA256, last.Unended + 1}); err != nil {
		c.notify("a start that crashes will not go back: %v", err) // the disk may be full
	}
	return nil
}

// endProbation follows a start that did not crash: it is ready, has been stopped, or goes back by itself.
func (c *Cluster) endProbation() {
	if !c.onProbation {
		return
	}
	if err := errors.Join(os.RemoveAll(c.probationPath()), files.Sync(filepath.Dir(c.probationPath()))); err != nil {
		c.notify("a later start that fails may go back to the last program: %v", err)
	}
}

// raiseFormat follows the start of the processes. After an upgrade the command raises the format instead, since it may yet take this machine back.
func (c *Cluster) raiseFormat() {
	if s := c.options.Succession; c.onProbation || s != nil && s.Inherited {
		return
	}
	if err := c.Directory().RaiseFormat(); err != nil {
		c.notify("an earlier release could still open this directory: %v", err) // the disk may be full
	}
}
