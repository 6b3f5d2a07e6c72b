package simulated

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// diary is a lone sensor's port, and its truth by the second.
type diary struct {
	station transceiver.Station
	wake    roster.Time
	entries []string
}

func (d *diary) Transmit(transceiver.Frame) {}
func (d *diary) WakeAt(t roster.Time)       { d.wake = t }

func (d *diary) Port(transceiver.Addr) transceiver.Port   { return d }
func (d *diary) UseFlash(transceiver.Addr, time.Duration) {}
func (d *diary) SetCut(transceiver.Addr, radiosim.Cut)    {}
func (d *diary) Detach(transceiver.Addr)                  { d.station, d.wake = nil, roster.Never }

func (d *diary) Attach(now roster.Time, addr transceiver.Addr, s transceiver.Station) {
	if addr != transceiver.OfSensor(0) {
		d.entries = append(d.entries, "a spare that is never enrolled is on the air")
	}
	d.station, d.wake = s, now
}

func (d *diary) Record(e truth.Event) {
	d.entries = append(d.entries, fmt.Sprint(int64(e.When())/1000, " ", e.Event, " ", e.What))
}

// live runs sensor 0, which measures at the start of each period, from a given time to 200 s.
func live(t *testing.T, from time.Duration) []string {
	sc, err := scenario.Parse("fate", []byte(`
layout: {subregions: 2}
faults:
  - {what: strand, who: sensor 0, at: 10s, for: 30s}
  - {what: kill, who: sensor 0, at: 50s, for: 50s}
  - {what: restart, who: sensor 0, at: 130s}
  - {what: retire, who: sensor 0, at: 160s}`))
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := sc.Plan(0)
	d := &diary{wake: roster.Never}
	w, err := New(sc, plan, d)
	if err != nil {
		t.Fatal(err)
	}
	sensors := w.Sensors([]roster.SensorID{0, roster.SensorID(plan.Enrolled())}, func(id roster.SensorID) keys.Sensor {
		return keys.Authority{}.Sensor(plan, id)
	}, ChipsInMemory(), d)
	sensors.Start(roster.Time(from))
	for min(d.wake, sensors.Due()) < roster.Time(200*time.Second) {
		if sensors.Due() <= d.wake {
			sensors.Tick(sensors.Due())
		} else {
			d.station.Wake(d.wake)
		}
	}
	return d.entries
}

func TestASensorMeasuresWhileStrandedButNotWhileDead(t *testing.T) {
	want := []string{
		"0 produced ", "10 fault stranded", "30 produced ", "40 repair stranded", "50 fault dead", "100 repair dead",
		"120 produced ", "130 fault reboot", "130 repair reboot", "150 produced ", "160 fault dead",
	}
	if got := live(t, 0); !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestARestartedProcessFindsItsSensorAsItWas(t *testing.T) {
	want := []string{"70 repair ", "70 fault dead", "100 repair dead", "120 produced "}
	if got := live(t, 70*time.Second); !slices.Equal(got[:len(want)], want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}
