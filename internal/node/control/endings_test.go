package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// Control 1 does not hear of the end, and takes the token's orders before and after it reaches control 0.
func TestAnEndThatNoCheckedClockDatedCountsFromItsArrival(t *testing.T) {
	for _, offBy := range []time.Duration{-time.Hour, time.Hour} {
		b := running(t)
		must := func(err error) {
			t.Helper()
			if b.run(10 * time.Second); err != nil {
				t.Fatal(err)
			}
		}
		must(b.control(0).Revise(&api.Action{At: b.now.Stamp()}, revision.Change{AddToken: &revision.Token{Name: "dana"}}))
		b.passRevisions(0, 1)
		dana := new(b.control(1).Revisions.State().Tokens[revision.TokenHash{}].Bearer)
		b.mute[21], b.mute[23] = true, true
		must(b.control(1).ActOnSensor(b.now, 23, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "before"}, dana, func() {}))
		must(b.control(0).Revise(&api.Action{At: b.now.Add(offBy).Stamp()}, revision.Change{RevokeToken: "dana", Undated: true}))
		must(b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "after"}, dana, func() {}))
		b.passRevisions(0, 1)
		b.run(5 * time.Second)
		for c := range 2 {
			if got := withdrawn(b.control(c).Actions()); len(got) != 1 || got[0] != "after" {
				t.Errorf("dated %v ahead, control %d has withdrawn %q", offBy, c, got)
			}
		}
		if before, after := b.control(0).Revisions.State().Len(), b.control(1).Revisions.State().Len(); after != before {
			t.Errorf("control 1 has dated it again: %d revisions, not %d", after, before)
		}
	}
}

func TestARestartDoesNotMoveAnUndatedEndLater(t *testing.T) {
	b := running(t)
	must := func(err error) {
		t.Helper()
		if b.run(20 * time.Second); err != nil {
			t.Fatal(err)
		}
	}
	restart := func() {
		known := b.control(0).Revisions.State().Signed()
		b.start(center(0), b.afterPowerCut(center(0)))
		must(b.control(0).Revisions.Add(known...))
	}
	must(b.control(0).Revise(&api.Action{At: b.now.Stamp()}, revision.Change{AddToken: &revision.Token{Name: "dana"}}))
	b.passRevisions(0, 1)
	dana := new(b.control(1).Revisions.State().Tokens[revision.TokenHash{}].Bearer)
	b.mute[21] = true
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) || to == center(0) {
			return nil
		}
		return m
	}
	restart()
	must(b.control(0).Revise(&api.Action{At: b.now.Stamp()}, revision.Change{RevokeToken: "dana", Undated: true}))
	must(b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "after"}, dana, func() {}))
	restart()
	b.passRevisions(0, 1) // the twin dates it first, and too late
	b.run(5 * time.Second)
	b.passRevisions(1, 0)
	b.heal()
	b.run(20 * time.Second)
	b.passRevisions(0, 1)
	b.run(5 * time.Second)
	if got := withdrawn(b.control(1).Actions()); len(got) != 1 {
		t.Errorf("it has withdrawn %q", got)
	}
}

// withdrawn returns the subjects of the actions that a log has withdrawn.
func withdrawn(log []api.Action) (subjects []string) {
	for _, a := range log {
		if a.What == api.VerbWithdraw {
			subjects = append(subjects, a.Subject)
		}
	}
	return subjects
}
