package deploy

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// changes is how `levee hosts apply` has changed the first placement, as far as this process knows. It
// is safe for concurrent use.
//
// Invariant: it only moves forward, so changes may be learnt in any order and more than once.
type changes struct {
	mu    sync.Mutex
	known atomic.Pointer[revision.Placement]
}

func newChanges(known revision.Placement) *changes {
	c := new(changes)
	c.known.Store(&known)
	return c
}

func (c *changes) get() revision.Placement { return *c.known.Load() }

func (c *changes) learn(more revision.Placement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.known.Store(new(c.get().With(more)))
}

func (c *changes) seat(who message.Addr) (revision.Seat, bool) {
	seats := c.get().Seats
	if len(seats) == 0 {
		return revision.Seat{}, false
	}
	seat, moved := seats[who.String()]
	return seat, moved
}

// present applies the changes to a machine as it was first listed.
func (c *changes) present(h Host) Host {
	if m, changed := c.get().Machines[h.Name]; changed {
		h.Address, h.Port, h.Site, h.Roles = m.Address, m.Port, m.Site, nil
		for _, role := range m.Roles {
			h.Roles = append(h.Roles, message.Role(role))
		}
	}
	return h
}

// line returns a machine's entry for a revision. If changed is set, the entry has the next version, and
// so replaces the one in force.
func (c *changes) line(h Host, changed bool) revision.Machine {
	m := c.get().Machines[h.Name]
	m.Address, m.Port, m.Site, m.Roles, m.Removed = h.Address, h.Port, h.Site, nil, false
	if changed {
		m.Version++
	}
	for _, role := range h.Roles {
		m.Roles = append(m.Roles, string(role))
	}
	return m
}

// Hosts returns the machines, or nothing if one runs everything. A share lists only the machines that
// it calls, and those that have changed.
func (d *Directory) Hosts() (hosts []Host) {
	return slices.DeleteFunc(d.hostsEver(), func(h Host) bool { return d.Removed(h.Name) })
}

// hostsEver is Hosts with those that have been removed.
func (d *Directory) hostsEver() (hosts []Host) {
	added := maps.Clone(d.changes.get().Machines)
	for _, h := range d.manifest.Hosts {
		hosts = append(hosts, d.changes.present(h))
		delete(added, h.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(added)) {
		hosts = append(hosts, d.changes.present(Host{Name: name}))
	}
	return hosts
}

func (d *Directory) Removed(host string) bool { return d.changes.get().Machines[host].Removed }

// Spread reports whether the network was made for several machines.
func (p Placement) Spread() bool { return len(p.hosts) > 0 }

// Host finds a machine, also one that has been removed.
func (d *Directory) Host(name string) (Host, error) {
	hosts := d.hostsEver()
	if i := slices.IndexFunc(hosts, func(h Host) bool { return h.Name == name }); i >= 0 {
		return hosts[i], nil
	}
	return Host{}, fmt.Errorf("the network in %s has no host %q", d.Path, name)
}

// updatePlacement brings the directory's plan in line with the revisions.
func (r *Root) updatePlacement() error {
	before := r.manifest
	*r.Directory = *r.Under(r.State())
	if r.Spread() {
		r.manifest.Changes = r.changes.get()
	}
	keyed := max(r.manifest.Keyed, settledGrowth(r.State()))
	if keyed == before.Keyed && sameJSON(before, r.manifest) {
		return nil
	}
	// The manifest goes last, so that a crash before it has all this done again. On one machine, cluster.json is the supervisor's.
	if r.Spread() {
		if err := editInfo(r.Path, func(info *Info) {
			*info = info.Under(r.Plan, r.ControlURLs(), r.GatewayURLs())
			info.Generations = r.generations()
		}); err != nil {
			return err
		}
	}
	return r.release(keyed)
}

// release writes the manifest, and lets the sensors of so many steps of growth have their keys.
func (r *Root) release(steps int) error {
	r.manifest.Keyed = steps
	return r.writeManifest(r.manifest)
}

// settledGrowth counts the steps of growth whose sensors may be given keys.
func settledGrowth(s *revision.State) (steps int) {
	for _, a := range s.Amendments[:s.Settled] {
		if a.Growth != nil {
			steps++
		}
	}
	return steps
}

// Changes returns what the revisions have made of the first placement, as far as is known here.
func (p Placement) Changes() revision.Placement { return p.changes.get() }

// LearnChanges takes in more of them. It is safe for concurrent use.
func (p Placement) LearnChanges(more revision.Placement) { p.changes.learn(more) }
