package campaign

import "testing"

// The nodes have learnt a round trip of half a minute, which must not outlast the link's queue.
func TestAnEmptyLoneReplicaListsActionsSoonAfterItsLinkIsMended(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 77120025
layout: {subregions: 8, sensors: 60, length: 300}
deployment: {backhaul: cellular}
values: {floods: [{subregions: 6-7, share: 0.8}]}
attackers: [{kind: rewrite-log, subregions: 6, at: 27s, for: 30s}]
queries: {rate: 0.5}
faults:
- {what: kill, who: control 1, at: 36s, for: 264s}
- {what: degrade, who: site 0, at: 106s, for: 128s, round_trip: 769ms, loss: 0.1, mbits: 0.016}
- {what: wipe, who: control 0, at: 108s, for: 1s}`)
	if len(o.Violations) > 0 {
		t.Error(o.Violations)
	}
}
