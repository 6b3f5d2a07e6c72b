package detect

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// couriered returns a courier's report, which has no reading.
func couriered(id roster.SensorID, attempt uint8) *report.Report {
	r := reading(id, 0, false, attempt)
	r.HasReading = false
	return r
}

// noteOfCourier returns the report in which a courier notes that it sent one, so long after gauge's reading.
func (k desk) noteOfCourier(id roster.SensorID, late time.Duration, x uint8) *report.Report {
	r := reading(id, 1, false, 0)
	slot := roster.Slot{Sensor: id, Period: present}
	since := k.plan.TimeOf(roster.Slot{Sensor: gauge, Period: present}).Add(late).Sub(k.plan.TimeOf(slot))
	if since < 0 {
		slot.Period, since = present-1, since+k.plan.Period
	}
	r.HasReading, r.X = false, x
	r.Trail.Notes = []report.Note{{Slot: slot, Courier: true, Eighth: uint8(8 * since / k.plan.Period), To: relay0}}
	return r
}

// Each sensor that is heard owes the next period's sending, which counts as plain and lost until it arrives.
func TestTheCensusCountsEachFirstSendingOnce(t *testing.T) {
	type counts = [classes]sample
	alarm := reading(gauge, 0, true, 0)
	for name, tc := range map[string]struct {
		story func(desk)
		want  counts
	}{
		"an arrival":       {func(k desk) { k.take(reading(gauge, 1, true, 0)) }, counts{plain: {1, 1}, alarming: {1, 0}}},
		"a resend":         {func(k desk) { k.take(reading(gauge, 1, true, 1)) }, counts{plain: {1, 1}, alarming: {1, 1}}},
		"a repeat":         {func(k desk) { k.take(alarm) }, counts{plain: {1, 1}}},
		"a witness's word": {func(k desk) { k.take(reading(first, 1, false, 0), reading(gauge, 1, true, 0)) }, counts{plain: {1, 1}, alarming: {1, 1}}},
		"a calm witness":   {func(k desk) { k.take(reading(first, 1, false, 0), reading(gauge, 1, false, 0)) }, counts{plain: {2, 2}}},
		"a stranger":       {func(k desk) { k.take(reading(first, 1, false, 0), reading(gauge+2, 1, true, 0)) }, counts{plain: {2, 2}}},
		"a report that tells of an alarm": {func(k desk) {
			r := reading(gauge, 1, false, 0)
			r.Earlier = []report.Claim{alarm.Claim(k.plan)}
			k.take(r)
		}, counts{plain: {1, 1}, witnessing: {1, 0}}},
		"an older reading": {func(k desk) {
			k.take(reading(gauge, 1, false, 1))
			k.take(alarm)
		}, counts{plain: {2, 2}}},
		"a missed period": {func(k desk) { k.take(reading(gauge, 2, true, 0)) }, counts{plain: {2, 2}}},
		"a report ahead of its time": {func(k desk) {
			k.detector.Report(k.now, watched, reading(gauge, 3, true, 0), nil, nil)
		}, counts{plain: {1, 1}}},
		"another shard's log and subregion": {func(k desk) {
			r := reading(gauge, 1, true, 0)
			k.detector.Report(k.now, 9, r, nil, nil)
			r.Subregion = 9
			k.take(r)
			k.take(couriered(first, 0), r)
		}, counts{plain: {1, 1}}},
		"an erratic sensor": {func(k desk) {
			k.detector.sensors.Get(gauge).misses = 10
			k.take(reading(gauge, 1, false, 0))
			k.take(reading(gauge, 2, true, 1))
			k.take(reading(gauge, 3, false, 1))
		}, counts{plain: {1, 0}, erraticAlarming: {1, 1}, erraticOrdinary: {2, 2}}},
		"a courier's resends": {func(k desk) {
			k.take(couriered(first, 1), alarm)
			k.take(couriered(first, 2), alarm)
		}, counts{plain: {1, 1}, courier: {1, 1}}},
		"a courier's first sending comes last": {func(k desk) {
			k.take(couriered(first, 1), alarm)
			k.take(couriered(first, 0), alarm)
		}, counts{plain: {1, 1}, courier: {1, 0}}},
		"a courier of more readings than an honest one": {func(k desk) {
			for n := range roster.SensorID(8) {
				k.take(couriered(first, 0), reading(gauge+2*n, 0, true, 0))
			}
		}, counts{plain: {1, 1}, courier: {6, 0}}},
		"couriers of nothing alarming, of two readings, and from next door": {func(k desk) {
			k.take(couriered(first, 0), reading(gauge, 0, false, 0))
			k.take(couriered(first+2, 0), alarm, alarm)
			r := couriered(first+4, 0)
			r.Subregion = watched + 1
			k.take(r, alarm)
			if k.detector.traceOf[traceID{r.Slot, true}].home != nil {
				k.t.Error("a courier next door is traced")
			}
		}, counts{plain: {1, 1}}},
		"a courier's report read late": {func(k desk) {
			k.now = k.now.Add(3 * time.Minute)
			k.take(couriered(first, 0), alarm)
		}, counts{plain: {1, 1}}},
		"a dead end takes five couriers": {func(k desk) {
			for n := range roster.SensorID(5) {
				k.take(couriered(first+2*n, 1), alarm)
			}
		}, counts{plain: {1, 1}, courier: {5, 3}}},
		"an erratic courier": {func(k desk) {
			*k.detector.sensors.At(first) = &sensor{misses: 10}
			k.take(couriered(first, 1), alarm)
		}, counts{plain: {1, 1}, erraticAlarming: {1, 1}}},
		"a courier known by its notes": {func(k desk) {
			r := k.noteOfCourier(first, 0, 0)
			r.Trail.Notes = append(r.Trail.Notes, r.Trail.Notes...)
			k.take(r)
		}, counts{plain: {1, 1}, courier: {1, 1}}},
		"a courier's note, then its report": {func(k desk) {
			note, r := k.noteOfCourier(first, 0, 0), couriered(first, 0)
			r.Slot = note.Trail.Notes[0].Slot
			k.take(note)
			k.take(r, reading(gauge+2, 0, true, 0))
		}, counts{plain: {1, 1}, courier: {1, 0}}},
		"a courier's report of nothing, then its note": {func(k desk) {
			note, r := k.noteOfCourier(first, 0, 0), couriered(first, 0)
			r.Slot = note.Trail.Notes[0].Slot
			k.take(r)
			k.take(note)
		}, counts{plain: {1, 1}}},
		"notes of couriers too far, too late and too soon": {func(k desk) {
			k.take(k.noteOfCourier(first, 0, 255))
			k.take(k.noteOfCourier(first+2, k.plan.Period/2, 0))
			k.take(k.noteOfCourier(first+4, -k.plan.Period/2, 0))
		}, counts{plain: {1, 1}}},
		"a courier's note of a reading that nobody vouches for": {func(k desk) {
			k.detector.traces[0].home = nil
			k.take(k.noteOfCourier(first, 0, 0))
		}, counts{plain: {1, 1}}},
		"a courier's note of another courier": {func(k desk) {
			k.detector.traces[0].courier = true
			k.take(k.noteOfCourier(first, 0, 0))
		}, counts{plain: {1, 1}}},
		"a courier's note of a stranger's reading": {func(k desk) {
			*k.detector.sensors.At(gauge) = nil
			k.take(k.noteOfCourier(first, 0, 0))
		}, counts{plain: {1, 1}}},
		"a courier's note, then its resend": {func(k desk) {
			note, r := k.noteOfCourier(first, 0, 0), couriered(first, 1)
			r.Slot = note.Trail.Notes[0].Slot
			k.take(note)
			k.take(r, alarm)
		}, counts{plain: {1, 1}, courier: {1, 1}}},
		"a courier that keeps losing": {func(k desk) {
			for n := range roster.SensorID(4) {
				k.take(couriered(first, 1), reading(gauge+2*n, 0, true, 0))
			}
		}, counts{plain: {1, 1}, courier: {2, 2}, erraticAlarming: {2, 2}}},
		"another's note of a courier": {func(k desk) {
			r := k.noteOfCourier(first, 0, 0)
			r.Sensor += 2
			k.take(r)
		}, counts{plain: {1, 1}}},
	} {
		k := newDesk(t)
		k.take(alarm)
		tc.story(k)
		if got := k.counted(); got != tc.want {
			t.Errorf("%s: %v, want %v", name, got, tc.want)
		}
	}
}

func TestTheCensusKeepsOldSendingsOutOfNewRows(t *testing.T) {
	var c census
	old := roster.Time(time.Hour)
	now := old.Add(censusRows * rowTime)
	c.add(sending{at: now}, 1)
	c.add(sending{at: old, lost: true}, 1)
	then, lately := c.sum(old, old.Add(rowTime), 0, 0, gauged), c.sum(now, now.Add(rowTime), 0, 0, gauged)
	if then != (sample{}) || lately != (sample{1, 0}) {
		t.Errorf("the old row has %v, and the new one %v", then, lately)
	}
}

func TestAPlaceNextDoorIsTakenForTheNearestEnd(t *testing.T) {
	for from, x := range []uint8{0, 77, 255} {
		if got := (position{uint16(from), 77}).within(1); got != (position{1, x}) {
			t.Errorf("from subregion %d: %v", from, got)
		}
	}
}

func TestASensorIsLeftOutOnlyWhileItLosesFarMoreThanOthers(t *testing.T) {
	k := newDesk(t)
	for p := range roster.Period(4) {
		k.take(reading(gauge, 2*p, false, 0))
	}
	s := k.detector.sensors.Get(gauge)
	if !s.erratic(k.sub()) {
		t.Errorf("it skips every other period, and has %v misses", s.misses)
	}
	for p := range roster.Period(20) {
		k.take(reading(gauge, 7+p, false, 0))
	}
	if s.erratic(k.sub()) {
		t.Errorf("it has recovered, and has %v misses", s.misses)
	}
}

func TestASensorOwesNothingUntilItIsHeard(t *testing.T) {
	k, s := newDesk(t), new(sensor)
	if s.owed(0) != nil {
		t.Error("it owes the first period")
	}
	if k.detector.hear(s, k.sub(), &reading(gauge, 2-present, false, 0).Header); s.misses != 0 {
		t.Errorf("it has %v misses", s.misses)
	}
}
