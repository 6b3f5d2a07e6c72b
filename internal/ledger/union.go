package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Two pages of one period merge, in either order, into the page that all their reports
// together would have made. Segments merge page by page in this way.

func (p *page) empty() bool {
	return len(p.Rows[roster.Pressure])+len(p.Rows[roster.Moisture])+len(p.Notes)+len(p.Conflicts) == 0
}

// clone returns a copy that may be changed.
func (p *page) clone() *page {
	c := &page{Notes: slices.Clone(p.Notes), Conflicts: slices.Clone(p.Conflicts)}
	for kind, rs := range p.Rows {
		c.Rows[kind] = slices.Clone(rs)
	}
	for i := range c.Notes {
		c.Notes[i].Witnesses = slices.Clone(c.Notes[i].Witnesses)
	}
	return c
}

// has reports whether the rows would not change if r were delivered.
func (rs rows) has(r row) bool {
	versions := rs.at(r.key())
	return len(versions) >= maxVersions && r > versions[maxVersions-1] || slices.Contains(versions, r)
}

// full reports whether a slot has as many rows as are kept.
func (rs rows) full(at slotKey) bool { return len(rs.at(at)) >= maxVersions }

// trim drops the rows beyond maxVersions, and the missing readings that rows now stand for.
func (p *page) trim(plan *roster.Plan) {
	for kind, rs := range p.Rows {
		kept := rs[:0]
		for _, r := range rs {
			if n := len(kept); n < maxVersions || kept[n-maxVersions].key() != r.key() {
				kept = append(kept, r)
			}
		}
		p.Rows[kind] = kept
	}
	p.Notes = slices.DeleteFunc(p.Notes, func(n note) bool { return n.missing() && p.delivered(plan, n.Key, n.Band) })
}

// delivered reports whether a slot has a row in a band, or so many that no band matters.
func (p *page) delivered(plan *roster.Plan, at slotKey, band roster.Band) bool {
	values, rs := plan.Scale(at.sensor()).Range(band), p.Rows[plan.Kind(at.sensor())]
	return rs.full(at) || slices.ContainsFunc(rs.at(at), func(r row) bool { return values.Contains(r.value()) })
}

// noteLike returns the page's note about the same version of a slot, or nil.
func (p *page) noteLike(n *note) *note {
	if !n.missing() {
		return p.withheld(n.Key, n.Value)
	}
	if i := p.missingAt(n.Key, n.Band); i >= 0 {
		return &p.Notes[i]
	}
	return nil
}

// hasNote reports whether a note tells the page nothing new. Replicas challenge
// and prove on their own, so any denial or proof is as good as another.
func (p *page) hasNote(plan *roster.Plan, n *note) bool {
	own := p.noteLike(n)
	if own == nil {
		return n.missing() && p.delivered(plan, n.Key, n.Band)
	}
	return (own.Denial != nil || n.Denial == nil) && !slices.ContainsFunc(n.Witnesses, own.lacksWitness)
}

// without returns the part of p that o lacks. It may share memory with p.
func (p *page) without(plan *roster.Plan, o *page) *page {
	if o.empty() {
		return p
	}
	rest := new(page)
	for kind, rs := range p.Rows {
		rest.Rows[kind] = slices.DeleteFunc(slices.Clone(rs), o.Rows[kind].has)
	}
	rest.Notes = slices.DeleteFunc(slices.Clone(p.Notes), func(n note) bool { return o.hasNote(plan, &n) })
	rest.Conflicts = slices.DeleteFunc(slices.Clone(p.Conflicts), func(id roster.SensorID) bool { return slices.Contains(o.Conflicts, id) })
	return rest
}

// add merges o into p.
func (p *page) add(plan *roster.Plan, o *page) {
	for kind, rs := range o.Rows {
		if len(rs) > 0 {
			all := append(p.Rows[kind], rs...)
			slices.Sort(all)
			p.Rows[kind] = slices.Compact(all)
		}
	}
	for _, n := range o.Notes {
		own := p.noteLike(&n)
		if own == nil {
			_, end := p.notesAt(n.Key)
			p.Notes = slices.Insert(p.Notes, end, n)
			own = &p.Notes[end]
			own.Witnesses = nil
		}
		if own.Denial == nil {
			own.Denial = n.Denial
		}
		for _, by := range n.Witnesses {
			own.addWitness(by)
		}
	}
	p.trim(plan)
	for _, id := range o.Conflicts {
		if !slices.Contains(p.Conflicts, id) {
			p.Conflicts = append(p.Conflicts, id)
		}
	}
}
