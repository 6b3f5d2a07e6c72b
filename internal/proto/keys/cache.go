package keys

// cache lets all who hold a key in one process share one MAC, and so the tags that it
// remembers. A nil cache shares nothing.
type cache map[Secret]*MAC

// Cached returns the same Authority, for a simulation in which one goroutine plays every node.
// All keys that follow from it are prepared once, and a tag that one node has just made is not
// worked out again by the next. None of them is safe for concurrent use.
func (a Authority) Cached() Authority {
	a.cache = &cache{}
	return a
}

func (c *cache) mac(key Secret) *MAC {
	if c == nil {
		return NewMAC(key)
	}
	m := (*c)[key]
	if m == nil {
		m = NewMAC(key)
		m.shared, (*c)[key] = true, m
	}
	return m
}

// derive is Secret.derive, for a secret that many others follow from.
func (c *cache) derive(from Secret, purpose string, index int) Secret {
	if c == nil {
		return from.derive(purpose, index)
	}
	return c.mac(from).derive(purpose, index)
}
