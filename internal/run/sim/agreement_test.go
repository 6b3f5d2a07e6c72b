package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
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
