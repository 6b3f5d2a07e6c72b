package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

// playedFor returns a model that has run until some time after its clock went wrong.
func playedFor(one mishap, d time.Duration) *model {
	m := &model{mishap: one, plan: &roster.Plan{Config: roster.Config{Start: 1.8e18, Period: sensorsANode * time.Second}}}
	for m.start(); m.elapsed < goesWrong+d; {
		m.step()
	}
	return m
}

func TestKnownIssueTwoReplicasThatStartFromOneWrongSourceDateChangesByIt(t *testing.T) {
	const passed = roster.Time(1.8e18)
	wall := passed.Add(40 * 24 * time.Hour)
	k := NewKeeper(wall, passed, 3, 3)
	for range 5 {
		wall = wall.Add(time.Second)
		k.Read(wall)
		k.ComparePeer(0, k.Now(), wall, Standing{})
	}
	known.IssueIf(t, k.MayDate(k.Now()), "it dates a change 40 days ahead")
}

func TestAClockThatStopsWithTheOneNodeLeftIsFoundOutByTheNextReports(t *testing.T) {
	one := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, radio: true, control: true, followed: true, how: stopped, by: -10 * time.Minute}
	if playedFor(one, -one.by+5*time.Second).keepers[0].Verdict() == InStep {
		t.Error("5 s after it woke it is still in step")
	}
}

// Until early reports come, nothing tells the sleep from no sleep.
func TestKnownIssueServersThatSleepTogetherWakeInStep(t *testing.T) {
	one := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, radio: true, control: true, followed: true, how: stopped, by: -10 * time.Minute}
	m := playedFor(one, -one.by+2*time.Second)
	k := m.keepers[0]
	known.IssueIf(t, k.Verdict() == InStep && m.time().Sub(k.Now()) > 9*time.Minute, "2 s after it woke, a clock that is ten minutes behind is in step")
}

func TestAFewSensorsThatAreDatedAheadPutNoClockOutOfStepInAnOutage(t *testing.T) {
	m := playedFor(mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, radio: true, how: stepped}, time.Minute)
	for k := m.keepers[0]; m.elapsed < 5*time.Minute; m.step() {
		for id := range roster.SensorID(sensorsANode / 3) {
			k.Hear(sensorsANode+id, m.time().Add(time.Hour))
		}
		if k.Verdict() != InStep {
			t.Fatalf("at %v it is %v", m.elapsed, k.Verdict())
		}
	}
}

func TestKnownIssueALoneReplicaIsOutvotedByTheOneNodeLeftIfNoSensorIsHeard(t *testing.T) {
	one := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, how: stepped, by: time.Hour}
	known.IssueIf(t, playedFor(one, time.Minute).keepers[0].Verdict() != InStep, "its right clock is not in step")
}

func TestOnlyALeapThatNothingSecondsOutvotesAClockByOne(t *testing.T) {
	leap := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, how: stepped, by: time.Hour}
	if !playedFor(leap, time.Minute).keepers[0].OutvotedByOne() {
		t.Error("the one node has leapt, and its word is not in doubt")
	}
	setBack := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, control: true, how: stepped, by: -time.Hour}
	slept := mishap{replicas: 1, nodes: 7, up: 2, outageFirst: true, control: true, how: stopped, by: -10 * time.Minute}
	sleptAndHears := mishap{replicas: 1, nodes: 7, up: 1, outageFirst: true, radio: true, control: true, how: stopped, by: -10 * time.Minute}
	for _, one := range []mishap{setBack, slept, sleptAndHears} {
		if k := playedFor(one, 11*time.Minute).keepers[0]; k.Verdict() != Slow || k.OutvotedByOne() {
			t.Errorf("%+v: it is %v, and that is in doubt: %v", one, k.Verdict(), k.OutvotedByOne())
		}
	}
}

// The process has restarted in an outage, an hour fast. Rules are judged at its date, so they then pass over the present.
func TestKnownIssueACapturedSensorLeadsAFastUncheckedClockAhead(t *testing.T) {
	const present = roster.Time(1.8e18)
	dateAfter := func(carried roster.Time) roster.Time {
		wall := present.Add(time.Hour)
		k := NewKeeper(wall, present, 3, 3)
		m := &model{mishap: mishap{nodes: 3}, reported: present, plan: &roster.Plan{Config: roster.Config{Start: present, Period: 30 * time.Second}}}
		k.HearCarried(carried)
		for range 60 {
			wall = wall.Add(time.Second)
			k.Read(wall)
			k.Review(m.plan, m)
		}
		return k.Date()
	}
	if lead := dateAfter(present).Sub(present); lead > time.Minute {
		t.Fatalf("with honest digests, a minute takes it %v on", lead)
	}
	known.IssueIf(t, dateAfter(present.Add(30*time.Minute)).Sub(present) >= 30*time.Minute, "one digest has taken its date half an hour ahead")
}

func TestARoughDateIsTheSameWhicheverPeerAnswersFirst(t *testing.T) {
	const passed = roster.Time(1.8e18)
	for first := range 2 {
		wall := passed.Add(time.Hour)
		k := NewKeeper(wall, passed, 3, 3)
		hear := func(peer int) { k.ComparePeer(peer, k.Now(), wall.Add(-time.Duration(peer+1)*time.Minute), Standing{}) }
		hear(0)
		hear(1)
		wall = wall.Add(time.Second)
		k.Read(wall)
		if _, ok := k.RoughLead(k.Now(), 0); ok {
			t.Error("no peer has answered since")
		}
		hear(first)
		if lead, ok := k.RoughLead(k.Now(), 0); !ok || lead != -2*time.Minute {
			t.Errorf("after peer %d: %v, %v", first, lead, ok)
		}
	}
}

func TestARoughDateIsNeverByAClockThatIsKnownToBeBehind(t *testing.T) {
	const passed = roster.Time(1.8e18)
	wall := passed.Add(time.Hour)
	for name, tc := range map[string]struct {
		own              Verdict
		seconded, logged roster.Time
		want             time.Duration
	}{
		"nothing is known":           {want: -time.Minute},
		"found slow":                 {own: Slow},
		"before storage's last word": {seconded: wall.Add(-10 * time.Second)},
		"before the last action":     {logged: wall.Add(-10 * time.Second)},
		"just before it":             {logged: wall.Add(-59 * time.Second), want: -59*time.Second + 2*time.Millisecond},
		"an action from the future":  {logged: wall.Add(time.Hour), want: -time.Minute},
	} {
		k := NewKeeper(wall, passed, 3, 3)
		k.seconded = tc.seconded
		k.ComparePeer(0, k.Now(), wall.Add(-time.Minute), Standing{Verdict: tc.own})
		if lead, ok := k.RoughLead(k.Now(), tc.logged); !ok || lead != tc.want {
			t.Errorf("%s: %v, %v", name, lead, ok)
		}
	}
}
