package cluster

import (
	"cmp"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// reserves returns whether a network is to have standbys, and how many gateways. A list that names machines for either gets them at any width.
func reserves(sc *scenario.Scenario, config roster.Config, hosts []deploy.Host) (standby bool, gateways int) {
	sites := cmp.Or(len(deploy.SitesFor(message.Gateway, hosts)), config.Replicas)
	standby, gateways = sc.Deployment.Reserves(config, sites)
	if listed := deploy.Listing(message.Gateway, hosts); listed > 0 && sc.Deployment.Gateways == nil {
		gateways = min(max(listed, scenario.GatewaysPerSite*sites), roster.MaxGateways)
	}
	return standby || deploy.Listing(deploy.Standby, hosts) > 0, gateways
}

// WithReserves adds to an amendment the standbys and gateways that the plan after it should have on some machines, and would lack.
func WithReserves(a roster.Amendment, d *deploy.Directory, hosts []deploy.Host) (roster.Amendment, error) {
	sc, err := ReadScenario(d)
	if err != nil {
		return a, err
	}
	next, err := d.Plan.Amended(a)
	if err != nil {
		return a, err
	}
	standby, gateways := reserves(sc, next.Config, hosts)
	if standby && !next.Standby {
		a.Standby = true
	}
	if gateways > next.Gateways {
		a.Gateways = gateways
	}
	_, err = d.Plan.Amended(a)
	return a, err
}
