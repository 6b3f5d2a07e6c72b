package storage_test

import (
	"errors"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/storage"
)

func TestASiteFailsWithItsNodeAndLeavesItsCallersKeysAlone(t *testing.T) {
	o, failure := newRig(t).node.Options, errors.New("it cannot start")
	o.Disk, o.Public = disk.NewMemory(), authority.Public(roster.Span{})
	if _, err := storage.OpenSite(0, o, nil, func(roster.Time, storage.Options) (storage.Machine, error) { return nil, failure }); !errors.Is(err, failure) {
		t.Errorf("got %v", err)
	}
	if site, err := storage.OpenSite(0, o, nil, nil); err != nil || site.Peer == nil || o.Public.Later != nil {
		t.Errorf("got %v, or the keys have changed", err)
	}
}
