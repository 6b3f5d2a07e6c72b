package check

import (
	"testing"

	"example.com/levee/api"
)

func TestABacklogEarnsGraceByItsLengthAndNotItsAge(t *testing.T) {
	const now = 5000 * minute
	for want, backlog := range [][]api.Time{{now - 9*minute}, {minute, 2 * minute}, {minute, now - 15*minute, now - minute}} {
		if got := looksAt(backlog, now); got != api.Time(want) {
			t.Errorf("%v takes %d looks, not %d", backlog, got, want)
		}
	}
}
