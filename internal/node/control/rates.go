package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
)

// rateAt returns the rate up to some time at the worst of a danger's places in subregion s, or nil.
func (o *dangerMonitor) rateAt(s int, r *danger.Rule, end roster.Time, places ...api.KMRange) *api.LocalRate {
	latest := rate.Until(end, o.plan.Period)
	return r.RateAt(o.plan, s, o.read(s, r, min(end.Sub(latest.From()), danger.MaxOver), end), places...)
}
