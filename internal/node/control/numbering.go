package control

import "slices"

// current reports whether the process is in a position to know of the alarms that other replicas raise in a subregion.
// One that is not must not count on from those that it has, or it would give a new alarm the id of another.
func (c *comparer) current(sub *subregion) bool {
	return slices.ContainsFunc(sub.holders, (*holder).recordsRead) || c.whole(sub)
}
