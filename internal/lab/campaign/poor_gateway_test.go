package campaign

import (
	"fmt"
	"testing"
)

// A lone gateway stands at the poor site, and is then no worse than a dead one. Of two, the other must answer.
func TestTheSoundSitesGatewayAnswersWhileTheOtherSiteIsPoor(t *testing.T) {
	for _, gateways := range []int{1, 2} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			t.Parallel()
			o := tried(t, fmt.Sprintf(`seed: 41000029
layout: {subregions: 8, sensors: 30, length: 150}
mobility: {roam: 60}
deployment: {shard_size: 2, gateways: %d, sites: {between: {round_trip: 80ms}}}
queries: {rate: 0.5, watch: 2}
faults: [{what: degrade, who: site 0, at: 112s, for: 26s, round_trip: 470ms, loss: 0.03, mbits: 0.016}]`, gateways))
			if len(o.Violations) > 0 {
				t.Fatal(o.Violations)
			}
			if gateways == 2 && (o.Verdict.PartsBesidePoorSite < 100 || o.Verdict.UnavailableBesidePoorSite > 0) {
				t.Errorf("the sound site answered for %d parts, of which %d were unavailable", o.Verdict.PartsBesidePoorSite, o.Verdict.UnavailableBesidePoorSite)
			}
		})
	}
}
