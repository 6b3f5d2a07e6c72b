package daemon

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/dial"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/release"
)

// A storage node looks less often, since each look costs it as much as three probes.
const vitalsEvery, nodeVitalsEvery = 2 * time.Second, 5 * time.Second

func (p Process) vitals(disk *pebbledisk.Disk) api.Vitals {
	v := api.Vitals{Version: release.Version(), DamagedStores: len(disk.SetAside())}
	if v.Troubles = api.TroubleNames.If(dial.NamesFail()); p.Troubles != nil {
		v.Troubles |= p.Troubles()
	}
	v.DiskFree, v.DiskSize = disk.Space()
	return v
}

// watchVitals reports the process's vitals at once, and then until ctx ends.
func (p Process) watchVitals(ctx context.Context, every time.Duration, disk *pebbledisk.Disk, report func(api.Vitals)) {
	for {
		report(p.vitals(disk))
		select {
		case <-ctx.Done():
			return
		case <-time.After(every):
		}
	}
}
