package campaign

import "testing"

// The nodes wake to four sendings of each reading. Control has 1.2 times the CPU that the flood needs.
func TestAFloodRecoversFromALongStallOfAllStorage(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 930299
layout: {subregions: 6}
values: {floods: [{subregions: 0-5, share: 0.95, at: 5s, rise: 10s}]}
cpu: {control: 0.015}
queries: {rate: 0.3, max_window: 9m}
faults: [{what: pause, who: storage 0-5, at: 60s, for: 45s}]`)
	if len(o.Violations) > 0 || o.Receipts == 0 {
		t.Error(o)
	}
}
