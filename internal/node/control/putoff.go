package control

import "example.com/levee/internal/proto/steady"

// A query that must wait for a late node gains nothing by quick replies from the others. So their probes are put
// off until it answers, and one then serves all the queries that have gathered behind it. Only nodes that answer
// within moments are put off, and never for over a quarter of the deadline.
//
// This affects only when a probe goes. A query still relies on no reply to one that went before it came.

// putOff is the nodes whose probes wait for a late one. Each has probing.putOff set, unless it has been asked since.
type putOff struct {
	nodes []*storageNode
	until steady.Time
}

func (o *putOff) due() steady.Time {
	if len(o.nodes) == 0 {
		return steady.Never
	}
	return o.until
}

// late reports whether a query has waited for a node for much longer than its link takes.
func (p *prober) late(node *storageNode) bool {
	since := node.probing.WaitingSince()
	return since != 0 && p.clock.Steady().Sub(since) >= node.probing.allowed()+leastRepeat/2
}

// lateNode returns a late node that a query needs, or nil.
func (t *PendingQuery) lateNode() *storageNode {
	for _, s := range t.query.Subregions {
		if primary := t.node.layout.subregion(s).holders[0]; !t.hurried && !primary.lagging && t.node.probes.late(primary.node) {
			return primary.node
		}
	}
	return nil
}

// wantAfter is want for a query that also needs a late node, unless that is nil.
func (p *prober) wantAfter(late, node *storageNode) {
	switch probing := &node.probing; {
	case late == nil || node.down || probing.trip == 0 || probing.trip > timerGrain || p.late(node):
		p.want(node)
		return
	case !probing.putOff:
		p.putOff.until = min(p.putOff.due(), p.clock.Steady().Add(p.deadline.length/4))
		probing.putOff, p.putOff.nodes = true, append(p.putOff.nodes, node)
	}
	late.probing.holdsUp = true
}

// waitEnded takes a node that has answered, or been given up.
func (p *prober) waitEnded(node *storageNode) {
	if node.probing.holdsUp {
		node.probing.holdsUp, p.putOff.until = false, p.clock.Steady()
	}
}

// wantPutOff asks for the probes that were put off, once that is due.
func (p *prober) wantPutOff() {
	if p.clock.Steady() < p.putOff.due() {
		return
	}
	for _, node := range p.putOff.nodes {
		if node.probing.putOff {
			p.want(node)
		}
	}
	p.putOff.nodes = p.putOff.nodes[:0]
}
