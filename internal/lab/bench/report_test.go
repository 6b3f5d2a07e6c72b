package bench

import (
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/radiohost"
)

func TestARunWhoseSimulatorLagsIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		radio        *radiohost.Figures
		void, missed bool
	}{
		"in time":    {radio: &radiohost.Figures{LagP99Ms: 100}},
		"late":       {&radiohost.Figures{LagP99Ms: 101}, true, true},
		"overloaded": {&radiohost.Figures{OverloadedSeconds: 1}, true, true},
		"unknown":    {nil, false, true},
	} {
		r := Report{Result: check.Merged()}
		r.setRadio(c.radio)
		if r.Void != c.void || strings.Contains(r.String(), "VOID") != c.void || slices.Contains(r.MissedGuards(), "simulator lag") != c.missed {
			t.Errorf("%s: it misses %q:\n%v", name, r.MissedGuards(), &r)
		}
	}
}
