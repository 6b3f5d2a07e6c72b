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
