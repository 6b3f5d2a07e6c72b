package keys

// Era is what a node must know of the last restore, to tell the Authority's present word from the lost network's.
// Both bear the same signature.
type Era struct {
	// Number is 0 before any restore.
	Number int
	// Marked is set if all the era's horizons name it. One that an earlier release began has some that do not.
	Marked bool
}

// Era returns the present one.
func (p *Public) Era() Era {
	if p.PresentEra == nil {
		return Era{}
	}
	return p.PresentEra()
}
