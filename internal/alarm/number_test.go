package alarm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// scribe writes one replica's log of subregion 2, a minute to each event.
type scribe struct {
	*Log
	current bool
}

func atMinute(m int) roster.Time { return roster.TimeOf(time.Unix(1_800_000_000+60*int64(m), 0)) }

func (s scribe) write(minute int, step Step) {
	ev := Event{At: atMinute(minute), Step: step, Finding: Finding{Kind: api.NodeDown}}
	s.Number(&ev, s.current, 0)
	s.Add(ev)
}

// outage writes one from a minute to the next.
func (s scribe) outage(minute int) {
	s.write(minute, Raise)
	s.write(minute+1, End)
}

func shownIDs(events ...[]Event) string {
	var ids [][]string
	for _, a := range Group(Episodes(2, slices.Concat(events...))) {
		ids = append(ids, append([]string{a.ID}, a.Includes...))
	}
	return fmt.Sprint(ids)
}

func TestAnIDStaysWithItsAlarmWhenOlderRecordsComeIn(t *testing.T) {
	old, wiped := scribe{NewLog(2), true}, scribe{NewLog(2), false}
	old.outage(0)
	wiped.outage(10)
	const dated = "node-down-2-1800000600"
	if alone, both := shownIDs(recorded(wiped)), shownIDs(recorded(old), recorded(wiped)); alone != "[["+dated+"]]" || both != "[[node-down-2-1] ["+dated+"]]" {
		t.Errorf("alone %s, and together %s", alone, both)
	}
	old.outage(20)
	if got := shownIDs(recorded(old), recorded(wiped)); got != "[[node-down-2-1] ["+dated+"] [node-down-2-2]]" {
		t.Errorf("with a later one of the other replica's: %s", got)
	}
}

func TestAnAlarmThatReplicasNamedApartAnswersToBothIDs(t *testing.T) {
	one, other := scribe{NewLog(2), true}, scribe{NewLog(2), false}
	one.write(0, Raise)
	other.write(1, Raise)
	all := slices.Concat(recorded(one), recorded(other))
	if got := shownIDs(all); got != "[[node-down-2-1 node-down-2-1800000060]]" || len(Members(Episodes(2, all), "node-down-2-1800000060")) != 1 {
		t.Error(got)
	}
}

func TestAWithdrawnClearPassesNoIDOn(t *testing.T) {
	s := scribe{NewLog(2), true}
	s.write(0, Raise)
	cleared := *s.Episodes()[0].Answer(atMinute(1), Clear, api.Action{What: api.VerbClear})
	s.Add(cleared)
	s.outage(2)
	s.outage(10)
	cleared.Step = Withdraw
	s.Add(cleared)
	s.outage(20)
	if got := shownIDs(recorded(s)); got != "[[node-down-2-1 node-down-2-2] [node-down-2-3] [node-down-2-4]]" {
		t.Error(got)
	}
}

func TestEpisodesThatWereStoredWithoutNumbersKeepTheirIDs(t *testing.T) {
	s := scribe{NewLog(2), true}
	for minute, step := range []Step{Raise, End, Raise, End, Raise} {
		s.Add(Event{At: atMinute(minute), Step: step, Finding: Finding{Kind: api.NodeDown}})
	}
	s.write(5, Raise)
	s.write(6, End)
	s.outage(10)
	if got := shownIDs(recorded(s)); got != "[[node-down-2-1] [node-down-2-2] [node-down-2-3] [node-down-2-4]]" {
		t.Error(got)
	}
}

// One replica raises an outage again, unaware that the other has ended it.
func TestAnAlarmThatBeginsWithAnothersRenewalHasOneIDWhateverHasBeenRead(t *testing.T) {
	one, other := scribe{NewLog(2), true}, scribe{NewLog(2), true}
	one.outage(0)
	one.write(10, Raise)
	for _, ev := range recorded(one) {
		other.Add(ev)
	}
	one.write(11, End)
	other.write(20, Raise)
	renewal := recorded(other)[len(recorded(other))-1:]
	const id = "[node-down-2-1800001200]"
	if alone, all := shownIDs(renewal), shownIDs(recorded(one), renewal); alone != "["+id+"]" || all != "[[node-down-2-1] [node-down-2-2] "+id+"]" {
		t.Errorf("alone %s, and with all records %s", alone, all)
	}
}

func recorded(l interface{ Events() []*Event }) (events []Event) {
	for _, ev := range l.Events() {
		events = append(events, *ev)
	}
	return events
}
