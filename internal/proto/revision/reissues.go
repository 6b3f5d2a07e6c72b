package revision

// Reissues returns the rekeys and moves, from which a process that has missed some learns the Epoch of each role.
func (s *State) Reissues() (reissues []Signed) {
	for _, e := range s.entries {
		if e.Change.Rekey != nil || e.Change.Place != nil {
			reissues = append(reissues, e.signed)
		}
	}
	return reissues
}
