package clock

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A report is timely if it arrives within timelyWithin of its date, or before
// it by no more than earlyWithin. Later ones say nothing about any clock.
const (
	timelyWithin = 3 * time.Second
	earlyWithin  = 500 * time.Millisecond
	// To a slow clock older reports look timely too, so one early report outweighs several.
	timelyPerEarly = 8
)

// poll gives each sensor one vote in a round that is long enough for all to report.
type poll struct {
	began roster.Time
	// leads has the furthest that each sensor's reports were ahead of the wall
	// clock on arrival. Anyone can delay or replay a report, but not hasten it.
	leads map[roster.SensorID]time.Duration

	// mostlyTimely is set if, at the last review, hardly any of those were early.
	mostlyTimely bool
	// verdict is that of the last round. If Slow, most of the roster reached lead.
	verdict Verdict
	lead    time.Duration

	// storage is the storage nodes' latest lead, and crept how far that has moved
	// by small steps since the last round.
	storage, crept time.Duration
	// compared is the wall clock's reading when storage was taken.
	compared roster.Time
}

// drift voids the sensors' word for a clock that may have crept away since they
// gave it. A large step is storage's own, since the wall clock's would be a jump. But
// it can have gained as much as it has advanced, in this review's time and the last's.
func (p *poll) drift(wall roster.Time, storage time.Duration) {
	if step := storage - p.storage; -Tolerance-2*wall.Sub(p.compared) <= step && step <= Tolerance {
		p.crept += step
	}
	p.storage, p.compared = storage, wall
	if p.verdict == InStep && p.crept.Abs() > Tolerance {
		*p = poll{began: wall, compared: wall, storage: storage}
	}
}

func (p *poll) vote(id roster.SensorID, lead time.Duration) {
	if earlier, voted := p.leads[id]; lead < -timelyWithin || voted && lead <= earlier {
		return
	}
	if p.leads == nil {
		p.leads = map[roster.SensorID]time.Duration{}
	}
	p.leads[id] = lead
}

// count returns the leads of the sensors that were early in this round so far, and how many were timely.
func (p *poll) count() (early []time.Duration, timely int) {
	for _, lead := range p.leads {
		if lead > Tolerance {
			early = append(early, lead)
		} else if lead <= earlyWithin {
			timely++
		}
	}
	return early, timely
}

// close ends a round and begins the next.
func (p *poll) close(wall roster.Time, sensorCount int) {
	early, timely := p.count()
	clear(p.leads)
	*p = poll{began: wall, leads: p.leads, storage: p.storage, compared: p.compared}
	switch {
	case 2*len(early) > sensorCount:
		slices.Sort(early)
		p.verdict, p.lead = Slow, early[len(early)-1-sensorCount/2]
	case 2*timely > sensorCount:
		p.verdict = InStep
	}
}
