package revision

import (
	"math"

	"example.com/levee/api"
)

// The root may end a token while nothing can check its machine's clock. A date by that clock could void
// what was confirmed before, or spare a thief. So such an ending voids nothing until a control process has dated it.

// Dating gives an Undated ending its Until. The earliest counts.
type Dating struct {
	Ending ID
	Until  api.Time
}

// untilOf returns the time after which an ending voids what its tokens asked for.
func (s *State) untilOf(ending *entry) api.Time {
	if !ending.Change.Undated {
		return ending.Until
	}
	if until, dated := s.datings[ending.id]; dated {
		return until
	}
	return math.MaxInt64
}

// noteDating must be given every revision before any is judged.
func (s *State) noteDating(d *Dating) {
	if d == nil {
		return
	}
	if earlier, dated := s.datings[d.Ending]; !dated || d.Until < earlier {
		s.datings[d.Ending] = d.Until
	}
}

// UndatedEndings returns those of this era, whether or not they have been dated since.
func (s *State) UndatedEndings() (all []ID) {
	for _, e := range s.entries {
		if e.Change.Undated && e.Era == s.Era && s.standing[e.id] != nil && e.Change.endedNames() != nil {
			all = append(all, e.id)
		}
	}
	return all
}

// DatingOf returns what dates one of the UndatedEndings as if it had been made at a time, by an author who knew this state.
func (s *State) DatingOf(ending ID, at api.Time) Dating {
	return Dating{ending, s.until(&Revision{Action: &api.Action{At: at}, Change: s.standing[ending].Change})}
}

// SignedAt returns the date that the root's own clock gave one of the UndatedEndings.
func (s *State) SignedAt(ending ID) api.Time { return s.standing[ending].action().At }

// Dated reports whether some control process has dated an ending.
func (s *State) Dated(ending ID) bool {
	_, dated := s.datings[ending]
	return dated
}

// Needs reports whether a dating would be the first for its ending, or clearly the earliest.
func (s *State) Needs(d Dating) bool {
	until, dated := s.datings[d.Ending]
	return !dated || d.Until+api.Time(clockSlack.Milliseconds()) < until
}
