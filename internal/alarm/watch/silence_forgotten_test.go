package watch

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// Sensor 39 has never been heard, and 20 has just fallen silent.
func TestOnlySensorsThatMakeNoClusterAreBystanders(t *testing.T) {
	for name, tc := range map[string]struct{ longSilent, want []int }{
		"one died long ago":             {[]int{25}, []int{25, 39}},
		"a cluster has been overlooked": {[]int{25, 26, 27}, []int{39}},
	} {
		r := newRig(t)
		const last = 360
		for p := roster.Period(0); p <= last; p++ {
			r.At(r.Plan.PeriodStart(p+1) - 1)
			for id := range r.Plan.Enrolled() {
				if id != 39 && (p < 10 || !slices.Contains(tc.longSilent, id)) && (p < last-5 || id != 20) {
					r.LogIn(id/10, r.Entries(parttest.Reading(roster.SensorID(id), p))...)
				}
			}
		}
		if got := slices.Sorted(slices.Values(r.watcher.bystanders(r.watcher.layout.Subregion(2), r.Now()))); !slices.Equal(got, tc.want) {
			t.Errorf("%s: they are %v, not %v", name, got, tc.want)
		}
	}
}
