package simulated

import (
	"testing"
	"time"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/scenario"
)

// outgoing is a diary that keeps the frames too.
type outgoing struct {
	diary
	frames []transceiver.Frame
}

func (o *outgoing) Transmit(f transceiver.Frame)           { o.frames = append(o.frames, f) }
func (o *outgoing) Port(transceiver.Addr) transceiver.Port { return o }

// Storage 0 has been rekeyed, and then its backup captured. After the reboot, only the thief answers.
func TestARebootedSensorStillRefusesAReplacedKey(t *testing.T) {
	sc, err := scenario.Parse("reboot", []byte("layout: {subregions: 3, length: 40}\nmobility: {roam: 10}\nfaults: [{what: restart, who: sensor 0, at: 100s}]"))
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := sc.Plan(0)
	authority, root := keys.Authority{}, keys.RootOf([]byte("ca"))
	// listed reports whether the sensor says of any reading that it lacks a receipt.
	listed := func(generationAfter int, newProcess bool) (lacks bool) {
		o := &outgoing{}
		w, err := New(sc, plan, nil)
		if err != nil {
			t.Fatal(err)
		}
		own, chips := func(id roster.SensorID) keys.Sensor { return authority.Sensor(plan, id) }, ChipsInMemory()
		sensors := w.Sensors([]roster.SensorID{0}, own, chips, o)
		for sensors.Start(0); o.wake < roster.Time(300*time.Second); {
			if due := sensors.Due(); due <= o.wake && newProcess {
				sensors = w.Sensors([]roster.SensorID{0}, own, chips, o)
				sensors.Start(due)
			} else if due <= o.wake {
				sensors.Tick(due)
			}
			now, generation := o.wake, 1
			if now >= roster.Time(100*time.Second) {
				generation = generationAfter
			}
			for o.station.Wake(now); len(o.frames) > 0; o.frames = o.frames[1:] {
				encoded, _ := routing.ReportStart(o.frames[0].Payload)
				if r, err := report.Parse(plan, encoded); err == nil {
					id := report.IDOf(encoded)
					lacks = lacks || len(r.Earlier) > 0
					tag := id.Share(root.Storage(authority, plan, 0, generation).Ring().For(0)) ^ id.Share(authority.Storage(1).Ring().For(0))
					o.station.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(0),
						Payload: routing.Receipts{Stubs: []routing.Stub{{Ref: routing.RefOf(id), Tag: tag}}}.Encode()})
				}
			}
		}
		return lacks
	}
	for _, newProcess := range []bool{false, true} {
		if listed(1, newProcess) {
			t.Errorf("it takes no receipt under the present key; in a new process: %v", newProcess)
		}
		if !listed(0, newProcess) {
			t.Errorf("it drops its readings for receipts under the replaced key; in a new process: %v", newProcess)
		}
	}
}
