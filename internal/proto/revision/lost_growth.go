package revision

import "example.com/levee/internal/proto/roster"

// A survivor can bring a growth that the backup lacks. It is void, so the sensors that it added are not in the plan.
// But they took readings, and so it still says where and when an answer cannot be whole.

// LostGrowth is one that a lost network made after its backup.
type LostGrowth struct {
	roster.Growth
	// Until is the era that took that network's place.
	Until Era
	// Added is how many subregions the growths that outlasted that network had added.
	Added int
}

func (e *entry) growth() *roster.Growth {
	if e.Change.Amend == nil {
		return nil
	}
	return e.Change.Amend.Growth
}

func (s *State) findLostGrowths() {
	for _, e := range s.entries {
		if e.growth() == nil || e.Era >= s.Era || s.standing[e.id] != nil {
			continue
		}
		lost := LostGrowth{Growth: *e.growth(), Until: s.Era}
		for _, era := range s.Descent() {
			if era > e.Era {
				lost.Until = era
			}
		}
		for _, id := range s.editions {
			if kept := s.standing[id]; kept.Era <= e.Era && kept.growth() != nil && kept.growth().From <= lost.From {
				lost.Added += kept.growth().Subregions
			}
		}
		s.LostGrowths = append(s.LostGrowths, lost)
	}
}
