package control_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// outageWithClocksApart has control 1's clock come to be so far ahead of control 0's while all storage is out.
// Either it creeps there, or both processes restart.
func outageWithClocksApart(t *testing.T, by time.Duration, restart bool) (*bench, [2]*skewed) {
	b := running(t)
	s := b.restartSkewed(disk.NewMemory(), 0)
	b.run(10 * time.Second)
	for n := range b.plan.Subregions() {
		b.kill(store(n))
	}
	if b.run(10 * time.Second); restart {
		b.kill(center(0))
		s = b.restartSkewed(disk.NewMemory(), by)
		b.kill(center(1))
		b.start(center(0), disk.NewMemory())
		b.nodes[center(1)] = s
		b.control(0).Connected(b.now, center(1))
		s.Connected(b.now.Add(by), center(0))
	}
	for ; s.by != by; b.run(step) {
		s.by += by / by.Abs() * step / 5
	}
	b.run(20 * time.Second)
	return b, [2]*skewed{{b.control(0), 0}, s}
}

// mayDate returns whether a process would date an acknowledgement, and how far ahead of the true time, and whether it would date any other change.
func (s *skewed) mayDate(b *bench) (ack bool, ahead time.Duration, other bool) {
	roughly, exactly := s.CheckClockRoughly(b.now.Add(s.by)), s.CheckClock(b.now.Add(s.by))
	b.run(time.Second)
	lead, ack := roughly(b.now.Add(s.by))
	return ack, s.by + lead, exactly(b.now.Add(s.by))
}

// acknowledge has the outage's alarm acknowledged, with a date so far ahead of the true time, and expects that to be taken.
func (s *skewed) acknowledge(b *bench, ahead time.Duration, by *revision.Bearer) {
	b.t.Helper()
	outage := func() alarm.Episode {
		all := s.Episodes()
		i := slices.IndexFunc(all, func(e alarm.Episode) bool { return e.Open() && e.Kind == alarm.Isolation })
		if i < 0 {
			b.t.Fatalf("the outage has no alarm: %+v", all)
		}
		return all[i]
	}
	now, a := b.now.Add(s.by), api.Action{At: b.now.Add(ahead).Stamp(), What: api.VerbAck, By: fmt.Sprint("dana at ", s.Index)}
	err := cmp.Or(s.MayAcknowledge(now, outage(), 0), s.ActOnAlarm(now, outage(), a, by, func() {}))
	if b.run(time.Second); err != nil || !slices.Contains(s.Actions(), a) || !new(outage()).Answered() {
		b.t.Errorf("control %d did not take the acknowledgement: %v", s.Index, err)
	}
}

func TestClocksThatPartWhileStorageIsOutStopNoAcknowledgement(t *testing.T) {
	for _, by := range []time.Duration{5 * time.Second, -5 * time.Second, 50 * time.Second, 70 * time.Second, -70 * time.Second, time.Hour, -time.Hour, 40 * day, -40 * day} {
		for _, restart := range []bool{false, true} {
			if !restart && by.Abs() >= time.Hour {
				continue
			}
			t.Run(fmt.Sprint(by, restart), func(t *testing.T) {
				t.Parallel()
				b, both := outageWithClocksApart(t, by, restart)
				for i, s := range both {
					// The date is that of a slow clock only if that is after the network began.
					want := min(0, by)
					if b.now.Add(by+time.Second) < b.plan.Start {
						want = 0
					}
					ack, ahead, other := s.mayDate(b)
					if !ack || (ahead-want).Abs() > time.Second {
						t.Errorf("control %d dates an acknowledgement: %v, and %v ahead, not %v", i, ack, ahead, want)
					}
					if by.Abs() < time.Minute && !s.MayAnswer(b.now.Add(s.by)) {
						t.Errorf("control %d may not answer", i)
					}
					s.acknowledge(b, ahead, nil)
					if other && s.by != 0 {
						t.Error("the wrong clock dates any change")
					}
				}
			})
		}
	}
}

func TestAClockThatWasFoundSlowBeforeAnOutageCastsNoDoubtOnTheRightOne(t *testing.T) {
	t.Parallel()
	b := running(t)
	slow, right := b.restartSkewed(disk.NewMemory(), 0), &skewed{b.control(0), 0}
	for b.run(10 * time.Second); slow.by > -30*time.Second; b.run(step) {
		slow.by -= step / 5
	}
	for n := range b.plan.Subregions() {
		b.kill(store(n))
	}
	for range 4 {
		b.run(15 * time.Second)
		if ack, ahead, other := right.mayDate(b); !ack || ahead != 0 || !other {
			t.Errorf("the right clock dates an acknowledgement: %v, and %v ahead, and any change: %v", ack, ahead, other)
		}
	}
}

// standsAfterOutage has a token acknowledge at control 1, whose clock is so far ahead, while storage is out. The token has been
// ended so long before, out of both replicas' hearing. Then that clock is put right, some replicas restart, and storage is back.
func standsAfterOutage(t *testing.T, by, endedBefore time.Duration, restarted ...int) bool {
	b, both := outageWithClocksApart(t, by, false)
	revise := func(at roster.Time, change revision.Change) {
		if err := b.control(0).Revise(&api.Action{At: at.Stamp()}, change); err != nil {
			t.Fatal(err)
		}
	}
	revise(b.now.Add(-time.Hour), revision.Change{AddToken: &revision.Token{Name: "dana"}})
	dana, taken := new(both[0].Revisions.State().Tokens[revision.TokenHash{}].Bearer), b.now
	granted := both[0].Revisions.State().Signed()
	_, ahead, _ := both[1].mayDate(b)
	both[1].acknowledge(b, ahead, dana)
	b.run(time.Minute)
	both[1].by, b.nodes[center(1)] = 0, both[1].Node
	for _, c := range restarted {
		b.start(center(c), b.afterPowerCut(center(c)))
	}
	for n := range b.plan.Subregions() {
		b.start(store(n), b.afterPowerCut(store(n)))
	}
	b.run(30 * time.Second)
	// What has been found out outlasts the process that found it.
	b.start(center(0), b.afterPowerCut(center(0)))
	if err := b.control(0).Revisions.Add(granted...); err != nil {
		t.Fatal(err)
	}
	revise(taken.Add(-endedBefore), revision.Change{RevokeToken: "dana"})
	b.run(10 * time.Second)
	return len(withdrawn(b.control(0).Actions())) == 0
}

func TestAnAcknowledgementUnderDisputedClocksIsJudgedByWhenItWasTaken(t *testing.T) {
	for _, by := range []time.Duration{-50 * time.Second, 50 * time.Second} {
		for _, endedBefore := range []time.Duration{20 * time.Second, -20 * time.Second} {
			for _, restarted := range [][]int{nil, {0}, {1}} {
				t.Run(fmt.Sprint(by, endedBefore, restarted), func(t *testing.T) {
					t.Parallel()
					if stands := standsAfterOutage(t, by, endedBefore, restarted...); stands != (endedBefore < 0) {
						t.Errorf("it stands: %v", stands)
					}
				})
			}
		}
	}
}

// Nothing then shows which clock was right. The end lies between the two dates, or after both.
func TestAnAcknowledgementThatNoReplicaCanDateIsJudgedByTheLaterClock(t *testing.T) {
	for _, c := range []struct {
		by, endedBefore time.Duration
		stands          bool
	}{{-50 * time.Second, 20 * time.Second, false}, {-50 * time.Second, -20 * time.Second, true}, {50 * time.Second, -20 * time.Second, false}, {50 * time.Second, -70 * time.Second, true},
		{2 * time.Minute, -50 * time.Second, false}, {2 * time.Minute, -80 * time.Second, true}} { // the replicas restart 60 s after it
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if stands := standsAfterOutage(t, c.by, c.endedBefore, 0, 1); stands != c.stands {
				t.Errorf("it stands: %v", stands)
			}
		})
	}
}
