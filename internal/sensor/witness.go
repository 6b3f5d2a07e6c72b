package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// record is a neighbour's digest that waits for this sensor's next report.
type record struct {
	report.Digest
	// wanted says that the reading is alarming or has had no receipt, so this
	// record may be all that is ever known of it.
	wanted bool
	// odd says that the digest is unlike an honest neighbour's routine one, so
	// its tag is not trusted to share an aggregate.
	odd bool
}

const (
	// maxRecords keeps a report within report.MaxSize.
	maxRecords = 24
	// leanRecords is how many unwanted records a sensor short of budget carries.
	leanRecords = 2
	// sureCarriers is how many of a digest's carriers must be known to be in range.
	sureCarriers = 4
	// routineCarriers is how many always carry a digest, when the rest carry it
	// by exception.
	routineCarriers = 4
	windowSteps     = 32
	// punctual is how soon after its reading a routine digest is heard.
	punctual = time.Second
)

// announcement returns the beacon that goes with a reading.
func (s *Sensor) announcement(now roster.Time, e *entry) routing.Beacon {
	carriers := s.plan.Witnesses
	if s.plan.Encoding == roster.EncodingException && !e.alarming {
		carriers = min(carriers, routineCarriers)
	}
	s.ownWindow = s.window(now, carriers)
	if !e.header.HasReading || s.plan.Witnesses == 0 {
		return routing.Beacon{}
	}
	return routing.Beacon{HasDigest: true, Digest: e.header.Claim(s.plan).Digest(s.own), Window: s.ownWindow}
}

// window returns how long it will be until a given number of neighbours have reported. A digest
// names no witnesses: it asks whoever reports within that time, so it costs no bytes for names,
// newcomers stand in for those who have left, and the records reach storage as soon as any could.
func (s *Sensor) window(now roster.Time, carriers int) time.Duration {
	var heard, inRange [windowSteps]int
	period := s.plan.Period
	into := now.Sub(s.plan.Start) % period
	s.router.Neighbours(now, func(id roster.SensorID, near bool) {
		wait := s.plan.Phase(id) - into
		if wait < 0 {
			wait += period
		}
		step := min(windowSteps-1, int(float64(wait)*windowSteps/float64(period)))
		heard[step]++
		if near {
			inRange[step]++
		}
	})
	sure := min(carriers, sureCarriers)
	for step := range windowSteps {
		carriers, sure = carriers-heard[step], sure-inRange[step]
		if carriers <= 0 && sure <= 0 {
			return period * time.Duration(step+1) / windowSteps
		}
	}
	return period
}

// witness keeps a digest for the next report, if that falls within its window.
func (s *Sensor) witness(now roster.Time, b *routing.Beacon) {
	alarming := s.plan.Scale(b.Digest.Sensor).Alarming(b.Digest.Band)
	s.gauge.note(b.Plea, alarming)
	if s.nextAt.Sub(now) > b.Window || s.plan.Witnesses == 0 {
		return
	}
	heard := record{
		Digest: b.Digest,
		wanted: b.Plea || alarming,
		// A spoiler that wants more carriers than its share must repeat its
		// digest or stretch its window. Either way it keeps its own tag.
		odd: now.Sub(s.plan.TimeOf(b.Digest.Slot)).Abs() > punctual || s.ownWindow > 0 && s.nextAt.Sub(now) > 2*s.ownWindow+s.plan.Period/8,
	}
	ofOrigin := 0
	for i := range s.held {
		if r := &s.held[i]; r.Digest == heard.Digest {
			r.wanted = r.wanted || heard.wanted
			return
		} else if r.Sensor == heard.Sensor {
			r.odd, heard.odd = true, true
			ofOrigin++
		}
	}
	switch {
	case ofOrigin >= maxOfOrigin:
	case len(s.held) < maxRecords:
		s.held = append(s.held, heard)
	default:
		// Under a flood every digest keeps some chance with each of its witnesses.
		if i := s.random.IntN(maxRecords); heard.wanted || !s.held[i].wanted {
			s.held[i] = heard
		}
	}
}

// maxOfOrigin leaves room for a second version of a slot, and for the real
// digest beside a spoofed one.
const maxOfOrigin = 3

// takeBlock empties the held records into a block for the given report. Wanted
// records keep their own tags, so that no spoiled aggregate can hide them.
func (s *Sensor) takeBlock(now roster.Time, carrier *report.Header) (block report.Block, wanted []report.Digest) {
	spare := maxRecords
	// Plain records are most of a report, so they also give way if the relays are tired, or the last reading did not get through.
	if !s.router.Affords(now, routing.Spare) || s.plan.Encoding == roster.EncodingPlain && (now < s.thriftUntil || s.unanswered > 0) {
		spare = leanRecords
	}
	for _, r := range slices.Backward(s.held) {
		if !r.wanted {
			spare--
			if spare < 0 {
				continue
			}
		}
		shares := s.plan.Encoding != roster.EncodingPlain && !r.wanted && !r.odd && block.Aggregate(s.plan, carrier, r.Digest)
		if !shares && report.CanCarry(carrier.Subregion, r.Claim) {
			block.Plain = append(block.Plain, r.Digest)
			if r.wanted {
				wanted = append(wanted, r.Digest)
			}
		}
	}
	s.held = s.held[:0]
	return block, wanted
}
