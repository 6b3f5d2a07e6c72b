package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// second lets a second pass, in which some storage nodes answer, with clocks so far ahead.
func (s *site) second(ahead ...time.Duration) {
	s.time = s.time.Add(time.Second)
	s.Read(s.time.Add(s.own))
	for node, by := range ahead {
		s.Compare(node, s.Now(), s.time.Add(by))
	}
}

func TestItTakesMostStorageNodesToGiveAVerdictAtOnce(t *testing.T) {
	const hour = time.Hour
	for _, tc := range []struct {
		ahead         []time.Duration
		atOnce, later Verdict
		seconded      bool
	}{
		{nil, Unchecked, Unchecked, false},
		{[]time.Duration{0}, Unchecked, InStep, false},
		{[]time.Duration{0, 0}, Unchecked, InStep, false},
		{[]time.Duration{0, 0, 0}, InStep, InStep, true},
		{[]time.Duration{Tolerance, -Tolerance, 0, hour}, InStep, InStep, true},
		{[]time.Duration{0, 0, hour, hour}, Unchecked, Unchecked, false},
		{[]time.Duration{0, 0, -hour, -hour}, Unchecked, Unchecked, false},
		{[]time.Duration{hour}, Unchecked, Slow, false},
		{[]time.Duration{-hour, -hour}, Unchecked, Fast, false},
		{[]time.Duration{hour, 0, hour, hour}, Slow, Slow, false},
	} {
		s := newSite(t, 0)
		s.Keeper = NewKeeper(s.time, s.plan.Start, 4, 4)
		s.second(tc.ahead...)
		if s.Verdict() != tc.atOnce || s.Checking() != (tc.atOnce == Unchecked) {
			t.Errorf("with %v it is at once %v; checking: %v", tc.ahead, s.Verdict(), s.Checking())
		}
		s.second()
		s.Review(s.plan, s)
		if s.Verdict() != tc.later || s.Checking() || s.Seconded() != tc.seconded {
			t.Errorf("with %v it is later %v; checking: %v; seconded: %v", tc.ahead, s.Verdict(), s.Checking(), s.Seconded())
		}
	}
}

func TestASlowReplySaysNothingOfTheTime(t *testing.T) {
	s := newSite(t, 0)
	sent := s.Now()
	for range 3 {
		s.second()
	}
	if s.Compare(0, sent, s.time); s.Verdict() != Unchecked {
		t.Errorf("it is %v", s.Verdict())
	}
}

func TestOneStorageClockDoesNotMoveTheTimeOfAWrongOne(t *testing.T) {
	for liar := range 3 {
		for _, lie := range []time.Duration{-year, year} {
			s := newSite(t, time.Hour)
			s.storage[liar] = lie
			s.run(5, Fast)
			if s.Offset() != time.Hour {
				t.Errorf("with node %d %v ahead, the offset is %v", liar, lie, s.Offset())
			}
		}
	}
}

func TestTheTimeNeverGoesBackAndRejoinsAClockThatWasPutRight(t *testing.T) {
	s := newSite(t, 0)
	s.run(5, InStep)
	before := s.Now()
	if s.Read(s.time.Add(-time.Second)); s.Now() != before {
		t.Errorf("a reading out of order moved it by %v", s.Now().Sub(before))
	}
	s.own = 900 * time.Millisecond
	s.run(1, InStep)
	s.own = -4 * time.Second
	s.run(1, Slow)
	s.own = 0
	s.run(10, InStep)
	if s.Now() != s.time {
		t.Errorf("it is %v ahead", s.Now().Sub(s.time))
	}
}

// round has the first sensors report with some leads each, in a round in which all servers agree.
func (s *site) round(sensors int, leads ...time.Duration) {
	for id := range roster.SensorID(sensors) {
		for _, lead := range leads {
			s.Hear(id, s.time.Add(lead))
		}
	}
	for range (s.plan.Period + timelyWithin) / time.Second {
		s.second(s.storage[:]...)
		s.Review(s.plan, s)
	}
}

func TestMostSensorsMustSpeakInOneRound(t *testing.T) {
	const most = sensorCount/2 + 1
	for name, tc := range map[string]struct {
		sensors int
		leads   []time.Duration
		want    Verdict
	}{
		"half are timely":          {most - 1, []time.Duration{0}, Fast},
		"most are timely":          {most, []time.Duration{0}, InStep},
		"most are a little early":  {most, []time.Duration{time.Second}, Fast},
		"most are early, replayed": {most, []time.Duration{0, time.Minute, 0}, Slow},
	} {
		s := newSite(t, 0)
		s.storage = [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
		if s.round(tc.sensors, tc.leads...); s.Verdict() != tc.want {
			t.Errorf("%s: it is %v", name, s.Verdict())
		}
		if s.round(0); s.Verdict() != Fast {
			t.Errorf("%s: after a silent round it is %v", name, s.Verdict())
		}
	}
}

func TestTheOffsetThatSensorsFindIsOneThatMostHaveReached(t *testing.T) {
	s := newSite(t, 0)
	for id := range roster.SensorID(sensorCount) {
		s.Hear(id, s.time.Add(time.Duration(id+1)*time.Minute))
	}
	if s.round(0); s.Verdict() != Slow || s.Seconded() || s.Offset() != -sensorCount/2*time.Minute {
		t.Errorf("it is %v by %v; seconded: %v", s.Verdict(), s.Offset(), s.Seconded())
	}
}

func TestTimelySensorsDecideOnlyAfterAWaitAndWithAStorageNode(t *testing.T) {
	for want, ahead := range map[Verdict][]time.Duration{InStep: {-time.Hour, time.Hour, 0}, Unchecked: {-time.Hour, time.Hour}} {
		s := newSite(t, 0)
		s.Keeper = NewKeeper(s.time, s.plan.Start, 5, 5)
		s.Hear(0, s.time)
		s.second(ahead...)
		s.Review(s.plan, s)
		early := s.Verdict()
		s.second()
		s.Review(s.plan, s)
		if early != Unchecked || s.Verdict() != want {
			t.Errorf("with %v it is %v, and then %v", ahead, early, s.Verdict())
		}
	}
}

func TestANodeThatHasNotAnsweredHasNoSayInTheOffset(t *testing.T) {
	s := newSite(t, -time.Hour)
	s.second(0)
	if s.second(0); s.Verdict() != Slow || s.Offset() != -time.Hour {
		t.Errorf("it is %v by %v", s.Verdict(), s.Offset())
	}
}

func TestTheTimeWaitsForAClockThatWasSetBack(t *testing.T) {
	s := newSite(t, 0)
	s.run(5, InStep)
	s.own = -3500 * time.Millisecond
	s.storage = [3]time.Duration{s.own, s.own, s.own}
	for range 12 {
		s.second(s.storage[:]...)
	}
	if s.Now() != s.time.Add(s.own) {
		t.Errorf("it is %v ahead", s.Now().Sub(s.time.Add(s.own)))
	}
}

func TestOnlyAClockThatIsInStepAndWasAheadIsWaitedFor(t *testing.T) {
	for name, prepare := range map[string]func(*site){
		"in step": func(s *site) { s.run(5, InStep) },
		"slow":    func(s *site) { s.run(5, InStep); s.own = -time.Minute; s.run(5, Slow) },
	} {
		s := newSite(t, 0)
		prepare(s)
		before := s.Now()
		if s.second(); s.Now().Sub(before) != time.Second {
			t.Errorf("%s: a second takes %v", name, s.Now().Sub(before))
		}
	}
}

func TestASteadyLeadOfStorageIsNoDrift(t *testing.T) {
	s := newSite(t, 0)
	s.storage = [3]time.Duration{time.Second, time.Second, time.Second}
	s.run(40, InStep)
	s.storage = [3]time.Duration{year, year, year}
	s.run(1, InStep) // on the sensors' word, which still stands
}

func TestDriftVoidsNoVerdictAgainstTheClock(t *testing.T) {
	s := newSite(t, 0)
	s.round(sensorCount, time.Minute)
	for _, ahead := range []time.Duration{-Tolerance, 0, Tolerance, 2 * Tolerance, Tolerance + 1, Tolerance} {
		s.second(ahead, ahead, ahead)
		if s.Review(s.plan, s); s.Verdict() != Slow {
			t.Fatalf("with storage %v ahead, it is %v", ahead, s.Verdict())
		}
	}
}

func TestSensorsAloneMoveNoTime(t *testing.T) {
	s := newSite(t, 0)
	s.reported = s.time
	for id := range roster.SensorID(sensorCount) {
		s.Hear(id, s.time.Add(time.Minute))
	}
	for range 40 {
		s.second()
		s.Review(s.plan, s)
	}
	if s.Verdict() != Slow || s.Now() != s.plan.Start.Add(40*time.Second) {
		t.Errorf("it is %v, at %v", s.Verdict(), s.Now())
	}
}

func TestReportsThatWaitForTheirBatchOverruleOnlyWhatTheyCanTell(t *testing.T) {
	const waited = roster.BatchWait + time.Second
	for _, tc := range []struct {
		own, storage, age time.Duration
		want              Verdict
	}{{0, time.Hour, waited, InStep}, {0, -time.Hour, waited, InStep}, {-waited, 0, waited, Slow}, {waited, 0, time.Second, Fast}} {
		s := newSite(t, tc.own)
		s.storage = [3]time.Duration{tc.storage, tc.storage, tc.storage}
		if s.round(sensorCount, -tc.age); s.Verdict() != tc.want {
			t.Errorf("%+v: it is %v", tc, s.Verdict())
		}
	}
}

func TestTheFirstNodeToCallAfterALongWaitIsNoQuorum(t *testing.T) {
	s := newSite(t, time.Hour)
	for range 3 {
		s.second()
	}
	if s.second(time.Hour); s.Verdict() == InStep {
		t.Error("one node with the same wrong clock was enough")
	}
	if s.second(time.Hour, 0, 0); s.Verdict() != Fast {
		t.Errorf("the clock is %v", s.Verdict())
	}
}
