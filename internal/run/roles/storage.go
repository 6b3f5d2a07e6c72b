package roles

import (
	"context"
	"fmt"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/daemon"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/storage/salvage"
	"example.com/levee/internal/world/radiohost"
)

func runStorage(ctx context.Context, p *cluster.Process) error {
	world, err := openWorld(p, p.Directory)
	if err != nil {
		return err
	}
	node := world.Storage()
	var gateway *radiohost.Gateway
	d, err := daemon.StartStorage(ctx, daemon.StorageOptions{
		Process: forDaemon(p), Keys: *p.Keys.Storage, SalvageFile: salvageFile(p), Open: node.Open,
		Radio: func(links *transport.Links, lock sync.Locker) daemon.Radio {
			gateway = radiohost.NewGateway(radiohost.GatewayOptions{
				Layout: p.Radios(), Subregion: p.Self.Index, Dial: cluster.RadioDialer(links), Lock: lock, Log: p.Log,
			})
			return gateway
		},
	})
	if err != nil {
		return err
	}
	troubled := func() {
		d.Lock()
		defer d.Unlock()
		node.SetClock(p.Troubles())
		gateway.SetCut(p.Troubles().RadioCut())
	}
	return p.Serve(ctx, cluster.Hooks{Troubled: troubled, Snapshot: d.Snapshot}, d.Run)
}

// salvageFile is outside the node's folder, which is deleted when the node moves.
func salvageFile(p *cluster.Process) string {
	return p.File(fmt.Sprintf("storage-%d.salvage", p.Self.Index))
}

// saveLoose migrates the store of a survivor that 0.4.0 had let into a restored network, and that was still joining it.
func saveLoose(p *cluster.Process, store *pebbledisk.Disk) error {
	if stamp, _ := deploy.ReadStamp(salvage.ScannerOf(store)); stamp != nil || p.Self.Role != message.Storage || p.KnownEra() == 0 {
		return nil
	}
	loose := signedlog.Loose(store, p.Plan.Subregions())
	if loose == nil {
		return nil
	}
	err := salvage.Write(salvageFile(p), api.Salvage{Revisions: p.Revisions.State().Signed()}, func(w *salvage.Writer) error { return w.Add(salvage.ScannerOf(store)) })
	if err == nil {
		store.Write(loose...)
	}
	return err
}
