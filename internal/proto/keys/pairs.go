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

// NewPairs starts with every node's first key.
func NewPairs(k Sensor) Pairs { return Pairs{keys: k} }

func (p *Pairs) of(node int) *pairKey {
	for i := range p.current {
		if p.current[i].node == node {
			return &p.current[i]
		}
	}
	p.current = append(p.current, pairKey{node: node, mac: p.keys.cache.mac(p.keys.receipt(node))})
	return &p.current[len(p.current)-1]
}

// candidates returns a node's latest key and, if wanted, those that may have followed it.
func (p *Pairs) candidates(node int, later bool) []pairKey {
	all := []pairKey{*p.of(node)}
	for g := all[0].generation + 1; later && g <= MaxGeneration; g++ {
		all = append(all, pairKey{node, g, NewMAC(laterPair(p.keys.Own, node, g))})
	}
	return all
}

// Single reports whether any of the nodes made the tag.
func (p *Pairs) Single(want Tag, nodes []int, tag func(*MAC) Tag) bool {
	for _, later := range [...]bool{false, true} {
		for _, node := range nodes {
			for _, k := range p.candidates(node, later) {
				if tag(k.mac) == want {
					*p.of(node) = k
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
				*p.of(primary), *p.of(backup) = first, k
				return true
			}
		}
	}
	return false
}
