package revision

import (
	"testing"

	"example.com/levee/api"
)

func TestASecondTryAtAProcessThatMissedTheFirstUndoesNoLaterRules(t *testing.T) {
	apply := func(s side, at api.Time, request, rule string) {
		t.Helper()
		if err := s.Revise(rootKey, &api.Action{At: at, RequestID: request}, rules(rule)); err != nil {
			t.Fatal(err)
		}
	}
	near, far := newSide(t), newSide(t)
	apply(near, minute, "ana", "typo")
	apply(near, 2*minute, "ben", "corrected")
	apply(far, 3*minute, "ana", "typo")
	far.require("typo")
	near.hear(far)
	far.hear(near)
	near.require("corrected")
	far.require("corrected")

	apply(far, 4*minute, "ana", "other") // other rules are another request
	far.require("other")
}
