package revision

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A process that is left out of a turn may have taken a rival's amendment, which then comes to light later. A setting can be
// displaced without harm, but a process that has reopened under growth cannot go back. And of two rivals only one may be settled.
// So processes are excused only in the plain case. In any other, asking them all shows every amendment that there is.
// See journal/quorums.md.

// ExcusesFromClaim reports whether a claim to change settings can do without some control processes.
// The state must have all that those who take part have told.
func (s *State) ExcusesFromClaim() bool {
	_, plain := s.lastPlainClaim()
	return plain && s.Settled == len(s.editions)
}

// ExcusesFromSettlement is ExcusesFromClaim for the settlement of the last amendment. Those who take part have that on their
// disks. If none of them knows a later claim, then the author of any later one will find the amendment.
func (s *State) ExcusesFromSettlement() bool {
	last, plain := s.lastPlainClaim()
	if !plain || s.Settled+1 != len(s.editions) {
		return false
	}
	turn := s.standing[s.editions[s.Settled]].Change.Turn
	return turn != nil && turn.Claim == last
}

// OnlyDisplaceableUnsettled reports whether no amendment that awaits its settlement changes the roster or the replicas.
func (s *State) OnlyDisplaceableUnsettled() bool {
	return !slices.ContainsFunc(s.Amendments[s.Settled:], func(a roster.Amendment) bool { return !a.Displaceable() })
}

// lastPlainClaim returns the last claim of an edition that is not settled, and reports whether all such claims are plain:
// for the next edition, and only of settings.
func (s *State) lastPlainClaim() (last ID, plain bool) {
	for _, e := range s.entries {
		c := e.Change.Claim
		if c == nil || s.standing[e.id] == nil || c.Edition <= s.Settled || s.lapsed(e.id) {
			continue
		}
		if !c.OnlySettings || c.Edition > s.Settled+1 {
			return ID{}, false
		}
		last = e.id
	}
	return last, true
}
