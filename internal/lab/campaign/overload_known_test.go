package campaign

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

// Seed 32 pauses every control process. Each reading of the pause is then read twice: in the backlog, and when it comes again for its receipt.
func TestKnownIssueAMinutesPauseOfControlOutlastsItsCauseOnLittleCPU(t *testing.T) {
	t.Parallel()
	sc, err := DrawOverload(t.Context(), 32)
	if err != nil {
		t.Fatal(err)
	}
	sc.CPU.Control *= 1.25 / margin
	for i := range sc.Faults {
		sc.Faults[i].For = time.Minute
	}
	o, err := Try(t.Context(), sc)
	if err != nil {
		t.Fatal(err)
	}
	var found string
	for _, v := range o.Violations {
		if v.Rule == OverloadEnds {
			found = v.Detail
		} else {
			t.Error(v)
		}
	}
	known.Issue(t, found)
}
