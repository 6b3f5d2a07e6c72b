package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// alarmingEvery makes one pressure reading in n alarming, and returns which.
func alarmingEvery(s *setup, n int) func(roster.Slot) bool {
	is := func(slot roster.Slot) bool {
		return slot.Sensor%2 == 1 && (int(slot.Sensor/2)+int(slot.Period))%n == 0
	}
	s.value = func(slot roster.Slot) roster.Value {
		if is(slot) {
			return alarming
		}
		return ordinary
	}
	return is
}

func TestAlarmsSurfaceAtOnceThoughATenthOfRelaysDropThem(t *testing.T) {
	eachMAC(t, 3, func(t *testing.T, s setup) {
		s.radio.Loss, s.radio.ReportLoss = 0.05, 0.12
		isAlarming := alarmingEvery(&s, 10)
		var l *levee
		dropped := map[roster.Slot]bool{}
		s.wrap = func(id roster.SensorID, honest transceiver.Station) transceiver.Station {
			if id%10 != 1 {
				return honest
			}
			return tampered{honest, func(now roster.Time, f transceiver.Frame) bool {
				if b, err := routing.ParseBeacon(l.plan, now, f); err == nil {
					return !isAlarming(b.Digest.Slot)
				}
				encoded, _ := routing.ReportStart(f.Payload)
				h, err := report.ParseHeader(l.plan, encoded)
				if err == nil && h.Alarming(l.plan) {
					dropped[h.Slot] = true
				}
				return err != nil || h.HasReading && !h.Alarming(l.plan)
			}}
		}
		l = newLevee(t, s)
		l.run(11 * time.Minute)
		wasDropped := func(slot roster.Slot) bool { return dropped[slot] }
		atLeast(t, "readings dropped", float64(len(dropped)), 100)
		// Nearly half of all sendings are lost here, so the bound allows a second round.
		atLeast(t, "all, at once", l.share(0, 10*time.Minute, isAlarming, knownWithin(ifAsleep(s, 3*time.Second, time.Second))), 0.98)
		atLeast(t, "dropped, in 5 s", l.share(0, 10*time.Minute, wasDropped, knownWithin(5*time.Second)), 0.99)
		atLeast(t, "dropped, as rows by the watermark", l.share(0, 10*time.Minute, wasDropped, arrivesWithin(lag)), 0.99)
	})
}

func TestAlarmsSurfaceInSecondsWhileThePrimaryIsDown(t *testing.T) {
	eachMAC(t, 3, func(t *testing.T, s setup) {
		isAlarming := alarmingEvery(&s, 10)
		l := newLevee(t, s)
		l.air.Detach(transceiver.OfStorage(1))
		l.run(6 * time.Minute)
		atLeast(t, "in 5 s", l.share(0, 5*time.Minute, isAlarming, knownWithin(5*time.Second)), 0.99)
	})
}

func TestAFloodOfAlarmsDoesNotJamTheAir(t *testing.T) {
	eachMAC(t, 3, func(t *testing.T, s setup) {
		isAlarming := alarmingEvery(&s, 1)
		l := newLevee(t, s)
		l.run(7 * time.Minute)
		atLeast(t, "alarming, at once", l.share(0, 6*time.Minute, isAlarming, knownWithin(ifAsleep(s, 1500*time.Millisecond, time.Second))), 0.99)
		atLeast(t, "all, by the watermark", l.share(0, 6*time.Minute, nil, arrivesWithin(lag)), 0.999)
		atMost(t, "transmit share", l.air.Figures().Busiest.TransmitShare, 0.007)
	})
}
