package alarm

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

// keep records an event, if there is one, in each replica's log.
func keep(e *Event, writer *Log, others ...*Log) {
	if e == nil {
		return
	}
	writer.Order(e)
	for _, l := range append(others, writer) {
		l.Add(*e)
	}
}

func TestAStandingFindingIsRecordedRarely(t *testing.T) {
	steady, chatty := NewLog(1), NewLog(1)
	for second := range 3600 {
		keep(steady.Raise(at(second), down("It is down.")), steady)
		keep(chatty.Raise(at(second), Finding{Kind: api.Disk, Reason: fmt.Sprint(second, " bytes are left.")}), chatty)
	}
	if len(steady.events) != 1 || len(chatty.events) > 12 || len(chatty.Episodes()[0].Asks) != 1 {
		t.Fatalf("%d and %d records in an hour", len(steady.events), len(chatty.events))
	}
}

func TestReplicasThatDisagreeDoNotTakeTurns(t *testing.T) {
	blind, seeing := NewLog(1), NewLog(1)
	for second := range 600 {
		keep(blind.Raise(at(second), down("It is down.")), blind, seeing)
		keep(seeing.End(at(second), api.NodeDown, "", 5*time.Second), seeing, blind)
	}
	if all := blind.Episodes(); len(all) != 1 || all[0].Closed != at(5) {
		t.Fatalf("got %+v", all)
	}
}

func TestEventsFromAFastClockSwallowNoLaterAlarm(t *testing.T) {
	fast, right := NewLog(1), NewLog(1)
	keep(fast.Raise(at(1_000_000), down("")), fast, right)
	keep(right.End(at(10), api.NodeDown, "", 5*time.Second), right)
	keep(right.Raise(at(20), down("")), right)
	if all := right.Episodes(); len(all) != 2 || all[0].Open() || !all[1].Open() {
		t.Fatalf("got %+v", all)
	}
}

func TestWhenAFindingIsRecordedAgain(t *testing.T) {
	sized := func(size int, reason string) Finding {
		return Finding{Kind: api.Silence, Reason: reason, Extent: Extent{Size: size}}
	}
	own, other := NewLog(1), NewLog(1)
	for _, step := range []struct {
		why      string
		second   int
		finding  Finding
		recorded bool
		// before is what happens first.
		before func()
	}{
		{"it is new", 0, sized(20, "a"), true, nil},
		{"too soon", 4, sized(90, "a"), false, nil},
		{"new words", 5, sized(20, "b"), true, nil},
		{"new words wait twice as long", 14, sized(23, "c"), false, nil},
		{"they have waited", 15, sized(23, "c"), true, nil},
		{"a further cell has opened", 20, Finding{Kind: api.Silence, Reason: "c", Cells: "..1", Extent: Extent{Size: 25}}, true, nil},
		{"that starts the wait afresh", 25, sized(25, "d"), true, nil},
		{"another replica saw less", 90, sized(25, "d"), false, func() { keep(other.Raise(at(30), sized(1, "e")), other, own) }},
		{"another replica ended it", 200, sized(25, "f"), false, func() { keep(other.End(at(100), api.Silence, "", 0), other, own) }},
		{"it has grown since", 210, sized(31, "f"), true, nil},
		{"it has come back", 221, sized(1, "g"), true, func() { keep(own.End(at(220), api.Silence, "", 0), own, other) }},
		{"another replica was first", 240, sized(50, "h"), false, func() { keep(other.Raise(at(230), sized(50, "h")), other, own) }},
	} {
		if step.before != nil {
			step.before()
		}
		e := own.Raise(at(step.second), step.finding)
		if keep(e, own, other); (e != nil) != step.recorded {
			t.Errorf("%s: got %+v", step.why, e)
		}
	}
}

func TestALogKeepsItsKindsApart(t *testing.T) {
	l := logOf(Event{Step: Raise, Finding: down("")}, Event{Step: Raise, Finding: silence(1)})
	e := Event{At: 1, Finding: down("")}
	if l.Order(&e); e.At != 101 || l.Standing(api.Silence, "").Kind != api.Silence || l.Latest(api.NodeDown).Kind != api.NodeDown || l.Latest(api.Disk) != nil {
		t.Errorf("an event of one kind counts for another, or is put at %d", e.At)
	}
}

func TestTheLastRaiseIsOfItsOwnCause(t *testing.T) {
	e := logOf(doubting("a", 1, 0), doubting("b", 2, 0), stepOf(End, "a")).Episodes()[0]
	if last := e.LastRaise("a"); last == nil || last.At != 100 || e.lastSaid("c") != (Finding{}) {
		t.Errorf("got %+v", last)
	}
}

func TestAReplicaRaisesAgainWhatOneThatIsOutHasEnded(t *testing.T) {
	own, twin := NewLog(1), NewLog(1)
	keep(own.Raise(at(0), down("")), own, twin)
	keep(twin.End(at(10), api.NodeDown, "", 0), twin, own)
	for second := 60; second < 62; second++ {
		own.Insist(at(second))
		keep(own.Raise(at(second), down("")), own, twin)
	}
	if len(own.Open()) != 1 {
		t.Fatalf("got %+v", own.Episodes())
	}
	for second := 62; second < 3600; second++ { // the twin is only cut off from it, and sees the node
		own.Insist(at(second))
		keep(own.Raise(at(second), down("")), own, twin)
		keep(twin.End(at(second), api.NodeDown, "", 5*time.Second), twin, own)
	}
	if turns := len(own.Episodes()); turns > 15 {
		t.Errorf("they take %d turns in an hour", turns)
	}
}

func TestAClearHoldsWhereTheTroubleIsKnownToBeTheSame(t *testing.T) {
	for _, tc := range []struct {
		f             Finding
		sawIt, opened bool
	}{
		{down(""), true, false},
		{silence(20), false, false},
		{down(""), false, true},
		{Finding{Kind: api.Disk, Cause: "control 0 damage"}, false, true},
	} {
		own, other, f := NewLog(1), NewLog(1), tc.f
		keep(own.Raise(at(0), f), own, other)
		if tc.sawIt {
			keep(other.Raise(at(1), f), own, other)
		}
		keep(own.Open()[0].Answer(at(10), Clear, api.Action{}), own, other)
		for second := 20; second < 40; second++ {
			other.Insist(at(second))
			keep(other.Raise(at(second), f), other, own)
		}
		if open := len(other.Open()) > 0; open != tc.opened {
			t.Errorf("%s, seen before the clear: %v; open again: %v", f.Kind, tc.sawIt, open)
		}
		keep(own.End(at(50), f.Kind, f.Cause, 0), own, other)
		if own.End(at(51), f.Kind, f.Cause, 0) != nil {
			t.Errorf("%s: the end is recorded twice", f.Kind)
		}
		for second := 60; second < 62; second++ {
			other.Insist(at(second))
			keep(other.Raise(at(second), f), other)
		}
		if len(other.Open()) != 1 {
			t.Errorf("%s: its return passes for what was cleared", f.Kind)
		}
	}
}

// An earlier release left no record of a cleared trouble's end. So a process that saw the trouble takes it for overruled, and not for cleared.
func TestAClearByAnEarlierReleaseHoldsNoLongerThanItDid(t *testing.T) {
	for _, sawIt := range []bool{true, false} {
		own, other := NewLog(1), NewLog(1)
		keep(own.Raise(at(0), down("")), own, other)
		if sawIt {
			keep(other.Raise(at(1), down("")), own, other)
		}
		answer := own.Open()[0].Answer(at(10), Clear, api.Action{})
		answer.UntilEnd = false
		keep(answer, own, other)
		opensIn := func(from, to int) bool {
			for second := from; second < to; second++ {
				other.Insist(at(second))
				keep(other.Raise(at(second), down("")), other, own)
			}
			return len(other.Open()) == 1
		}
		if !opensIn(20, 40) {
			t.Errorf("seen before the clear: %v; it stays closed", sawIt)
		}
		keep(own.End(at(50), api.NodeDown, "", 0), own, other)
		if own.End(at(51), api.NodeDown, "", 0) != nil {
			t.Error("the end is recorded twice")
		}
		if !opensIn(60, map[bool]int{false: 62, true: 67}[sawIt]) { // one that has insisted before waits for restateAfter
			t.Errorf("seen before the clear: %v; its return passes for what was cleared", sawIt)
		}
	}
}
