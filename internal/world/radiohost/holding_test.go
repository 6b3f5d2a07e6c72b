package radiohost

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

func TestOnlyWhatAGatewayCanDoWithoutIsHeld(t *testing.T) {
	began := clock() / 1e6 * 1e6
	plan := must(roster.NewPlan(roster.DefaultConfig(began, 2)))
	var gauge roster.SensorID
	for plan.Kind(gauge) != roster.Pressure {
		gauge++
	}
	usual := plan.Scale(gauge).Normal.Min
	hears := func(h report.Header) func(*gatewayPost, roster.Time) {
		h.Sensor = gauge
		encoded := (&report.Report{Header: h}).Encode(plan, keys.NewMAC(keys.Secret{}))
		return func(g *gatewayPost, now roster.Time) {
			g.Hear(now, transceiver.Frame{Payload: routing.Parcel{Encoded: encoded}.Frames(0)[0]})
		}
	}
	outcome := func(acknowledged bool, sinceLast time.Duration) func(*gatewayPost, roster.Time) {
		return func(g *gatewayPost, now roster.Time) {
			g.ackedAt = now.Add(-sinceLast)
			g.Sent(now, transceiver.Frame{}, acknowledged)
		}
	}
	ordinary := hears(report.Header{HasReading: true, Value: usual})
	for name, tc := range map[string]struct {
		event func(*gatewayPost, roster.Time)
		goes  time.Duration
	}{
		"an ordinary reading": {ordinary, holdFor},
		"one of many acks":    {outcome(true, tick), holdFor},
		"an alarming reading": {hears(report.Header{HasReading: true, Value: plan.Scale(gauge).Normal.Max + 1}), 2 * tick},
		"a resend":            {hears(report.Header{HasReading: true, Value: usual, Attempt: 1}), 2 * tick},
		"a courier's digests": {hears(report.Header{}), 2 * tick},
		"a hail's ack":        {outcome(true, roster.ContactLimit/2), 2 * tick},
		"a failure":           {outcome(false, tick), 2 * tick},
	} {
		r := &radio{RadioOptions: RadioOptions{Layout: Layout{Plan: plan}}}
		c := &caller{outbox: outbox{conn: nowhere{}}, radio: r}
		g := &gatewayPost{remote: remote{c, transceiver.OfStorage(0)}, sentAt: began}
		ordinary(g, began)
		var went time.Duration
		for len(c.packet) == 0 && went < time.Minute {
			if went += tick; went == 2*tick {
				tc.event(g, began.Add(went))
			}
			r.release(began.Add(went))
		}
		var held []time.Duration
		err := decode(c.packet[packetHeader:], func(rec *record) error { held = append(held, time.Duration(rec.at)); return nil })
		if want := []time.Duration{tc.goes, tc.goes - 2*tick}; err != nil || !slices.Equal(held, want) {
			t.Errorf("%s, after an ordinary reading: they are held for %v, want %v (%v)", name, held, want, err)
		}
	}
}
