package roles

import (
	"context"
	"time"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/run/cluster"
)

// gatewayPatience is how long a start waits for a gateway to reach a shard. The shards may be on machines that start later.
const gatewayPatience = 15 * time.Second

func runGateway(ctx context.Context, p *cluster.Process) error {
	if _, err := p.Links(transport.Handler{}); err != nil { // it calls nobody by them, but they follow the moves
		return err
	}
	options, shown, err := apiOptions(p)
	if err != nil {
		return err
	}
	cut := cable{p}
	options.Now, options.Detour, options.DetourCalls = wallClock(p), cut.serve, cut.call
	api, err := daemon.OpenGateway(ctx, forDaemon(p), p.Launch.Sharing, options)
	if err != nil {
		return err
	}
	listener, err := p.APIListener()
	if err != nil {
		return err
	}
	awaitReady := func(ctx context.Context) {
		for began := time.Now(); ctx.Err() == nil && !api.Ready() && time.Since(began) < gatewayPatience; {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return p.Serve(ctx, cluster.Hooks{Renew: renewer(api), AwaitReady: awaitReady}, func(ctx context.Context) error { return api.Serve(ctx, listener, shown) })
}
