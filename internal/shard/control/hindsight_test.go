package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

// lookFor judges subregion 2 once a second, and returns its danger alarms.
func (r *rig) lookFor(d time.Duration) (alarms []api.Alarm) {
	for range d / time.Second {
		r.after(time.Second)
		r.look()
	}
	return alarm.Group(r.sub.alarms.Episodes())
}

// logReadings logs one value for some of subregion 2's sensors, in one period.
func (r *rig) logReadings(p roster.Period, value roster.Value, ids ...roster.SensorID) {
	for _, id := range ids {
		rep := readingOf(id, p)
		rep.Value = value
		r.log(rep)
	}
}

func TestALateReadingIsJudgedEvenIfTheProcessStopsFirst(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(5 * time.Second)
	r.logReadings(10, 1000, 21)
	stopped := r.now()
	r.stopAndStart()
	r.at(stopped)
	alarms, taken := r.lookFor(5*time.Second), r.Plan.TimeOf(readingOf(21, 10).Slot).Stamp()
	if len(alarms) != 1 || !alarms[0].Late || alarms[0].During.From < taken || alarms[0].During.To >= taken+20_000 {
		t.Errorf("for a reading of %v: %+v", taken, alarms)
	}
}

func TestTheSensorsTellThePresentWhenEveryClockIsSlow(t *testing.T) {
	for sensors, want := range map[int]int{3: 0, 4: 1} {
		r := newFloodRig(t)
		ahead := r.Plan.PeriodAt(r.now().Add(30 * time.Minute))
		r.logReadings(ahead-1, 1000, 21)
		r.logReadings(ahead, 500, []roster.SensorID{21, 22, 23, 24}[:sensors]...)
		if alarms := r.lookFor(time.Second); len(alarms) != want {
			t.Errorf("with %d of 10 sensors ahead: %+v", sensors, alarms)
		}
	}
}
