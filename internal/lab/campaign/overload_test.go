package campaign

import (
	"slices"
	"testing"

	"example.com/levee/internal/judge/check"
)

// Seed 4 pauses every control process. With less CPU than the flood needs, the backlog cannot be made up.
func TestAnOverloadEndsOnlyIfThereIsCPUToSpare(t *testing.T) {
	t.Parallel()
	drawn, err := DrawOverload(t.Context(), 4)
	if err != nil {
		t.Fatal(err)
	}
	for name, tc := range map[string]struct {
		share float64
		ends  bool
	}{
		"as drawn":        {share: 1, ends: true},
		"with too little": {share: 0.4 / margin},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := *drawn
			sc.CPU.Control *= tc.share
			o, err := Try(t.Context(), &sc)
			lasts := slices.ContainsFunc(o.Violations, func(v check.Violation) bool { return v.Rule == OverloadEnds })
			if err != nil || o.Receipts == 0 || tc.ends && len(o.Violations) > 0 || !tc.ends && !lasts {
				t.Errorf("%v, after %d receipts: %v", err, o.Receipts, o)
			}
		})
	}
}
