package simulated

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/truth"
)

// listener is a tap on subregion 1, whose sensors are 200 to 399.
type listener struct {
	*tap
	events []string
}

func (l *listener) Record(e truth.Event) {
	l.events = append(l.events, fmt.Sprint(e.Event, " ", e.Sensor, " ", e.Carrier))
}

func listen(t testing.TB) *listener {
	config := roster.DefaultConfig(0, 4)
	config.Encoding = roster.EncodingPlain
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l := new(listener)
	l.tap = newTap(plan, keys.Authority{}, l)
	return l
}

func reading(id roster.SensorID) *report.Report {
	return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id}, Subregion: 1, HasReading: true, Value: 834}}
}

func (l *listener) hear(node int, r *report.Report, signer roster.SensorID) report.ID {
	encoded := r.Encode(l.plan, l.own.For(signer))
	for _, payload := range (routing.Parcel{Encoded: encoded}).Frames(0) {
		l.frame(1, transceiver.OfStorage(node), transceiver.Frame{From: 7, To: transceiver.OfStorage(node), Payload: payload}, false)
	}
	return report.IDOf(encoded)
}

func (l *listener) expect(t *testing.T, events ...string) {
	t.Helper()
	if !slices.Equal(l.events, events) {
		t.Errorf("wrote %q; want %q", l.events, events)
	}
	l.events = nil
}

func TestOnlyTwoAuthenticRecordsOfOtherSensorsAreWitnesses(t *testing.T) {
	l := listen(t)
	genuine := reading(200).Claim(l.plan).Digest(l.own.For(200))
	carry := func(carrier, signer roster.SensorID, d report.Digest) {
		r := reading(carrier)
		r.Block.Plain = []report.Digest{d}
		l.hear(1, r, signer)
	}
	altered := genuine
	altered.Band--
	carry(201, 201, altered)
	carry(201, 202, genuine)
	carry(200, 200, genuine)
	l.expect(t)
	for _, carrier := range []roster.SensorID{201, 201, 202, 203} {
		carry(carrier, carrier, genuine)
	}
	l.expect(t, "witnessed 200 201", "witnessed 200 202")
}

func TestOnlyAReceiptThatTheSensorWouldTakeAcknowledges(t *testing.T) {
	l := listen(t)
	answer := func(node int, id report.ID, sent bool, shares ...int) {
		stub := routing.Stub{Ref: routing.RefOf(id)}
		for _, n := range shares {
			stub.Tag ^= id.Share(l.authority.Storage(n).Ring().For(200))
		}
		l.frame(2, transceiver.OfStorage(node), transceiver.Frame{From: transceiver.OfStorage(node), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()}, sent)
	}
	spoofed, id := l.hear(2, reading(200), 201), l.hear(2, reading(200), 200)
	answer(2, spoofed, true, 1, 2)
	answer(2, id, true, 1)
	answer(2, id, true, 0, 2)
	answer(2, id, true, 1, 3)
	answer(2, id, false, 1, 2)
	l.expect(t)
	// The receipt goes back through the neighbour that heard the report.
	answer(2, id, true, 1, 0)
	answer(2, id, true, 1, 2)
	l.expect(t, "acknowledged 200 0")
}

// FuzzTap plays frames that no key vouches for. None may become truth.
func FuzzTap(f *testing.F) {
	l := listen(f)
	f.Add(routing.Parcel{Encoded: reading(200).Encode(l.plan, keys.NewMAC(keys.Secret{1}))}.Frames(0)[0], routing.Receipts{Stubs: []routing.Stub{{}}}.Encode())
	f.Fuzz(func(t *testing.T, heard, sent []byte) {
		l.frame(1, transceiver.OfStorage(1), transceiver.Frame{Payload: heard}, false)
		l.frame(1, transceiver.OfStorage(1), transceiver.Frame{Payload: sent}, true)
		l.expect(t)
	})
}
