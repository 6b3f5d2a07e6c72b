package radiohost

import (
	"sync"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

type noEvents struct{ SensorEvents }

func TestSensorsFindTheirRadiosCongestedOnlyWhileTheirZoneStaysBehind(t *testing.T) {
	for name, tc := range map[string]struct {
		lag, lasts time.Duration
		congested  bool
	}{
		"a busy machine":        {MostLag, time.Minute, false},
		"the end of a pause":    {time.Minute, spell, false},
		"an overloaded machine": {3 * MostLag, time.Minute, true},
	} {
		r := &radio{lag: newLagHistogram()}
		c := &caller{outbox: outbox{conn: nowhere{}}, radio: r}
		h := newStations(new(sync.Mutex), []transceiver.Addr{3})
		h.events, h.now = noEvents{}, roster.Time(time.Hour)
		run := func(length, lag time.Duration) (ever bool) {
			for range length / tick {
				h.now = h.now.Add(tick)
				r.noteLag(h.now, lag, 1)
				if c.warn(h.now); len(c.packet) > 0 {
					if err := decode(c.packet[packetHeader:], h.obey); err != nil {
						t.Fatal(err)
					}
					c.flush()
				}
				ever = ever || h.ports[0].Congested()
			}
			return ever
		}
		if run(time.Minute+spell/2, tick) {
			t.Errorf("%s: congested beforehand", name)
		}
		run(tc.lasts, tc.lag)
		if got := run(congestionLasts+2*spell, tick); got != tc.congested {
			t.Errorf("%s: congested is %v", name, got)
		}
		if run(time.Minute, tick) {
			t.Errorf("%s: still congested afterwards", name)
		}
	}
}
