package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestANodeThatMovesLosesNothingAndKeepsItsKeys(t *testing.T) {
	t.Parallel()
	s := tell(t, `
faults:
  - {what: move, who: storage 1, at: 60s}
  - {what: rollback, who: storage 1, at: 70s, age: 30s, for: 1s}
  - {what: rekey, who: storage 1, at: 100s, for: 1s}
  - {what: move, who: storage 1, at: 130s}
  - {what: wipe, who: storage 1, at: 140s, for: 1s}
`)
	before := s.ask(55*time.Second, 1)
	s.expect(65*time.Second, 1, api.Unavailable)
	s.expect(135*time.Second, 1, api.Unavailable)
	after := s.expect(200*time.Second, 1, api.Complete, api.GapsExplained)
	if len(before.Readings) == 0 || slices.ContainsFunc(before.Readings, func(r api.Reading) bool { return !slices.Contains(after.Readings, r) }) {
		t.Errorf("of %d readings from before the moves, some are gone", len(before.Readings))
	}
	s.requireProof(1)
	s.requireNoAccusation()
}
