package revision

// A control process is shown the root's pass, so whoever captures one can show it again. The pass names an epoch, which
// each rekey of a control process ends.

func (p Process) isControl() bool { return p.Role == "control" }

// RootEpoch returns the least that the root's pass must name. It is 0 until a control process has been rekeyed.
func (s *State) RootEpoch() (epoch int) {
	for who, rekeys := range s.rekeys {
		if who.isControl() {
			epoch += rekeys
		}
	}
	if epoch == 0 {
		return 0
	}
	return int(s.Era) + epoch
}

// ControlRekeys returns the revisions from which a directory that has missed some learns the RootEpoch.
func (s *State) ControlRekeys() (rekeys []Signed) {
	for _, e := range s.entries {
		if k := e.Change.Rekey; k != nil && k.Who.isControl() {
			rekeys = append(rekeys, e.signed)
		}
	}
	return rekeys
}
