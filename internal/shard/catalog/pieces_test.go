package catalog

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

type readCounter struct {
	disk.Disk
	segments int
}

func (d *readCounter) Get(key []byte) []byte {
	if key[0] == 'S' {
		d.segments++
	}
	return d.Disk.Get(key)
}

func TestASegmentIsNotReadAgainForEachPieceThatIsSent(t *testing.T) {
	s := newSite(t)
	reads := &readCounter{Disk: s.Store.Disk}
	s.Store.Disk = reads
	e, signed := s.segment(1, 1)
	s.Offer(s.now, e, signed)
	s.run(10 * time.Second)
	if len(s.stored) != 1 || reads.segments > 3*nodes {
		t.Errorf("%d segments are stored, after %d reads", len(s.stored), reads.segments)
	}
}
