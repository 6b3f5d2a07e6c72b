package daemon

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
)

const vitalsEvery = 2 * time.Second

func vitalsOf(disk *pebbledisk.Disk) api.Vitals {
	v := api.Vitals{Version: Version(), DamagedStores: len(disk.SetAside())}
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

// sendVitals tells the replicas of the node's own shard.
func (d *Storage) sendVitals(out message.Sender, v api.Vitals) {
	first := d.process.Index / d.process.Plan.ShardSize * d.process.Plan.Replicas
	for replica := range d.process.Plan.Replicas {
		out.Send(message.Addr{Role: message.Control, Index: first + replica}, &message.Message{Vitals: &v})
	}
}
