package api

import (
	"slices"
	"testing"
)

func TestARepeatedRequestIsLoggedOnceUnlessItChangedSomething(t *testing.T) {
	note := func(id, comment string) Action {
		return Note{RequestID: id, Comment: comment}.Action(0, VerbNote, "the levee")
	}
	order := func(id, what string) Action { return Note{RequestID: id}.Action(0, what, "sensor 7") }
	log := []Action{
		note("a", "sandbags"), note("b", "sandbags"), note("a", "sandbags"), note("a", "more sandbags"), note("", "x"), note("", "x"),
		order("c", VerbRetire), order("c", VerbRetire), order("", VerbEnroll), order("c", VerbRetire),
	}
	for i := range log {
		log[i].At = Time(i)
	}
	var kept []Time
	for _, a := range WithoutRepeats(log) {
		kept = append(kept, a.At)
	}
	if !slices.Equal(kept, []Time{0, 1, 3, 4, 5, 6, 8, 9}) {
		t.Errorf("kept %d", kept)
	}
}

func TestARepeatedAnswerToAnAlarmIsLoggedOnceWhateverAnswerCameBetween(t *testing.T) {
	answer := func(id, what string) Action { return Note{RequestID: id}.Action(0, what, "danger-1-1") }
	log := []Action{answer("a", VerbAck), answer("b", VerbClear), answer("a", VerbAck), answer("", VerbAck), answer("b", VerbClear)}
	if got := WithoutRepeats(log); len(got) != 3 {
		t.Errorf("kept %+v", got)
	}
}

func TestARequestIsKnownWhateverItsLoginOrComment(t *testing.T) {
	for _, what := range []string{VerbRules, VerbAddToken, VerbRevokeToken, VerbRetire, VerbEnroll, VerbAck, VerbClear, VerbNote} {
		first := Note{RequestID: "a", By: "ana"}.Action(1, what, "x")
		for _, note := range []Note{{RequestID: "a", By: "cy"}, {RequestID: "a", By: "ana", Comment: "once more"}} {
			again, want := note.Action(2, what, "x"), what != VerbNote || note.Comment == ""
			if once := len(WithoutRepeats([]Action{first, again})) == 1; again.Repeats(first) != want || once != want {
				t.Errorf("%+v is a repeat: %t, and is logged once: %t", again, again.Repeats(first), once)
			}
			if note.Action(2, what, "y").Repeats(first) {
				t.Errorf("%s of another subject is a repeat", what)
			}
		}
	}
}
