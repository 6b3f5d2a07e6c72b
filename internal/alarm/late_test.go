package alarm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
)

func seconds(from, to int) Span { return Span{From: secondsIn(from), To: secondsIn(to)} }

// found is a danger from one second to another, recorded at a third.
func found(at, from, to, s int, level api.Level, kPa float64) Event {
	e := met(at, s, string(level), level, kPa)
	e.Kind, e.During = LateDanger, seconds(from, to)
	return e
}

func TestABacklogInAnyOrderMakesOneAlarmForEachFlood(t *testing.T) {
	for seed := range uint64(20) {
		var events []PlacedEvent
		for at, piece := range rand.New(rand.NewPCG(seed, 0)).Perm(40) {
			s, from := 3+piece%2, piece/4*100+piece/2%2*5000
			events = append(events, PlacedEvent{s, found(9000+at, from, from+60, s, api.LevelWarning, 100)})
		}
		var got []api.Interval
		for _, a := range Group(Replay(events)) {
			if a.Kind != api.Danger || !a.Late || a.Closed != nil || !slices.Equal(a.Subregions, []int{3, 4}) {
				t.Fatalf("%+v", a)
			}
			got = append(got, *a.During)
		}
		slices.SortFunc(got, func(a, b api.Interval) int { return int(a.From - b.From) })
		if want := []api.Interval{{From: secondsIn(0).Stamp(), To: secondsIn(960).Stamp()}, {From: secondsIn(5000).Stamp(), To: secondsIn(5960).Stamp()}}; !slices.Equal(got, want) {
			t.Errorf("seed %d: the floods are %v", seed, got)
		}
	}
}

func TestALateAlarmClosesWhenAcknowledgedAndAsksAgainOnlyIfGraver(t *testing.T) {
	events := []Event{found(900, 0, 60, 3, api.LevelWarning, 100), found(901, 500, 560, 3, api.LevelWarning, 100)}
	add := func(e Event, open bool) {
		t.Helper()
		events = append(events, e)
		if all := Episodes(3, events); len(all) != 2 || all[0].Open() != open || !all[1].Open() {
			t.Fatalf("after %d events: %+v", len(events), all)
		}
	}
	acknowledge := func(at int) Event {
		return *Episodes(3, events)[0].Answer(secondsIn(at), Acknowledge, api.Action{At: secondsIn(at).Stamp()})
	}
	add(acknowledge(910), false)
	add(found(920, 90, 200, 3, api.LevelWarning, 149), false)
	stale := acknowledge(940)
	add(found(930, 100, 130, 3, api.LevelAction, 149), true)
	add(stale, true)
	add(acknowledge(950), false)
	in := Incident(Episodes(3, events)[:1])
	var levels []api.Level
	for _, stage := range in.History() {
		levels = append(levels, stage.Level)
	}
	if first := in.History()[0]; first.At != secondsIn(0).Stamp() || !slices.Equal(slices.Compact(levels), []api.Level{"warning", "action", "warning", ""}) {
		t.Errorf("its history is %+v", in.History())
	}
}

func TestALateAlarmHasItsLevelUntilItIsAcknowledged(t *testing.T) {
	events := []Event{found(900, 0, 60, 3, api.LevelAction, 100), found(910, 30, 90, 3, api.LevelWarning, 160)}
	open := Episodes(3, events)[0]
	closed := Episodes(3, append(events, *open.Answer(secondsIn(920), Acknowledge, api.Action{})))[0]
	if open.OpenLevel() != 2 || closed.OpenLevel() != 0 {
		t.Errorf("its level is %d, and then %d", open.OpenLevel(), closed.OpenLevel())
	}
}

func TestALateFindingJoinsOnlyTheAlarmOfItsOwnFlood(t *testing.T) {
	for ended, want := range map[int]int{539: 2, 540: 1} {
		if alarms := Group(Episodes(3, []Event{met(600, 3, "a", api.LevelWarning, 100), found(610, 0, ended, 3, api.LevelAction, 100)})); len(alarms) != want {
			t.Errorf("with a danger until %d s: %+v", ended, alarms)
		}
	}
}

func TestAnAmendmentGivesItsOwnEpisodeAPeakAndAsksNobody(t *testing.T) {
	events := []Event{met(0, 3, "a", api.LevelWarning, 100), ceased(100, "a"), met(500, 3, "a", api.LevelWarning, 90)}
	before := Episodes(3, events)
	after := Episodes(3, append(events, *before[0].Amendment(secondsIn(600), Finding{}, met(0, 3, "", "", 120).Measure)))
	if after[0].Peak().Value != 120 || after[1].Peak().Value != 90 || after[0].Closed != before[0].Closed || len(after[0].Asks) != 1 {
		t.Errorf("%+v", after)
	}
}

func TestWhatALogHasToldOfADanger(t *testing.T) {
	ahead := ceased(9000, "b") // it was put after a record from a fast clock
	ahead.During = seconds(1400, 1400)
	log := NewLog(3)
	for _, e := range []Event{
		met(1000, 3, "a", api.LevelWarning, 100), met(1300, 3, "b", api.LevelAction, 100), ceased(1350, "a"), ahead,
		found(9100, 500, 860, 3, api.LevelWarning, 100),
		met(10_000, 3, "a", api.LevelWarning, 100), met(10_100, 3, "a", api.LevelWarning, 100),
		{At: secondsIn(20_000), Step: Clear, Finding: Finding{Kind: api.Danger}, Of: secondsIn(10_000), Action: &api.Action{}},
		{At: secondsIn(0), Step: Raise, Finding: Finding{Kind: api.Disk, Extent: Extent{Level: 2}}},
	} {
		log.Add(e)
	}
	for _, c := range []struct {
		level    api.Level
		from, to int
		told     bool
	}{
		{api.LevelWarning, 470, 1400, true}, {api.LevelWarning, 469, 600, false}, {api.LevelWarning, 1400, 1401, false},
		{api.LevelAction, 1180, 1400, true}, {api.LevelAction, 1179, 1400, false},
		{api.LevelWarning, 1000, 10_000, false}, {api.LevelWarning, 9880, 10_700, true}, {api.LevelWarning, 10_701, 10_701, false},
	} {
		if told := log.StoodThroughout(seconds(c.from, c.to), DangerExtent(c.level, nil).Level, nil) != nil; told != c.told {
			t.Errorf("%s from %d to %d s: told is %v", c.level, c.from, c.to, told)
		}
	}
}
