package routing

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/transceiver"
)

func TestASensorThatStraysFromItsCourseSaysSoWhileHopsFailOrRelaysAreBusy(t *testing.T) {
	for name, c := range map[string]struct {
		topSpeed, strays float64
		fails            bool
		neighboursLoad   uint8
		beacons          int
	}{
		"strayed":               {5, 14, true, 0, 1},
		"on course":             {5, 2, true, 0, 0},
		"hops succeed":          {5, 14, false, 100, 0},
		"slow":                  {1.5, 14, true, 0, 0},
		"beside a busy relay":   {5, 14, false, 150, 1},
		"on course beside that": {5, 2, false, 150, 0},
		"slow, and beside that": {1.5, 14, false, 150, 0},
	} {
		r := newRelay(t)
		r.plan.TopSpeed = c.topSpeed
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}, Load: c.neighboursLoad})
		r.Broadcast(r.now, Beacon{})
		r.sent, r.x = nil, r.x+c.strays
		if c.fails {
			r.faded.add(r.now, 1)
		}
		for end := r.now.Add(r.plan.Period); r.Due() < end; {
			r.Wake(r.Due())
		}
		if len(r.sent) != c.beacons {
			t.Errorf("%s: %d beacons, want %d", name, len(r.sent), c.beacons)
		}
	}
}

// Relay 1 seems a little nearer to storage than relay 2, which stands still.
func TestAmongFastSensorsAReportTakesTheRelayWhosePlaceIsSurest(t *testing.T) {
	for name, c := range map[string]struct {
		speed         float64
		age           time.Duration
		missed, heard bool
		want          transceiver.Addr
	}{
		"it stands still too":           {0, 10 * time.Second, false, false, 1},
		"it is about to leave":          {5, 0, false, false, 2},
		"it has gone far, by reckoning": {-4, 15 * time.Second, false, false, 2},
		"it did not answer":             {0, 10 * time.Second, true, false, 2},
		"it has told its course since":  {0, 10 * time.Second, true, true, 1},
	} {
		r := newRelay(t)
		r.plan.TopSpeed, r.spread = 5, false
		r.Learn(r.now.Add(-c.age), 1, &Beacon{Fix: transceiver.Fix{X: r.x + 36 - c.speed*c.age.Seconds(), Y: 30, VX: c.speed}})
		r.Learn(r.now, 2, &Beacon{Fix: transceiver.Fix{X: r.x + 32, Y: 30}})
		if c.missed {
			r.Sent(r.now, transceiver.Frame{To: 1, Payload: []byte{noticeLead}, Airtime: time.Millisecond}, false)
		}
		if c.heard {
			r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 36, Y: 30}})
		}
		if got, _ := r.nextHop(r.now, &job{header: report.Header{Subregion: 40}, destination: 40}); got != c.want {
			t.Errorf("%s: took relay %d, want %d", name, got, c.want)
		}
	}
}
