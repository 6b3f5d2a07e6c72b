package simulated

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/scenario"
)

// outgoing is a diary that keeps the frames too.
type outgoing struct {
	diary
	frames []transceiver.Frame
}

func (o *outgoing) Transmit(f transceiver.Frame)           { o.frames = append(o.frames, f) }
func (o *outgoing) Port(transceiver.Addr) transceiver.Port { return o }

// lacksReceipts reports whether a sensor says of any reading that it lacks a receipt. Each of its reports gets one under each
// of some generations of storage 0's key: the first up to 100 s, when the sensor reboots, and the second from then on.
func lacksReceipts(t *testing.T, before, after []int, newProcess bool) (lacks bool) {
	sc, err := scenario.Parse("reboot", []byte("layout: {subregions: 3, length: 40}\nmobility: {roam: 10}\nfaults: [{what: restart, who: sensor 0, at: 100s}]"))
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := sc.Plan(0)
	authority, root := keys.Authority{}, keys.RootOf([]byte("ca"))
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
		now, generations := o.wake, before
		if now >= roster.Time(100*time.Second) {
			generations = after
		}
		for o.station.Wake(now); len(o.frames) > 0; o.frames = o.frames[1:] {
			encoded, _ := routing.ReportStart(o.frames[0].Payload)
			r, err := report.Parse(plan, encoded)
			if err != nil {
				continue
			}
			id := report.IDOf(encoded)
			lacks = lacks || len(r.Earlier) > 0
			for _, generation := range generations {
				tag := id.Share(root.Storage(authority, plan, 0, generation).Ring().For(0)) ^ id.Share(authority.Storage(1).Ring().For(0))
				o.station.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(0),
					Payload: routing.Receipts{Stubs: []routing.Stub{{Ref: routing.RefOf(id), Tag: tag}}}.Encode()})
			}
		}
	}
	return lacks
}

// Storage 0 has been rekeyed, and then its backup captured. After the reboot, only the thief answers.
func TestARebootedSensorStillRefusesAReplacedKey(t *testing.T) {
	for _, newProcess := range []bool{false, true} {
		if lacksReceipts(t, []int{1}, []int{1}, newProcess) {
			t.Errorf("it takes no receipt under the present key; in a new process: %v", newProcess)
		}
		if !lacksReceipts(t, []int{1}, []int{0}, newProcess) {
			t.Errorf("it drops its readings for receipts under the replaced key; in a new process: %v", newProcess)
		}
	}
}

func TestASensorLearnsOfARekeyThoughTheThiefAlwaysAnswersFirst(t *testing.T) {
	if !lacksReceipts(t, []int{0, 1}, []int{0}, false) {
		t.Error("it drops its readings for receipts under the replaced key")
	}
}

// Storage 0 has been rekeyed, and is not back yet. The thief has its old key, and a backup's.
func TestKnownIssueASensorTakesAReplacedKeyUntilItHasSeenTheNewOne(t *testing.T) {
	known.IssueIf(t, !lacksReceipts(t, []int{0}, []int{0}, false), "it drops its readings for the thief's receipts")
}
