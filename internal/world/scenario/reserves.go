package scenario

import "example.com/levee/internal/proto/roster"

// Reserves returns whether a network at so many sites is to have standbys, and how many gateways.
func (d Deployment) Reserves(_ roster.Config, _ int) (standby bool, gateways int) {
	if d.Standby != nil {
		standby = *d.Standby
	}
	if d.Gateways != nil {
		gateways = *d.Gateways
	}
	return standby, gateways
}
