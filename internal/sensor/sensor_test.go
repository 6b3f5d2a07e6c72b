package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/radiosim"
)

// All times here are virtual, and every run is fixed by its seed.

const lag = 18 * time.Second

func atLeast(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(got >= want) {
		t.Errorf("%s: %.5f, want at least %v", what, got, want)
	}
}

func atMost(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(got <= want) {
		t.Errorf("%s: %.5f, want at most %v", what, got, want)
	}
}

func TestReadingsArriveAndAreWitnessedFromTheFirstSecond(t *testing.T) {
	for name, change := range map[string]func(*setup){
		"plain":           func(s *setup) { s.Encoding = roster.EncodingPlain },
		"bitmap":          func(s *setup) { s.Encoding = roster.EncodingBitmap },
		"exception":       func(s *setup) { s.Encoding = roster.EncodingException },
		"tree":            func(s *setup) { s.Routing = roster.RoutingTree },
		"long":            func(s *setup) { s.Length = 1000 },
		"reports lost":    func(s *setup) { s.radio.Loss, s.radio.ReportLoss = 0.05, 0.12 },
		"three-fold":      func(s *setup) { s.Sensors, s.Encoding = []int{600, 200}, roster.EncodingBitmap },
		"running sensors": func(s *setup) { s.TopSpeed, s.mobility.MinSpeed, s.mobility.MaxSpeed = 5, 3, 5 },
	} {
		t.Run(name, func(t *testing.T) {
			eachMAC(t, 3, func(t *testing.T, s setup) {
				change(&s)
				l := newLevee(t, s)
				l.run(4 * time.Minute)
				delivered := 0.999
				if name == "long" { // thin stretches part for seconds at a time
					delivered = ifAsleep(s, 0.99, delivered)
				}
				atLeast(t, "arrived by the watermark", l.share(0, 3*time.Minute, nil, arrivesWithin(lag)), delivered)
				atLeast(t, "two witnesses", l.share(0, 3*time.Minute, nil, twiceWitnessed), 0.98)
				if over := l.air.Figures().OverBudget; over > 0 {
					t.Errorf("the radio had to refuse %d frames over budget", over)
				}
			})
		})
	}
}

func TestBitmapsKeepEightWitnessesCheap(t *testing.T) {
	eachMAC(t, 3, func(t *testing.T, s setup) {
		figures := func(witnesses int) radiosim.Figures {
			s.Witnesses, s.Encoding = witnesses, roster.EncodingBitmap
			l := newLevee(t, s)
			l.run(6 * time.Minute)
			return l.air.Figures()
		}
		none, eight := figures(0), figures(8)
		atMost(t, "bytes against no witnesses", float64(eight.ReceivedBytes)/float64(none.ReceivedBytes), 1.35)
		atMost(t, "energy against no witnesses", none.FirstDeathDays/eight.FirstDeathDays, 1.2)
		atMost(t, "transmit share", eight.Busiest.TransmitShare, ifAsleep(s, 0.005, 0.0025))
		atMost(t, "busiest radio on", eight.RadioOn.Busiest, ifAsleep(s, 0.014, 1))
		atMost(t, "mean radio on", eight.RadioOn.Mean, ifAsleep(s, 0.0125, 1))
	})
}

func TestSameSeedSameFrames(t *testing.T) {
	t.Parallel()
	var counts [2]radiosim.Counts
	for i := range counts {
		l := newLevee(t, storm(2))
		l.run(2 * time.Minute)
		counts[i] = l.air.Figures().Counts
	}
	if counts[0] != counts[1] {
		t.Errorf("two runs differ: %+v", counts)
	}
}

func storedAtAll(_ roster.Time, f *fate) bool { return f.stored != roster.Never }

func TestFailsOverWhileThePrimaryIsOutAndCatchesUpGently(t *testing.T) {
	for name, fault := range map[string]func(l *levee, on bool){
		"off the air": func(l *levee, on bool) {
			l.air.SetCut(transceiver.OfStorage(1), map[bool]radiosim.Cut{true: radiosim.Severed}[on])
		},
		"takes and ignores": func(l *levee, on bool) { l.stores[1].mute = on },
		"skips its backups": func(l *levee, on bool) { l.stores[1].cheat = on },
	} {
		t.Run(name, func(t *testing.T) {
			eachMAC(t, 3, func(t *testing.T, s setup) {
				s.Encoding = roster.EncodingBitmap
				l := newLevee(t, s)
				l.run(time.Minute)
				fault(l, true)
				l.run(5 * time.Minute)
				fault(l, false)
				l.run(20 * time.Minute)
				atLeast(t, "logged by the watermark", l.share(0, 19*time.Minute, nil, arrivesWithin(lag)), 0.999)
				atLeast(t, "with its primary in the end", l.share(0, 5*time.Minute, nil, storedAtAll), 1)
				atMost(t, "transmit share", l.air.Figures().Busiest.TransmitShare, 0.008)
				// No receipt was genuine meanwhile, so no sensor may have stopped at one sending.
				atLeast(t, "sent again", l.share(70*time.Second, 290*time.Second, func(slot roster.Slot) bool { return l.fate(slot).subregion == 1 },
					func(_ roster.Time, f *fate) bool { return f.sendings >= 2 }), 1)
			})
		})
	}
}

func TestKeepsReadingsThroughMoreThanAnHourAlone(t *testing.T) {
	eachMAC(t, 2, func(t *testing.T, s setup) {
		s.Sensors, s.Length, s.mobility.Roam = []int{40, 40}, 100, 80
		l := newLevee(t, s)
		const lonely = roster.SensorID(7)
		l.air.SetCut(transceiver.OfSensor(lonely), radiosim.Severed)
		l.run(70 * time.Minute)
		l.air.SetCut(transceiver.OfSensor(lonely), 0)
		l.run(110 * time.Minute)
		atLeast(t, "stored in the end", l.share(0, 109*time.Minute, func(slot roster.Slot) bool { return slot.Sensor == lonely }, storedAtAll), 1)
	})
}

// tampered is a sensor whose radio passes what it hears through a filter.
type tampered struct {
	transceiver.Station
	hear func(now roster.Time, f transceiver.Frame) bool
}

func (c tampered) Hear(now roster.Time, f transceiver.Frame) {
	if c.hear(now, f) {
		c.Station.Hear(now, f)
	}
}

func TestForgedReceiptsStopNoResend(t *testing.T) {
	eachMAC(t, 2, func(t *testing.T, s setup) {
		var l *levee
		forged := 0
		s.wrap = func(id roster.SensorID, honest transceiver.Station) transceiver.Station {
			if id%25 != 0 {
				return honest
			}
			return tampered{honest, func(_ roster.Time, f transceiver.Frame) bool {
				encoded, ok := routing.ReportStart(f.Payload)
				if ok {
					forged++
					stub := routing.Stub{Ref: routing.RefOf(report.IDOf(encoded)), Custody: forged%2 == 0, Tag: keys.Tag(forged)}
					l.air.Port(transceiver.OfSensor(id)).Transmit(transceiver.Frame{From: f.To, To: f.From, Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
				}
				return !ok
			}}
		}
		s.Encoding = roster.EncodingBitmap
		l = newLevee(t, s)
		l.run(4 * time.Minute)
		atLeast(t, "receipts forged", float64(forged), 100)
		atLeast(t, "arrived by the watermark", l.share(0, 3*time.Minute, nil, arrivesWithin(lag)), 0.999)
	})
}

// A spoiler's neighbours lose their aggregates, but not the records that matter.
func TestSpoilerHidesNoMissingReading(t *testing.T) {
	eachMAC(t, 2, func(t *testing.T, s setup) {
		s.Encoding = roster.EncodingBitmap
		const victim = roster.SensorID(10)
		var l *levee
		s.wrap = func(id roster.SensorID, honest transceiver.Station) transceiver.Station {
			return tampered{honest, func(now roster.Time, f transceiver.Frame) bool {
				if b, err := routing.ParseBeacon(l.plan, now, f); err == nil && b.HasDigest && b.Digest.Sensor%4 == 1 {
					b.Digest.Tag++
					honest.Hear(now, transceiver.Frame{From: f.From, To: f.To, Payload: b.Encode(l.plan)})
					return false
				}
				origin, _, isReport := routing.Identify(f.Payload)
				return !isReport || origin != victim
			}}
		}
		l = newLevee(t, s)
		l.run(5 * time.Minute)
		missing := func(slot roster.Slot) bool { return slot.Sensor == victim && l.fate(slot).arrived == roster.Never }
		atLeast(t, "missing readings witnessed by the watermark", l.share(0, 4*time.Minute, missing, knownWithin(lag)), 1)
	})
}

func TestTightBudgetShedsOrdinaryReadingsFirst(t *testing.T) {
	eachMAC(t, 2, func(t *testing.T, s setup) {
		s.Encoding, s.TransmitBudget = roster.EncodingBitmap, ifAsleep(s, 0.0014, 0.0007)
		isAlarming := func(slot roster.Slot) bool {
			return slot.Sensor%2 == 1 && (int(slot.Sensor/2)+int(slot.Period))%40 == 0
		}
		s.value = func(slot roster.Slot) roster.Value {
			if isAlarming(slot) {
				return alarming
			}
			return ordinary
		}
		l := newLevee(t, s)
		l.run(11 * time.Minute)
		all := l.share(5*time.Minute, 10*time.Minute, nil, arrivesWithin(lag))
		atMost(t, "all readings, so that the budget binds", all, 0.9)
		atLeast(t, "alarming readings", l.share(5*time.Minute, 10*time.Minute, isAlarming, knownWithin(lag)), 0.95)
		atMost(t, "transmit share", l.air.Figures().Busiest.TransmitShare, s.TransmitBudget)
	})
}
