package control_test

import (
	"fmt"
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
	for _, offBy := range []struct{ root, control time.Duration }{{}, {root: -time.Hour}, {root: time.Hour}, {control: -time.Hour}, {control: time.Hour}} {
		t.Run(fmt.Sprint(offBy), func(t *testing.T) {
			t.Parallel()
			if got := restartAfterAnUndatedEnd(t, offBy.root, offBy.control); len(got) != 1 || got[0] != "after" {
				t.Errorf("it has withdrawn %q", got)
			}
		})
	}
}

// restartAfterAnUndatedEnd has the root's clock, and control 0's until its restart, off by so much.
// It returns which of the token's actions, "before" and "after" its end, are withdrawn.
func restartAfterAnUndatedEnd(t *testing.T, root, control time.Duration) []string {
	b := running(t)
	must := func(err error) {
		t.Helper()
		if b.run(20 * time.Second); err != nil {
			t.Fatal(err)
		}
	}
	first := b.control(0)
	restart := func(offBy time.Duration) {
		known, others := first.Revisions.State().Signed(), b.order
		b.order = nil // it is cut off, and links to nobody
		first = b.startSkewed(0, b.afterPowerCut(center(0)), offBy).Node
		b.order = others
		must(first.Revisions.Add(known...))
	}
	must(b.control(0).Revise(&api.Action{At: b.now.Stamp()}, revision.Change{AddToken: &revision.Token{Name: "dana"}}))
	b.passRevisions(0, 1)
	dana := new(b.control(1).Revisions.State().Tokens[revision.TokenHash{}].Bearer)
	b.mute[21], b.mute[23] = true, true
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) || to == center(0) {
			return nil
		}
		return m
	}
	restart(control)
	must(b.control(1).ActOnSensor(b.now, 23, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "before"}, dana, func() {}))
	must(first.Revise(&api.Action{At: b.now.Add(root).Stamp()}, revision.Change{RevokeToken: "dana", Undated: true}))
	must(b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "after"}, dana, func() {}))
	restart(0)
	b.nodes[center(0)] = first
	b.passRevisions(0, 1) // the twin dates it first, and too late
	b.run(5 * time.Second)
	b.passRevisions(1, 0)
	b.heal()
	b.run(20 * time.Second)
	b.passRevisions(0, 1)
	b.run(5 * time.Second)
	return withdrawn(b.control(1).Actions())
}

// The root signs a minute before it can publish. Control 0 then has a wrong clock, which a restart puts right.
func TestAWrongClockAndItsRestartDoNotMoveAnEndBackToItsSigning(t *testing.T) {
	for _, offBy := range []time.Duration{-10 * time.Minute, time.Hour} {
		b := running(t)
		must := func(err error) {
			t.Helper()
			if b.run(20 * time.Second); err != nil {
				t.Fatal(err)
			}
		}
		must(b.control(0).Revise(&api.Action{At: b.now.Stamp()}, revision.Change{AddToken: &revision.Token{Name: "dana"}}))
		b.passRevisions(0, 1)
		dana, signed := new(b.control(1).Revisions.State().Tokens[revision.TokenHash{}].Bearer), b.now
		b.mute[21], b.mute[23] = true, true
		wrong, store := &skewed{b.control(0), offBy}, b.disks[center(0)]
		b.nodes[center(0)] = wrong
		store.OnSync = func(ticket uint64) {
			b.work = append(b.work, func() { store.Flush(ticket); wrong.Synced(b.now, ticket) })
		}
		b.run(20 * time.Second)
		must(b.control(1).ActOnSensor(b.now, 23, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "before"}, dana, func() {}))
		b.run(20 * time.Second)
		must(wrong.Revise(&api.Action{At: signed.Stamp()}, revision.Change{RevokeToken: "dana", Undated: true}))
		must(b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire, Subject: "after"}, dana, func() {}))
		b.start(center(0), b.afterPowerCut(center(0)))
		must(b.control(0).Revisions.Add(wrong.Revisions.State().Signed()...))
		b.passRevisions(0, 1)
		b.run(5 * time.Second)
		if got := withdrawn(b.control(1).Actions()); len(got) != 1 || got[0] != "after" {
			t.Errorf("with the clock %v ahead, it has withdrawn %q", offBy, got)
		}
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
