package detect

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// courierReport is a courier's report of one alarming reading. Nobody owes it, so it is
// known only once a sending arrives, or the courier's own note of it does.
type courierReport struct {
	about  roster.Slot
	first  sending
	timing timing
}

const (
	// maxCourierReports is as many as an honest sensor sends in a period.
	maxCourierReports = 6
	// lostTogether is how many losses of one reading and its couriers count in the
	// census. They set out at one moment, so a dead end takes them all.
	lostTogether = 3
	// askedWithin is how soon after a reading its couriers have set out.
	askedWithin = 2 * time.Second
)

// takeCourierReport takes a report without a reading, and the authentic records in it.
func (d *Detector) takeCourierReport(now roster.Time, log *subregion, r *report.Report, witnessed []report.Claim) {
	own := d.trace(now, traceID{Slot: r.Slot, courier: true})
	if own == nil {
		return
	}
	if own.arrived == 0 && len(own.courierReports) > 0 {
		// The courier's note came first, so the reading that it was about was a guess. Undo
		// that.
		first := own.courierReports[0].first
		d.subregion(int(first.from.subregion)).census.add(first, -1)
		own.courierReports = nil
	}
	own.arrive(r.Attempt)
	if len(witnessed) != 1 {
		return
	}
	reading := d.claim(now, witnessed[0])
	same := func(c courierReport) bool { return c.about == witnessed[0].Slot }
	if reading != nil && !slices.ContainsFunc(own.courierReports, same) {
		d.addCourierReport(own, reading, positionOf(&r.Header), r.Attempt > 0)
	}
	if i := slices.IndexFunc(own.courierReports, same); i >= 0 && r.Attempt == 0 {
		c := &own.courierReports[i]
		// A courier is asked when it next wakes.
		c.timing = max(c.timing, d.timingOf(log, &r.Header, d.plan.TimeOf(c.about).Add(d.schedule.WakeTime())))
		d.learn(&c.first, courier, c.first.from, false)
	}
}

// noteCourierReport takes a courier's note of its own report. If no sending of that has
// arrived, the report is taken to be for an alarming reading made nearby just before.
func (d *Detector) noteCourierReport(own *reportTrace, from position, eighth uint8) {
	if own.arrived != 0 || len(own.courierReports) > 0 {
		return
	}
	begins := d.plan.TimeOf(own.Slot).Add(d.plan.Period * time.Duration(eighth) / 8)
	near := 2*d.plan.Range + d.plan.TopSpeed*d.plan.Period.Seconds()
	i := slices.IndexFunc(d.traces, func(r *reportTrace) bool {
		if r.courier || r.home == nil || r.at < begins.Add(-askedWithin) || r.at > begins.Add(d.plan.Period/8) {
			return false
		}
		origin := d.sensors.Get(r.Sensor)
		return origin != nil && math.Abs(origin.along()-from.along())*d.plan.Length < near
	})
	if i >= 0 {
		d.addCourierReport(own, d.traces[i], from, true)
	}
}

func (d *Detector) addCourierReport(own, reading *reportTrace, from position, lost bool) {
	if len(own.courierReports) == maxCourierReports || !d.owned.Contains(int(from.subregion)) {
		return
	}
	home, s := d.subregion(int(from.subregion)), d.sensors.Get(own.Sensor)
	first := sending{at: reading.at, from: from, class: courier}
	if s.erratic(home) {
		first.class = erraticAlarming
	}
	if lost {
		s.misses++
		first.lost = reading.couriersLost+int(^reading.arrived&1) < lostTogether
		reading.couriersLost++
	}
	home.census.add(first, 1)
	own.courierReports = append(own.courierReports, courierReport{about: reading.Slot, first: first})
	if own.home == nil {
		own.home, own.at, own.origin = home, reading.at, from
	}
}
