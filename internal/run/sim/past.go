package sim

import (
	"context"
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/world/past"
)

// givePast fills the storage nodes' disks with the scenario's past, which ends at Start.
func (s *Simulation) givePast(ctx context.Context) error {
	if s.scenario.Past.For == 0 {
		return nil
	}
	all, err := past.New(s.scenario, s.signed)
	if err != nil {
		return err
	}
	const most = 8e9
	if needed := all.Bytes(Start); needed > most {
		return fmt.Errorf("this past would take about %.0f GB, and the simulator keeps at most %.0f in memory: ask for a shorter one, or for fewer subregions or sensors", float64(needed)/1e9, most/1e9)
	}
	stores := past.Stores{Authority: keys.Authority{Secret: s.authority.Secret}, Public: s.public}
	for n, h := range s.storage[:s.signed.Subregions()] {
		stores.Keys, stores.Disks = append(stores.Keys, s.root.Storage(stores.Authority, s.signed, n, h.credentials.rekeys)), append(stores.Disks, h.disk)
	}
	_, err = all.Write(ctx, stores, Start, func(float64) {})
	for _, h := range s.storage {
		if err == nil && h.engine != nil {
			err = h.engine.fill(h.disk)
		}
	}
	return err
}

// fill gives an engine that has never run the contents of a disk.
func (e *engine) fill(from disk.Disk) error {
	if err := e.open(nil); err != nil {
		return err
	}
	defer e.close()
	copyAll(e.store, from)
	e.store.Flush()
	return nil
}
