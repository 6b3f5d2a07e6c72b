package revision

// Lockouts returns the generation to which a change takes each built-in token and process, by its name.
func (c *Change) Lockouts() map[string]int {
	all := map[string]int{}
	for _, r := range c.Rotate {
		all[r.Name] = r.Generation
	}
	if c.Rekey != nil {
		all[c.Rekey.Who.String()] = c.Rekey.Generation
	}
	return all
}

// Collides reports whether several revisions take a token or process to one generation. Its secrets follow from
// that, so the later has replaced nothing: its author did not know of the other.
func (s *State) Collides(name string, generation int) bool {
	found := 0
	for _, e := range s.standing {
		if e.RootNumber == s.RootNumber && e.Change.Lockouts()[name] == generation {
			found++
		}
	}
	return found > 1
}
