package daemon

import (
	"context"
	"net/http"
	"time"

	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/console"
	"example.com/levee/internal/serve/httpapi"
)

// OpenGateway returns a gateway's HTTP server. The options say who may call, and where the
// other processes are. It has no store, and opens its links once it serves. sharing is as in ControlOptions.
func OpenGateway(ctx context.Context, p Process, sharing int, o httpapi.Options) (_ *httpapi.Server, err error) {
	if o.MakeWay, err = bell.NewMakeWay(ctx); err != nil {
		return nil, err
	}
	threads := newThreads(ctx, sharing)
	threads.lendTo(&o)
	lag, err := newLagMeter(ctx, threads.review, func() time.Duration { return 0 })
	if err != nil {
		return nil, err
	}
	go limitMemory(ctx)
	p.followPlan(ctx, func(next *roster.Plan) {
		if !p.Plan.Becomes(next) {
			p.Revisions.SaveAgain()
			p.Reopen(next)
		}
	})
	o.Plan, o.Index, o.Revisions, o.Log = p.Plan, p.Index, p.Revisions, p.Log
	o.Overload, o.Lags, o.Console = lag.overload, lag.samples, consoleOf(o)
	return httpapi.NewGateway(o)
}

func consoleOf(o httpapi.Options) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { console.Handler(o.ControlURLs()...).ServeHTTP(w, r) })
}
