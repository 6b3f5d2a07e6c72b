package revision

// Standby says that a shard's standby has woken, or has gone back to sleep. Only that standby makes one, so each
// follows the last that it knew of, and the latest counts. It is a stored format.
type Standby struct {
	Shard int
	Awake bool
}

// OnStandby reports whether a shard's standby has woken, and has not gone back to sleep since.
func (s *State) OnStandby(shard int) bool { return s.onStandby[shard] }

// EverOnStandby reports whether it has ever woken.
func (s *State) EverOnStandby(shard int) bool {
	_, recorded := s.onStandby[shard]
	return recorded
}

func (s *State) applyStandby(change *Standby) {
	if s.onStandby == nil {
		s.onStandby = map[int]bool{}
	}
	s.onStandby[change.Shard] = change.Awake
}
