package revision

import (
	"iter"

	"example.com/levee/api"
)

// InstrumentEdits yields every change to the instruments that is not void, in order, with how it came. Package ledger/instrument reads them.
func (s *State) InstrumentEdits() iter.Seq2[api.Action, []byte] {
	return func(yield func(api.Action, []byte) bool) {
		for i := range s.entries {
			if e := &s.entries[i]; e.Change.Instruments != nil && s.standing[e.id] != nil && !yield(e.action(), e.Change.Instruments) {
				return
			}
		}
	}
}
