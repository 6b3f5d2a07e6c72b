package revision

import (
	"testing"

	"example.com/levee/api"
)

func TestAnUndatedEndingVoidsWhatFollowsItsEarliestDating(t *testing.T) {
	for _, byRootsClock := range []api.Time{0, 600 * minute} {
		root, eve := newSide(t), &Bearer{Name: OperatorToken}
		west := newSide(t)
		west.grant(10*minute, eve, "before")
		east := newSide(t, west)
		end := root.rotation(OperatorToken)
		end.Undated = true
		root.do(byRootsClock, nil, end)
		west.grant(12*minute-1000, eve, "just before")
		east.grant(13*minute, eve, "after")
		west.hear(root)
		knew := west.State()
		west.hear(east)
		west.require("", "after", "before", "just before")
		for _, then := range []struct {
			at     api.Time
			needed bool
			tokens []string
		}{
			{20 * minute, true, []string{"after", "before", "just before"}},
			{12 * minute, true, []string{"before", "just before"}},
			{30 * minute, false, []string{"before", "just before"}},
		} {
			dating := knew.DatingOf(knew.UndatedEndings()[0], then.at)
			if west.State().Needs(dating) != then.needed {
				t.Errorf("a dating at %v is needed: %v", then.at, !then.needed)
			}
			west.do(then.at, nil, Change{Dating: &dating})
			west.require("", then.tokens...)
		}
	}
}
