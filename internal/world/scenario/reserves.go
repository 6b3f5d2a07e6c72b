package scenario

import "example.com/levee/internal/proto/roster"

const (
	// wideFrom is the number of shards from which a network has standbys and gateways by default.
	wideFrom = 4
	// GatewaysPerSite lets a site lose one and still take wide requests.
	GatewaysPerSite = 2
)

// Reserves returns whether a network at so many sites is to have standbys, and how many gateways.
func (d Deployment) Reserves(c roster.Config, sites int) (standby bool, gateways int) {
	if wide := len(c.Sensors) > (wideFrom-1)*c.ShardSize; wide {
		standby, gateways = c.Replicas > 1, min(GatewaysPerSite*sites, roster.MaxGateways)
	}
	if d.Standby != nil {
		standby = *d.Standby
	}
	if d.Gateways != nil {
		gateways = *d.Gateways
	}
	return standby, gateways
}
