package radiosim

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

// sampleLoss tries the links around a storage node both ways, ten times a second.
// It returns the share lost, and that share just after a loss on the same link
// and during a loss the other way.
func sampleLoss(w *world, subregion int, d time.Duration) (loss, afterLoss, bothWays float64) {
	hub := transceiver.OfStorage(subregion)
	peers := w.near(hub)
	var tries, lost, again, both float64
	previous := make([]bool, len(peers))
	for range d / (100 * time.Millisecond) {
		w.wait(100 * time.Millisecond)
		for i, peer := range peers {
			a, b := &w.line.receivers[w.node(hub).lineIndex], &w.line.receivers[w.node(peer).lineIndex]
			if i%2 == 0 {
				a, b = b, a
			}
			tries++
			faded := w.weather.fade(w.now, a, b, usualFrame) != unfaded
			if faded {
				if lost++; previous[i] {
					again++
				}
				if w.weather.fade(w.now, b, a, usualFrame) != unfaded {
					both++
				}
			}
			previous[i] = faded
		}
	}
	return lost / tries, again / lost, both / lost
}

func TestFrameLossHasItsMeanAndBursts(t *testing.T) {
	for name, c := range map[string]struct{ burstShare, oneWay, afterLoss, bothWays float64 }{
		"independent":    {0, 0, 0.12, 0.12},
		"bursts":         {1, 0, 0.97, 1},
		"one-way bursts": {1, 1, 0.97, 0},
		"mixed":          {0.5, 0.3, 0.52, 0.39},
	} {
		t.Run(name, func(t *testing.T) {
			o := clearSky(t, 2, field.Mobility{}, nil)
			o.Config.Loss, o.Config.BurstShare, o.Config.OneWay = 0.12, c.burstShare, c.oneWay
			loss, afterLoss, bothWays := sampleLoss(newWorld(t, o), 0, time.Hour)
			about(t, "loss", loss, 0.12, 0.008)
			about(t, "loss just after a loss", afterLoss, c.afterLoss, 0.03)
			about(t, "loss during a loss the other way", bothWays, c.bothWays, 0.03)
		})
	}
}

func TestTheFringeRisesFromHalfTheRange(t *testing.T) {
	o := clearSky(t, 2, field.Mobility{}, nil)
	o.Config.Loss, o.Config.Fringe, o.Config.Unevenness, o.Config.BurstShare = 0.1, 0.5, 0, 0
	w := newWorld(t, o)
	for away, further := range map[float64]float64{0.1: 0, 0.5: 0, 0.75: 0.25, 1: 0.5} {
		const tries = 20000
		a, b := &receiver{addr: 1}, &receiver{addr: 2, position: position{x: int32(away * w.plan.Range * perMetre)}}
		lost := 0.0
		for i := range tries {
			if a, b = b, a; w.weather.fade(w.now+roster.Time(i), a, b, usualFrame) != unfaded {
				lost++
			}
		}
		about(t, fmt.Sprint("loss at ", away, " ranges"), lost/tries, 1-0.9*(1-further), 0.012)
	}
}

func TestSquallsAndFloodsAreLocal(t *testing.T) {
	o := clearSky(t, 4, field.Mobility{}, nil)
	o.Config.Loss, o.Config.FloodLoss, o.Config.Unevenness, o.Config.BurstShare = 0.05, 0.2, 0, 0
	o.Config.Squalls = []Squall{{At: 2 * time.Minute, For: time.Minute, First: 2, Last: 2, Loss: 0.5}}
	for subregion, wants := range [][]float64{{0.05, 0.05, 0.05}, {0.25, 0.25, 0.25}, {0.05, 0.5, 0.05}, {0.05, 0.05, 0.05}} {
		w := newWorld(t, o)
		w.wait(time.Minute)
		for _, want := range wants {
			loss, _, _ := sampleLoss(w, subregion, time.Minute)
			about(t, "loss", loss, want, 0.015)
		}
	}
}

func TestReportLossIsEndToEnd(t *testing.T) {
	for _, hops := range []int{1, 6} {
		o := clearSky(t, 2, field.Mobility{}, nil)
		o.Config.ReportLoss = 0.12
		w := newWorld(t, o)
		var path []transceiver.Addr
		for _, s := range w.near(storage) {
			if len(path) < hops && w.distance(s, storage) < w.plan.Range/2 {
				path = append(path, s)
			}
		}
		path = append(path, storage)
		for i := 1; i < hops; i++ {
			w.at[path[i]].onHear = func(f transceiver.Frame) { w.send(path[i], path[i+1], f.Payload) }
		}
		const reports = 20000
		for i := range reports {
			w.send(path[0], path[1], testReport(path[0], i))
			w.wait(500 * time.Millisecond)
		}
		about(t, "report loss", 1-float64(len(w.at[storage].heard))/reports, 0.12, 0.012)
		if f := w.Figures(); f.Unacknowledged > 0 || hops > 1 && len(w.at[path[1]].heard) == reports {
			t.Errorf("reports must vanish unnoticed, and all along the path: %+v", f.Counts)
		}
	}
}

func TestOnlyFramesLongerThanUsualAreLostMoreOften(t *testing.T) {
	o := clearSky(t, 2, field.Mobility{}, nil)
	o.Config.Loss, o.Config.Unevenness, o.Config.BurstShare, o.Config.Retries = 0.2, 0, 0, 0
	const headers, frames = transceiver.PHYHeader + transceiver.MACHeader, 8000
	for payload, want := range map[int]float64{1: 0.2, usualFrame - headers: 0.2, transceiver.MaxPayload: 0.354} {
		w := newWorld(t, o)
		for range frames {
			w.send(w.near(storage)[0], storage, make([]byte, payload))
			w.wait(time.Second)
		}
		about(t, fmt.Sprint("loss of ", payload, " bytes"), 1-float64(len(w.at[storage].heard))/frames, want, 0.015)
	}
}
