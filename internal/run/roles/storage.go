package roles

import (
	"context"
	"sync"

	"example.com/levee/internal/node/daemon"
	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/run/cluster"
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
		Process: forDaemon(p), Keys: *p.Keys.Storage, FirstEra: p.FirstEra, Open: node.Open,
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
