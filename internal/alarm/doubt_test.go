package alarm

import (
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func doubting(cause string, since, until roster.Time) Event {
	return Event{Step: Raise, Finding: Finding{Kind: api.Misbehaviour, Cause: cause}, Since: since, Until: until}
}

func stepOf(step Step, cause string) Event {
	return Event{Step: step, Finding: Finding{Kind: api.Misbehaviour, Cause: cause}}
}

// logOf has the events at the times 100, 101 and so on.
func logOf(events ...Event) *Log {
	l := NewLog(1)
	for i, e := range events {
		e.At = roster.Time(100 + i)
		l.Add(e)
	}
	return l
}

// These times are the ones at which a part is suspect.
func TestWhichReadingsAnAlarmPutsInDoubt(t *testing.T) {
	type spans = [][2]roster.Time
	first := doubting("a", 10, 20)
	for name, tc := range map[string]struct {
		events []Event
		want   spans
	}{
		"it grows later":       {[]Event{first, doubting("a", 20, 30)}, spans{{10, 30}}},
		"it grows earlier":     {[]Event{first, doubting("a", 5, 10)}, spans{{5, 20}}},
		"it never shrinks":     {[]Event{first, doubting("a", 12, 15)}, spans{{10, 20}}},
		"another, later":       {[]Event{first, doubting("a", 21, 30)}, spans{{10, 20}, {21, 30}}},
		"another, earlier":     {[]Event{first, doubting("a", 5, 9)}, spans{{10, 20}, {5, 9}}},
		"while it lasts":       {[]Event{doubting("a", 10, 0), stepOf(End, "b")}, spans{{10, roster.Never}}},
		"after it has ended":   {[]Event{first, doubting("a", 50, 0), stepOf(End, "a"), doubting("b", 70, 80)}, spans{{10, 20}, {50, 102}, {70, 80}}},
		"an operator clears":   {[]Event{first, stepOf(Clear, "")}, nil},
		"an end of nothing":    {[]Event{stepOf(End, "a")}, nil},
		"another sort of harm": {[]Event{{Step: Raise, Finding: down("")}}, nil},
	} {
		var got spans
		l := logOf(tc.events...)
		for _, d := range l.Doubts() {
			got = append(got, [2]roster.Time{d.Since, d.Until})
		}
		if !slices.Equal(got, tc.want) || !reflect.DeepEqual(Episodes(l.subregion, recorded(l)), l.Episodes()) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
	if all := logOf(stepOf(End, "a")).Episodes(); len(all) > 0 {
		t.Errorf("an end opens %+v", all)
	}
	if l := logOf(first); !l.Doubted("a", 10, 20) || l.Doubted("b", 10, 20) || l.Doubted("a", 9, 20) || l.Doubted("a", 10, 21) {
		t.Error("Doubted does not go by the cause and both ends")
	}
}

func TestClearingACheatExcusesOnlyWhatItHadDoneByThen(t *testing.T) {
	proof := doubting("a", 10, 0)
	proof.Proven = []message.Name{"storage 1"}
	accused, cleared := logOf(proof), logOf(proof, stepOf(Clear, ""))
	if !accused.DealtWith("storage 1", 500) || accused.DealtWith("storage 2", 5) || !cleared.DealtWith("storage 1", 101) || cleared.DealtWith("storage 1", 102) {
		t.Error("the wrong deeds are dealt with")
	}
}

func TestAnAlarmNamesThePresentSuspectsAndProofOutranksThem(t *testing.T) {
	finding := func(cause string, suspect, proven message.Name) Event {
		e := doubting(cause, 1, 0)
		e.Reason, e.Suspects = cause+" "+string(suspect), []message.Name{suspect}
		if proven != "" {
			e.Proven = []message.Name{proven}
		}
		return e
	}
	var events []Event
	for _, step := range []struct {
		event    Event
		reason   string
		suspects []string
	}{
		{finding("losses", "x", ""), "losses x", []string{"x"}},
		{finding("losses", "y", ""), "losses y", []string{"y"}},
		{finding("stalls", "z", ""), "stalls z", []string{"y", "z"}},
		{stepOf(End, "stalls"), "losses y", []string{"y", "z"}},
		{finding("hiding", "y", "p"), "hiding y", []string{"y", "z", "p"}},
		{finding("stalls", "z", ""), "hiding y", []string{"y", "z", "p"}},
		{stepOf(End, "losses"), "hiding y", []string{"y", "z", "p"}},
	} {
		events = append(events, step.event)
		if a := Incident(logOf(events...).Episodes()).Alarm(); a.Reason != step.reason || !slices.Equal(a.Suspects, step.suspects) {
			t.Errorf("after %d events: %q, against %q", len(events), a.Reason, a.Suspects)
		}
	}
}
