package scenario

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
)

// Sites is where the control processes stand: the first replica of every shard at site 0, the second at site 1, and so on.
type Sites struct {
	// Between is the link from each site to the others.
	Between backhaul.Link `yaml:"between"`
}

// AtSite returns a site's replicas and gateways. Gateways are dealt to the sites in turn, and standbys stand apart from them all.
func AtSite(plan *roster.Plan, site int) (there []message.Addr) {
	for c := range plan.Controls() {
		if plan.Rank(c) == site {
			there = append(there, message.ControlAddr(c))
		}
	}
	for g := site; g < plan.Gateways; g += plan.Replicas {
		there = append(there, message.GatewayAddr(g))
	}
	return there
}

// Link returns the one that a Degrade fault leaves its site with.
func (f Fault) Link() backhaul.Link {
	return backhaul.Link{RoundTrip: f.RoundTrip, Jitter: f.Jitter, Loss: f.Loss, Mbits: f.Mbits}
}
