package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

// The boil begins in the outage, so each rule is first met by bands that have no place.
func TestADangersKMNarrowOnceItsReadingsHavePlaces(t *testing.T) {
	t.Parallel()
	s := calmStory(t, `layout: {subregions: 6, sensors: 60, length: 150}
queries: {rate: 0, watch: 0, census: 0}
danger: [{above: 80, share: 0.25, count: 6, within: 20, level: warning}, {above: 110, share: 0.25, count: 6, within: 20, level: action}]
faults: [{what: kill, who: storage 0-3, at: 1m, for: 6m}]
values: {boils: [{km: 0.22, width: 30, lift: 90, at: 2m}]}`)
	if a := s.danger(6*time.Minute + 50*time.Second); a.KM.To-a.KM.From < 0.14 || len(a.Rules) != 2 {
		t.Fatalf("in the outage, %v are met at km %v", a.Rules, a.KM)
	}
	for _, a := range s.asking(9*time.Minute, api.Danger) { // an ask about the outage shows its own km until it is answered
		s.ActOnAlarm(a.ID, api.VerbAck)
	}
	if a := s.danger(10 * time.Minute); !a.KM.Contains(0.22) || a.KM.To-a.KM.From > 0.06 || len(a.Rules) != 2 {
		t.Errorf("three minutes after the repair, %v are met at km %v", a.Rules, a.KM)
	}
}
