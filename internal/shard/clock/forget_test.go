package clock

import (
	"testing"
	"time"
)

func TestNodesThatAreOutDoNotVouchForAClockThatCreeps(t *testing.T) {
	s := newSite(t, 0)
	s.run(40, InStep)
	for range 8 {
		s.time, s.own = s.time.Add(time.Second), s.own+400*time.Millisecond
		s.Read(s.time.Add(s.own))
		s.Compare(0, s.Now(), s.time)
		s.Forget(1)
		s.Forget(2)
		s.Review(s.plan, s)
	}
	if s.Verdict() != Fast {
		t.Errorf("%v ahead of the one node that answers, it is %v", s.own, s.Verdict())
	}
}
