package alarm

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
)

// asEarlierReads adds an action and its lists as 0.5.0 takes them, and returns the alarm.
func (f *longFlood) asEarlierReads(t *testing.T, answer *Event) api.Alarm {
	for _, ev := range append(f.logs[0].ListReminders(answer), answer) {
		if size := len(codec.Encode(ev)); size > signedlog.MaxBatchSize {
			t.Fatalf("a record has %d bytes", size)
		}
		ev.AndReminders, ev.ForEarlier = false, false
		f.logs[0].Add(*ev)
	}
	return f.incident().Alarm()
}

func TestTheClearOfALongFloodHoldsAfterGoingBack(t *testing.T) {
	for _, asks := range []int{listedWhole, 2 * listedWhole, 400, mostListed/askSize + 2*listedWhole} {
		f := newLongFlood(1, asks, false)
		sent := f.incident()[0].ToAnswer()
		if a := f.asEarlierReads(t, sent.Answer(0, Clear, api.Action{By: "ana"})); a.Closed == nil || len(a.Acknowledgements) != 1 {
			t.Errorf("with %d asks it closed at %v, and has the acknowledgements %v", asks, a.Closed, a.Acknowledgements)
		}
	}
}

func TestListingRemindersCoversNoLaterOne(t *testing.T) {
	f := newLongFlood(1, 2*listedWhole, false)
	sent := f.incident()[0].ToAnswer()
	f.remind()
	answer := sent.Answer(secondsIn(1800*f.rounds+60), Clear, api.Action{By: "ana"})
	if f.asEarlierReads(t, answer).Closed != nil {
		t.Error("a reminder that nobody was shown is cleared")
	}
}

// toldBothWays returns the notices of some records, and those of the same without the fields that 0.5.0 passes over.
func toldBothWays(events ...PlacedEvent) (now, earlier []api.Notice) {
	var read []PlacedEvent
	for _, p := range events {
		p.Event.MarksPartly, p.Event.Newly = false, ""
		if p.Event.Measure != nil {
			p.Event.Measure = new(*p.Event.Measure)
			p.Event.Measure.Speaks, p.Event.Measure.GoesOn = false, false
		}
		read = append(read, p)
	}
	return Incidents(Replay(events))[0].Notices("n"), Incidents(Replay(read))[0].Notices("n")
}

func sameID(a, b api.Notice) bool { return a.ID == b.ID }

func TestWordsThatAnEarlierReleaseLacksChangeNoID(t *testing.T) {
	outage := func(s int) PlacedEvent {
		return PlacedEvent{s, Event{At: secondsIn(0), Step: Raise, Finding: down(""), Stretches: stretches.Holding(s), MarksPartly: true}}
	}
	boil := inRound(met(600, 4, "local", api.LevelWarning, 100), 2)
	boil.Measure.Speaks = true
	for name, events := range map[string][]PlacedEvent{
		"a stretch that is partly in it": {outage(1), outage(2)},
		"the latest ask":                 {{3, met(0, 3, "severe", api.LevelAction, 150)}, {4, boil}},
		"the latest cluster": {{3, Event{At: secondsIn(0), Step: Raise, Finding: silence(100)}},
			{3, Event{At: secondsIn(60), Step: Raise, Finding: silence(104), Round: 1, Newly: "The latest cluster was at km 0.29."}}},
	} {
		now, earlier := toldBothWays(events...)
		if now[len(now)-1].Text == earlier[len(earlier)-1].Text {
			t.Errorf("%s: both say %q", name, now[len(now)-1].Text)
		}
		if !slices.EqualFunc(now, earlier, sameID) {
			t.Errorf("%s: the ids differ", name)
		}
	}
}

// Here the releases differ about what has happened, not about its words: 0.5.0 takes the reminder for a part of one backlog.
func TestKnownIssueGoingBackTellsALateDangersReminderAnew(t *testing.T) {
	reminder := inRound(found(4000, 1800, 1860, 3, api.LevelWarning, 100), 2)
	reminder.Asks, reminder.Measure.GoesOn = []danger.Ask{{At: secondsIn(1860), Reminder: true}}, true
	first := found(2000, 0, 1800, 3, api.LevelWarning, 100)
	answer := Incidents(Replay([]PlacedEvent{{3, first}}))[0][0].Answer(secondsIn(5000), Acknowledge, api.Action{By: "ana"})
	now, earlier := toldBothWays(PlacedEvent{3, first}, PlacedEvent{3, reminder}, PlacedEvent{3, *answer})
	known.IssueIf(t, slices.ContainsFunc(earlier, func(n api.Notice) bool {
		return !slices.ContainsFunc(now, func(told api.Notice) bool { return sameID(n, told) })
	}), "0.5.0 posts an old event under a new id")
}

func TestKnownIssueAnEarlierReleasePostsAnIDWithAnotherBody(t *testing.T) {
	outage := Event{At: secondsIn(0), Step: Raise, Finding: down(""), Stretches: stretches.Holding(1), MarksPartly: true}
	next := outage
	next.Stretches = stretches.Holding(2)
	now, earlier := toldBothWays(PlacedEvent{1, outage}, PlacedEvent{2, next})
	ours, theirs := now[len(now)-1], earlier[len(earlier)-1]
	known.IssueIf(t, sameID(ours, theirs) && ours.Text != theirs.Text, "one id has two texts")
}
