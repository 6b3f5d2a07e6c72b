package keys

// MaxGeneration is how often a storage node can be rekeyed. It bounds the keys that a sensor must try.
const MaxGeneration = 15

// Pairs is the keys that one sensor shares with storage nodes. Nobody tells a
// sensor of a rekey: the first tag under a node's new key shows it, since only
// the operator can have handed that key out. It then refuses the node's older keys.
// It is not safe for concurrent use.
type Pairs struct {
	keys Sensor
	// current has each node's latest key, prepared when it is first needed.
	current []pairKey
}

type pairKey struct {
	node, generation int
	mac              *MAC
}

// Rekeys is the generation of each rekeyed node, as far as one sensor has learnt. It belongs with the
// sensor's keys, in memory that outlasts a reboot, and is written at most MaxGeneration times for a node.
type Rekeys interface {
	// Generation is 0 for a node that has not been rekeyed.
	Generation(node int) int
	// KeepGeneration ignores one that is not above the node's last.
	KeepGeneration(node, generation int)
}

// NewPairs starts with the keys that the sensor knew last.
func NewPairs(k Sensor) Pairs { return Pairs{keys: k} }

func (p *Pairs) of(node int) *pairKey {
	for i := range p.current {
		if p.current[i].node == node {
			return &p.current[i]
		}
	}
	k := pairKey{node: node, mac: p.keys.cache.mac(p.keys.receipt(node))}
	if kept := p.keys.Rekeys; kept != nil && kept.Generation(node) > 0 {
		k = p.later(node, kept.Generation(node))
	}
	p.current = append(p.current, k)
	return &p.current[len(p.current)-1]
}

func (p *Pairs) later(node, generation int) pairKey {
	return pairKey{node, generation, NewMAC(laterPair(p.keys.Own, node, generation))}
}

// adopt refuses the node's earlier keys from now on.
func (p *Pairs) adopt(k pairKey) {
	*p.of(k.node) = k
	if kept := p.keys.Rekeys; kept != nil {
		kept.KeepGeneration(k.node, k.generation)
	}
}

// candidates returns a node's latest key and, if wanted, those that may have followed it.
func (p *Pairs) candidates(node int, later bool) []pairKey {
	all := []pairKey{*p.of(node)}
	for g := all[0].generation + 1; later && g <= MaxGeneration; g++ {
		all = append(all, p.later(node, g))
	}
	return all
}

// Single reports whether any of the nodes made the tag.
func (p *Pairs) Single(want Tag, nodes []int, tag func(*MAC) Tag) bool {
	for _, later := range [...]bool{false, true} {
		for _, node := range nodes {
			for _, k := range p.candidates(node, later) {
				if tag(k.mac) == want {
					p.adopt(k)
					return true
				}
			}
		}
	}
	return false
}

// Joint reports whether the tag is one by the primary XOR one by any of the backups.
func (p *Pairs) Joint(want Tag, primary int, backups []int, tag func(*MAC) Tag) bool {
	rest := want ^ tag(p.of(primary).mac)
	for _, backup := range backups {
		if tag(p.of(backup).mac) == rest {
			return true
		}
	}
	needed := map[Tag]pairKey{}
	for _, k := range p.candidates(primary, true) {
		needed[want^tag(k.mac)] = k
	}
	for _, backup := range backups {
		for _, k := range p.candidates(backup, true) {
			if first, found := needed[tag(k.mac)]; found {
				p.adopt(first)
				p.adopt(k)
				return true
			}
		}
	}
	return false
}
