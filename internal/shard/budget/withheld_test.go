package budget

import (
	"testing"
	"time"
)

func TestOnlyStallsThatGoOnWhileTheCoresAreIdleAreWithholding(t *testing.T) {
	var w Withholding
	for _, step := range []struct {
		what  string
		marks int
		late  time.Duration
		busy  float64
		want  bool
	}{
		{"a long pause", 1, time.Minute, 0, false},
		{"a busy minute", 600, MarkEvery, 0.95, false},
		{"two seconds of a quota", 20, MarkEvery, 0.3, true},
		{"a moment's relief", 10, 0, 0.3, true},
		{"three seconds of it", 60, 0, 0.3, false},
	} {
		var got bool
		for range step.marks {
			got = w.Mark(step.late, step.busy)
		}
		if got != step.want {
			t.Errorf("after %s it says %v", step.what, got)
		}
	}
}
