package deploy

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Layout divides the field among processes. It is computed, not listed, so
// that no process holds a table of the whole network.
type Layout struct {
	Plan *roster.Plan
	// RadioSize is the subregions of one radio process.
	RadioSize int
	// ProcessPerSensor gives each sensor a process, numbered by its id.
	// Otherwise sensors process i runs those whose home is in radio i's zone.
	ProcessPerSensor bool
}

// Has reports whether the network has a process. Unlike Count, it leaves out those that have been removed.
func (l Layout) Has(who message.Addr) bool {
	return who.Index >= 0 && who.Index < l.Count(who.Role) && (who.Role != message.Control || l.Plan.HasControl(who.Index))
}

// Count returns how many numbers the processes of a role have.
func (l Layout) Count(role message.Role) int {
	p := l.Plan
	switch {
	case role == message.Storage:
		return p.Subregions()
	case role == message.Control:
		return p.Controls()
	case role == message.Gateway:
		return p.Gateways
	case role == message.Sensors && l.ProcessPerSensor:
		return p.IDs()
	case role == message.Sensors || role == message.Radio:
		return divideUp(p.Subregions(), l.RadioSize)
	}
	return 0
}

// Served returns the subregions that a process serves, or that are home to
// its sensors.
func (l Layout) Served(who message.Addr) roster.Span {
	switch {
	case who.Role == message.Storage:
		return roster.Span{First: who.Index, Last: who.Index}
	case who.Role == message.Control:
		return l.Plan.Owned(who.Index)
	case who.Role == message.Gateway:
		return roster.Span{Last: l.Plan.Subregions() - 1}
	case who.Role == message.Sensors && l.ProcessPerSensor:
		home, _ := l.Plan.Home(roster.SensorID(who.Index))
		return roster.Span{First: home, Last: home}
	}
	first := who.Index * l.RadioSize
	return roster.Span{First: first, Last: min(first+l.RadioSize, l.Plan.Subregions()) - 1}
}

// SensorsOf returns the sensors that sensors process i runs, spares included.
func (l Layout) SensorsOf(i int) []roster.SensorID {
	if l.ProcessPerSensor {
		return []roster.SensorID{roster.SensorID(i)}
	}
	var ids []roster.SensorID
	for s := range l.Served(message.Addr{Role: message.Sensors, Index: i}).All {
		ids = append(ids, l.Plan.Members(s)...)
	}
	return ids
}

// RadioOf returns the radio process that serves a subregion.
func (l Layout) RadioOf(subregion int) int { return subregion / l.RadioSize }

// RunnerOf returns the process that runs a sensor.
func (l Layout) RunnerOf(id roster.SensorID) message.Addr {
	if l.ProcessPerSensor {
		return message.Addr{Role: message.Sensors, Index: int(id)}
	}
	home, _ := l.Plan.Home(id)
	return message.Addr{Role: message.Sensors, Index: l.RadioOf(home)}
}

// HasStore reports whether a process keeps data.
func HasStore(who message.Addr) bool {
	return who.Role == message.Storage || who.Role == message.Control
}

// InCenter reports whether a role is of the control center. Its processes hold the Authority's secret and the tokens, and serve the API.
func InCenter(role message.Role) bool { return role == message.Control || role == message.Gateway }

// Center returns the control center's processes: the replicas shard by shard, then the standbys, then the gateways.
func (l Layout) Center() []message.Addr {
	all := message.Controls(l.Plan.AllControls())
	for g := range l.Plan.Gateways {
		all = append(all, message.GatewayAddr(g))
	}
	return all
}

// ListedRole returns the role under which a list of machines takes a process. It tells a standby from a replica.
func (l Layout) ListedRole(who message.Addr) message.Role {
	if who.Role == message.Control && l.Plan.IsStandby(who.Index) {
		return Standby
	}
	return who.Role
}

// IsReserve reports whether a process is a standby or a gateway.
func (l Layout) IsReserve(who message.Addr) bool {
	return who.Role == message.Gateway || l.ListedRole(who) == Standby
}
