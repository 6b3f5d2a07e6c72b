package keys

// cache gives every holder of a key in one process the same MAC, so that a tag that one has computed is
// not computed again by the next. A nil cache shares nothing.
type cache struct {
	macs map[Secret]*MAC
	// own is the shared Ring of sensors' keys, and of is the Authority's secret from which it was derived.
	own *Ring
	of  Secret
}

// maxPrepared is how many of a cache's keys keep their hash's state, which takes 600 bytes. In a
// network with more, fetching it from memory costs as much as making it again.
const maxPrepared = 1 << 14

// Cached returns the same Authority, for a simulation in which one goroutine plays every node.
// All keys that follow from it are prepared once, and a tag that one node has just made is not
// worked out again by the next. None of them is safe for concurrent use.
func (a Authority) Cached() Authority {
	a.cache = &cache{macs: map[Secret]*MAC{}, of: a.Secret}
	a.cache.own = &Ring{derive: a.own, cache: a.cache}
	return a
}

func (c *cache) mac(key Secret) *MAC {
	if c == nil {
		return NewMAC(key)
	}
	m := c.macs[key]
	if m == nil {
		m = &MAC{key: key, shared: true}
		if len(c.macs) < maxPrepared {
			m.hash = m.start()
		}
		c.macs[key] = m
	}
	return m
}

// derive is Secret.derive, for a secret that many others follow from.
func (c *cache) derive(from Secret, purpose string, index int) Secret {
	if c == nil {
		return from.derive(purpose, index)
	}
	m := c.mac(from)
	if m.hash == nil {
		m.hash = m.start()
	}
	return m.derive(purpose, index)
}
