package daemon

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/release"
)

const vitalsEvery = 2 * time.Second

func vitalsOf(disk *pebbledisk.Disk) api.Vitals {
	v := api.Vitals{Version: release.Version(), DamagedStores: len(disk.SetAside())}
	v.DiskFree, v.DiskSize = disk.Space()
	return v
}

// watchVitals reports the process's vitals at once, and then until ctx ends.
func watchVitals(ctx context.Context, disk *pebbledisk.Disk, report func(api.Vitals)) {
	for {
		report(vitalsOf(disk))
		select {
		case <-ctx.Done():
			return
		case <-time.After(vitalsEvery):
		}
	}
}
