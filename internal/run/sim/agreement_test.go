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

func TestAWideOutageIsNoFaultOfClocksOrDisks(t *testing.T) {
	for name, settings := range map[string]string{
		"too few nodes confirm the settings": "protocol: {seal_after: 2m}\nfaults: [{what: power-loss, who: storage 1-2, at: 1m, for: 12m}]",
		"most nodes come back at once":       "deployment: {backhaul: cellular}\nprotocol: {seal_after: 1m}\nfaults: [{what: power-loss, who: storage 1-3, at: 1m, for: 12m}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := small(t, settings)
			sc.Layout.Sensors, sc.Layout.Length = 20, 100
			s := tellWith(t, sc, sim.Options{})
			outage := sc.Faults[0]
			s.runUntil(outage.At + outage.For + 3*time.Minute)
			o, _ := s.Observe(0)
			kinds := map[api.AlarmKind]bool{}
			for _, a := range o.Alarms {
				kinds[a.Kind] = true
			}
			if !kinds[api.NodeDown] || kinds[api.Clock] || kinds[api.Disk] {
				t.Errorf("the alarms are %+v", o.Alarms)
			}
		})
	}
}

// Each node has a node-down alarm, but none is out: all of them confirm the settings, and the sensors confirm no time.
func TestNodesThatHearNoSensorExcuseNoLackOfAgreement(t *testing.T) {
	t.Parallel()
	sc := small(t, "protocol: {retention: 3m}\nfaults: [{what: cut, who: storage 0-3, from: radio, at: 30s, for: 6m}]")
	sc.Layout.Sensors, sc.Layout.Length = 20, 100
	s := tellWith(t, sc, sim.Options{})
	s.runUntil(6 * time.Minute)
	if o, _ := s.Observe(0); !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Clock }) {
		t.Errorf("the alarms are %+v", o.Alarms)
	}
}

// A process that lacks most of its nodes is never settled.
func TestReadingsThatCannotExpireAlarmWithMostNodesOut(t *testing.T) {
	const mostCut, allCut = "{what: cut, who: storage 0-4, from: backhaul, at: 2m}", "{what: cut, who: storage 0-5, from: backhaul, at: 2m}"
	for name, k := range map[string]struct {
		replicas int
		faults   string
	}{
		"most are cut off":        {2, mostCut},
		"most are dead":           {2, "{what: power-loss, who: storage 1-5, at: 2m}"},
		"all are cut off":         {2, allCut},
		"from a lone replica":     {1, allCut},
		"and the twin is dead":    {2, allCut + ", {what: power-loss, who: control 1, at: 2m}"},
		"and the process reboots": {1, allCut + ", {what: power-loss, who: control 0, at: 2m10s, for: 10s}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, "extends: calm\nlayout: {subregions: 6, sensors: 20, length: 100}\nqueries: {rate: 0, watch: 0, census: 0}\n"+
				"protocol: {retention: 3m}\ndeployment: {replicas: %d}\nfaults: [%s]", k.replicas, k.faults))
			if err != nil {
				t.Fatal(err)
			}
			s := tellWith(t, sc, sim.Options{})
			s.runUntil(5 * time.Minute)
			if o, _ := s.Observe(0); !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Clock && a.Closed == nil }) {
				t.Errorf("the alarms are %+v", o.Alarms)
			}
		})
	}
}
