package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// live lets seconds pass with every server's clock as far ahead. In each a live report comes, that old, unless
// the site is silent. It returns for how many of them the clock was in step.
func (s *site) live(seconds int, ahead, age time.Duration) (inStep int) {
	s.own = ahead
	for range seconds {
		s.second(ahead, ahead, ahead)
		if id, taken := roster.SensorID(s.time/1e9%sensorCount), s.time.Add(-age); !s.silent {
			s.reported = taken
			s.Hear(id, taken)
			s.HearLive(id, taken)
		}
		if s.Review(s.plan, s); s.Verdict() == InStep {
			inStep++
		}
	}
	return inStep
}

func TestServersThatStepTogetherAreNeverInStep(t *testing.T) {
	for _, by := range []time.Duration{10 * time.Second, time.Minute, time.Hour, 50 * year} {
		for want, by := range map[Verdict]time.Duration{Fast: by, Slow: -by} {
			s := newSite(t, 0)
			s.live(40, 0, time.Second)
			if inStep := s.live(100, by, time.Second); inStep > 0 || s.Verdict() != want || (s.Offset()-by).Abs() > Tolerance {
				t.Errorf("%v ahead, it was in step for %d s, and is %v by %v", by, inStep, s.Verdict(), s.Offset())
			}
			if s.Now().Sub(s.time) > 0 || s.Date().Sub(s.time).Abs() > Tolerance {
				t.Errorf("%v ahead, its time is %v ahead, and its date %v", by, s.Now().Sub(s.time), s.Date().Sub(s.time))
			}
			if s.live(1, 0, time.Second) == 0 {
				t.Errorf("put right from %v, it is %v", by, s.Verdict())
			}
		}
	}
}

func TestAProcessThatStartsAmongWrongClocksLearnsItFromTheFirstLiveReport(t *testing.T) {
	for want, by := range map[Verdict]time.Duration{Fast: time.Hour, Slow: -time.Hour} {
		s := newSite(t, by)
		if inStep := s.live(40, by, time.Second); inStep > 0 || s.Verdict() != want || want == Fast && s.Date().Sub(s.time).Abs() > Tolerance {
			t.Errorf("%v ahead, it was in step for %d s, and is %v, with a date %v ahead", by, inStep, s.Verdict(), s.Date().Sub(s.time))
		}
	}
}

func TestServersThatCreepAheadTogetherAreFoundThoughOneSensorVouchesForThem(t *testing.T) {
	s := newSite(t, 0)
	s.live(40, 0, time.Second)
	for range 70 {
		s.HearLive(0, s.time.Add(s.own))
		s.live(1, s.own+time.Second/2, time.Second)
	}
	if s.Verdict() != Fast {
		t.Errorf("%v ahead, it is %v", s.own, s.Verdict())
	}
	for s.own > 0 {
		s.live(1, s.own-time.Second/2, time.Second)
	}
	if s.Verdict() != InStep {
		t.Errorf("slewed right, it is %v", s.Verdict())
	}
}

func TestAPausedProcessWaitsForOneReportOrABriefSilence(t *testing.T) {
	for silent, want := range map[bool]int{false: 60, true: 60 - int(promptWithin/time.Second)} {
		s := newSite(t, 0)
		s.live(40, 0, time.Second)
		s.time, s.silent = s.time.Add(time.Hour), silent
		if inStep := s.live(60, 0, roster.BatchWait); inStep != want || s.Now() != s.time {
			t.Errorf("silent: %v. It was in step for %d s, not %d, and its time is %v late", silent, inStep, want, s.time.Sub(s.Now()))
		}
	}
}

func TestABacklogIsNoFastClockAndMovesTheTimeOn(t *testing.T) {
	s := newSite(t, 0)
	s.live(40, 0, time.Second)
	taken := s.time
	s.time, s.silent = s.time.Add(time.Hour), true
	for range 100 {
		s.live(1, 0, 0)
		taken = taken.Add(10 * time.Second)
		for id := range roster.SensorID(sensorCount) {
			s.Hear(id, taken)
		}
		if s.Verdict().Wrong() || s.Date() < taken {
			t.Fatalf("it is %v, and dates a report of %v at %v", s.Verdict(), taken, s.Date())
		}
	}
	if s.Verdict() != InStep {
		t.Errorf("it is %v", s.Verdict())
	}
}

func TestASlowRadioIsNoFastClock(t *testing.T) {
	if inStep := newSite(t, 0).live(200, 0, overdueAfter); inStep != 200 {
		t.Errorf("it was in step for %d s", inStep)
	}
}

func TestOnlyAFreshReportVouchesForClocksThatAllStepBack(t *testing.T) {
	const by = -10 * time.Second
	s := newSite(t, 0)
	s.run(35, InStep)
	s.own, s.storage, s.silent = by, [3]time.Duration{by, by, by}, true
	s.run(1, Unchecked)
	s.HearDelayed(0, s.time.Add(by))
	s.run(1, Unchecked)
	s.Hear(1, s.time.Add(by))
	s.run(1, InStep)
}

func TestReportsThatWaitForAStarvedMachineAreNotHeldAgainstItsClock(t *testing.T) {
	s := newSite(t, 0)
	s.live(40, 0, time.Second)
	starve := func() (inStep int) {
		for range 100 {
			s.Starved()
			inStep += s.live(1, 0, 20*time.Second)
		}
		return inStep
	}
	if inStep := starve(); inStep < 100 {
		t.Errorf("it was in step for %d s", inStep)
	}
	if s.live(70, 0, 20*time.Second); s.Verdict() != Fast {
		t.Errorf("with CPU to spare and reports as late, it is %v", s.Verdict())
	}
	if inStep := starve(); inStep > 0 {
		t.Errorf("once found fast, it was in step for %d s", inStep)
	}
}

// A round may close at any time after the outage's end.
func TestOldReadingsThatComeFirstAfterAnOutageAreNotHeldAgainstTheClock(t *testing.T) {
	for outage := 70; outage < 105; outage++ {
		s := newSite(t, 0)
		s.live(40, 0, time.Second)
		s.silent = true
		s.live(outage, 0, 0)
		for id := range roster.SensorID(sensorCount) {
			s.HearResent(id, s.time.Add(-time.Minute))
		}
		inStep := s.live(3, 0, 0)
		s.silent = false
		if inStep += s.live(70, 0, time.Second); inStep < 73 {
			t.Errorf("after an outage of %d s it was out of step for %d", outage, 73-inStep)
		}
	}
}

func TestAClockIsFoundFastThoughEveryFirstSendingIsLost(t *testing.T) {
	s := newSite(t, 0)
	s.live(40, 0, time.Second)
	s.silent = true
	for i := range 140 {
		s.HearResent(roster.SensorID(i%sensorCount), s.time.Add(-3*time.Second))
		s.live(1, s.own+time.Second/2, 0)
	}
	if s.Verdict() != Fast {
		t.Errorf("%v ahead, it is %v", s.own, s.Verdict())
	}
}
