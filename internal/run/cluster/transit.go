package cluster

import (
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
)

// transit returns where a process's store is while it is sent or received.
func (c *Cluster) transit(who message.Addr) string {
	return pebbledisk.Near(c.Directory().DataDir(who), "transit")
}

// discardTransit deletes the stores that were on their way when the last supervisor died.
func (c *Cluster) discardTransit() {
	d := c.Directory()
	for _, who := range append(d.LeftBehind(), d.On(d.Share())...) {
		if err := os.RemoveAll(c.transit(who)); err != nil {
			c.notify("an unfinished copy of a store takes up space: %v", err)
		}
	}
}

const (
	// spareSpace is what an arriving store leaves to the processes that run here, unless that is over a tenth of the disk.
	spareSpace = 256 << 20
	// lookEvery is how many bytes arrive between two looks at the disk, which other stores may be filling too.
	lookEvery = 1 << 20
)

// fitting reads an arriving store for as long as the rest of it fits on the disk.
type fitting struct {
	io.Reader
	space func() (vfs.DiskUsage, error)
	// left is how much is still to come, and unchecked how much may come before the next look.
	left, unchecked int64
}

func (f *fitting) Read(p []byte) (int, error) {
	if f.unchecked <= 0 {
		space, err := f.space()
		if err != nil {
			return 0, err
		}
		if needed := uint64(max(f.left, 0)) + min(spareSpace, space.TotalBytes/10); space.AvailBytes < needed {
			return 0, fmt.Errorf("the store needs %d MB free on this machine, which has %d", needed/1e6+1, space.AvailBytes/1e6)
		}
		f.unchecked = lookEvery
	}
	n, err := f.Reader.Read(p)
	f.left, f.unchecked = f.left-int64(n), f.unchecked-int64(n)
	return n, err
}
