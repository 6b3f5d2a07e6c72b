package campaign

import (
	"time"

	"example.com/levee/internal/world/scenario"
)

// A network of gatewaysFrom shards has processes that are not neighbours, and so has a use for gateways.
const gatewaysFrom = 4

// addGateways gives them to three of four such networks. The others ask far shards as an upgraded network does until it has its own.
func (d *dice) addGateways() {
	if d = d.own("gateways"); d.Layout.Subregions > (gatewaysFrom-1)*d.Deployment.ShardSize {
		d.Deployment.Gateways = new(pick(d, 0, 1, 2, 4))
	}
}

// gatewayFaults strikes each gateway up to three times.
func (d *dice) gatewayFaults() {
	d = d.own("faults of gateways")
	for g := range d.plan.Gateways {
		who := scenario.Target{Role: scenario.Gateway, Index: g}
		for left, at := d.IntN(4), d.moment(); left > 0 && at < stormUntil-time.Second; left-- {
			f := d.strike(who, at)
			d.Faults = append(d.Faults, f)
			at += f.For + d.scaled(time.Millisecond, time.Minute)
		}
	}
}
