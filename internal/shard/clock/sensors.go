package clock

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A report is timely if it arrives within timelyWithin of its date, or before it by no more than
// earlyWithin. It is prompt if it has also had to wait for its batch. Later ones have no vote.
const (
	timelyWithin = 3 * time.Second
	promptWithin = timelyWithin + roster.BatchWait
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

	// verdict is that of the last round. If Slow, most of the roster reached lead. If Fast, hardly any passed it.
	verdict Verdict
	lead    time.Duration

	// behind is how long after their dates most of the roster's reports arrived, if InStep. The clock was no faster than that.
	behind time.Duration
}

func (p *poll) vote(id roster.SensorID, lead time.Duration) {
	if earlier, voted := p.leads[id]; lead < -promptWithin || voted && lead <= earlier {
		return
	}
	if p.leads == nil {
		p.leads = map[roster.SensorID]time.Duration{}
	}
	p.leads[id] = lead
}

// count returns the leads of the sensors that were early in this round so far, and how many were prompt.
func (p *poll) count() (early []time.Duration, prompt int) {
	for _, lead := range p.leads {
		if lead > Tolerance {
			early = append(early, lead)
		} else if lead <= earlyWithin {
			prompt++
		}
	}
	return early, prompt
}

// close ends a round and begins the next.
func (p *poll) close(wall roster.Time, sensorCount int) {
	early, prompt := p.count()
	leads := slices.Sorted(maps.Values(p.leads))
	clear(p.leads)
	*p = poll{began: wall, leads: p.leads}
	switch {
	case 2*len(early) > sensorCount:
		slices.Sort(early)
		p.verdict, p.lead = Slow, early[len(early)-1-sensorCount/2]
	case 2*prompt > sensorCount && prompt > timelyPerEarly*len(early):
		p.verdict, p.behind = InStep, -leads[len(leads)-1-sensorCount/2]
	}
}
