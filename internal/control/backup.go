package control

import "example.com/levee/internal/availability"

// Unsure returns the subregions, of a ticket that is ready, about which this
// process's store may lack something that storage had confirmed when it began.
func (t *Ticket) Unsure() (subregions []int) {
	for i, part := range t.parts {
		if f := part.Facts; f.Storage != availability.Available || f.UnreadFrom < f.UnreadUntil {
			subregions = append(subregions, t.query.Subregions[i])
		}
	}
	return subregions
}
