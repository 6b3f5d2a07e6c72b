package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// wetGateway has a boil over storage 1, whose water swallows a share of the reports that set out from it.
func wetGateway(t *testing.T, share float64, more string) story {
	sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: storm
layout: {subregions: 3}
queries: {rate: 0, watch: 0, census: 0}
radio: {flood_report_loss: %v}
values: {boils: [{km: 0.75, width: 100, lift: 60, at: 3m}]}
%s`, share, more))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

func TestWaterThatSwallowsReportsAtAGatewayAccusesNobody(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.3, 0.6} {
		s := wetGateway(t, share, "")
		if accused := s.alarmsAt(10*time.Minute, api.Misbehaviour); len(accused) > 0 {
			t.Errorf("with %v swallowed: %s", share, accused[0].Reason)
		}
		s.danger(10 * time.Minute)
	}
}

func TestAPrimaryThatDropsUnderSuchWaterIsStillNamed(t *testing.T) {
	t.Parallel()
	s := wetGateway(t, 0.3, "attackers: [{kind: drop-before-ack, subregions: 1, at: 4m}]")
	if accused := s.alarmsAt(7*time.Minute, api.Misbehaviour); len(accused) != 1 || !slices.Contains(accused[0].Suspects, "storage 1") {
		t.Errorf("the alarms are %+v", accused)
	}
}

// The notes about a reading come with later reports, when its sensor may be on dry ground.
func TestSensorsThatWalkOutOfSuchWaterAccuseNobody(t *testing.T) {
	t.Parallel()
	s := wetGateway(t, 0.6, "seed: 7\ndeployment: {replicas: 1}")
	if accused := s.alarmsAt(20*time.Minute, api.Misbehaviour); len(accused) > 0 {
		t.Error(accused[0].Reason)
	}
}
