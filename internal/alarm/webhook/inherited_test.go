package webhook

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestAProcessThatLostItsDiskTakesBackWhatItMayHaveSaid(t *testing.T) {
	const minute = api.Time(60_000)
	for _, c := range []struct {
		truth, belief string
		began         api.Time
		want          string
	}{
		{"a:opened a:closed", "a:opened a:eased", minute, "a closed"},
		{"a:opened a:spread", "a:opened a:closed", minute, "a opened"},
		{"a:opened a:grew", "a:opened a:acknowledged", minute, "a opened"},
		{"a:opened b:opened a:merged+b", "a:opened; b:opened b:eased", minute, "a merged, a opened"},
		{"a:opened a:spread+b", "b:opened", minute, "a merged, a opened"},
		{"a:opened a:closed", "a:opened a:closed", 61 * minute, ""},
		{"a:opened", "", 1, ""}, // too new to have been told
	} {
		for _, rolledBack := range []bool{false, true} {
			onDuty(t, func(d *duty, replicas [2]*replica) {
				wiped := &replica{receiver{delivered: map[string]bool{}}, map[string][]byte{}, c.began}
				if d.hear(replicas[1], c.truth); rolledBack {
					wiped.delivered, wiped.notes = maps.Clone(replicas[1].delivered), maps.Clone(replicas[1].notes)
				}
				d.hear(replicas[0], c.belief)
				d.events = nil
				for range 2 {
					d.hear(wiped, c.truth)
				}
				want := map[string]string{}
				for _, n := range slices.Concat(storiesOf(c.truth)...) {
					note(want, &n)
				}
				if got := strings.Join(d.events, ", "); got != c.want || !maps.Equal(d.last, want) {
					d.Errorf("from %q to %q, the receiver hears %q, and takes %v for open", c.belief, c.truth, got, d.last)
				}
			})
		}
	}
}
