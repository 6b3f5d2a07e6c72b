package catchup_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
)

func TestASlowCopyIsGivenUpEarly(t *testing.T) {
	for _, tc := range []struct {
		size, rate float64
		// within is 0 for a copy that must end well.
		within time.Duration
	}{
		{3e9, 100e6, 0},
		{13e9, 125e6, 0},
		{100e3, 100e3, 0},
		{10e6, 100e3, 4 * time.Second},
		{3e9, 12e6, 6 * time.Second},
		{130e9, 250e6, 4 * time.Second},
	} {
		at, deadline := time.Duration(0), catchup.CopyDeadline(0, 0, 0)
		for ; at <= deadline && tc.rate*at.Seconds() < tc.size; at += 10 * time.Millisecond {
			deadline = catchup.CopyDeadline(int64(tc.size), int64(tc.rate*at.Seconds()), at)
		}
		if givenUp := at > deadline; givenUp != (tc.within > 0) || givenUp && at > tc.within {
			t.Errorf("%+v: given up %v, after %v", tc, givenUp, at)
		}
	}
}
