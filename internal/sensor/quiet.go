package sensor

import "example.com/levee/internal/proto/roster"

// In an outage every resend is wasted, and those to a backup most, since it is four times as far away.
// So a sensor that nobody answers only probes: it sends what it takes to learn that storage is back.

const (
	// Nobody answers a sensor once quietAfter readings in a row have gone unanswered.
	quietAfter = 2
	// rarestProbe is the most readings from one probe of a backup to the next.
	rarestProbe = 8
)

// silent reports whether nobody answers the sensor, between readings. Its latest is then in the count, and may yet be answered.
func (s *Sensor) silent() bool { return s.unheard > quietAfter }

// onlyProbes reports whether a new reading gets nothing but probes. Trains show that the neighbours go unanswered
// too, so an ordinary reading goes quiet sooner while they run. An alarming one does only then, or if its primary is in reach of the control center, since those give it another way out.
func (s *Sensor) onlyProbes(now roster.Time, alarming bool) bool {
	long, trains := s.unheard >= quietAfter, s.unheard > 0 && s.router.TrainsRun(now)
	if alarming {
		return long && (trains || s.primaryAlone)
	}
	return long || trains
}

// probeEvery returns how many readings there are to one probe of a backup: more, the longer these backups have been silent.
func (s *Sensor) probeEvery(now roster.Time, period roster.Period) int {
	switch {
	case s.primaryAlone:
		return 4 * rarestProbe // its receipts will show that a backup is back
	case s.router.AnswersPass(now):
		return 1
	}
	return max(1, min(rarestProbe, s.unheard-1, int(period-s.arrived)))
}

// probes sends each reading to the primary, and some to the backups in turn.
func (s *Sensor) probes(now roster.Time, e *entry) []step {
	steps := []step{{to: primary, wait: 2 * alarmWait}}
	every := s.probeEvery(now, e.header.Period)
	if turn := int(e.header.Period) + int(s.id); turn%every == 0 {
		// The two go together, since a primary's custody note would end the schedule.
		steps = []step{{to: primary}, {to: nearBackup + route(turn/every%2*min(1, s.unheard-1)), wait: 2 * alarmWait}}
	}
	if e.alarming {
		return append(steps, step{to: primary, wait: receiptWait})
	}
	// The sensor may be a lone victim, whose neighbours still get through.
	steps[len(steps)-1].wait = 2 * receiptWait
	return append(steps, step{to: nowhere, plead: true, wait: 3 * receiptWait}, step{to: nowhere, plead: true, wait: receiptWait})
}
