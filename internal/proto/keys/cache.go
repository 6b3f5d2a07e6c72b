package keys

// cache gives every holder of a key in one process the same MAC, so that a tag that one has computed is
// not computed again by the next. A nil cache shares nothing.
type cache struct {
	macs map[Secret]*MAC
	// own is the shared Ring of sensors' keys, and of is the Authority's secret from which it was derived.
	own *Ring
	of  Secret
}

// Cached returns the same Authority, for a simulation in which one goroutine plays every node.
// A tag that one node has just made is not worked out again by the next. None of the keys that
// follow from it is safe for concurrent use.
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
		m = &MAC{key: key, long: new(tagged)}
		c.macs[key] = m
	}
	return m
}
