package attack

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

const (
	// foresight is how far ahead an attacker that picks its sensors once plans.
	foresight = 20 * time.Minute
	// One that roves picks again for each shift. After captureFor it captures no
	// more, and picks among those that it has.
	shift, captureFor = 2 * time.Minute, time.Hour
)

// recruits is whom an attack captures.
type recruits struct {
	// capturedSensors is in order of capture, and then the best placed first.
	capturedSensors []roster.SensorID
	captured        map[roster.SensorID]roster.Time
}

// crew is the captured sensors that work one shift.
type crew struct {
	from            roster.Time
	capturedSensors []roster.SensorID
}

func (p *activeAttack) roves() bool {
	return p.Kind == MaskAndLie || p.Kind == MaskQuietly || p.Kind == HoldAndLie
}

func (p *activeAttack) capturedSensors() []roster.SensorID { return p.recruits().capturedSensors }

// capturedAt returns when a node of the attack is captured.
func (p *activeAttack) capturedAt(id roster.SensorID) roster.Time { return p.recruits().captured[id] }

func (p *activeAttack) capturedBy(t roster.Time) []roster.SensorID {
	return slices.DeleteFunc(slices.Clone(p.capturedSensors()), func(id roster.SensorID) bool { return p.capturedAt(id) > t })
}

// onDuty reports whether a sensor is at work now, in an attack whose sensors take turns or
// rove.
func (p *activeAttack) onDuty(now roster.Time, id roster.SensorID) bool {
	capturedSensors := p.capturedSensors()
	switch {
	case p.Kind == DropInTurns:
		return capturedSensors[int(now.Sub(p.From)/cmp.Or(p.On, defaultTurn))%len(capturedSensors)] == id
	case !p.roves():
		return true
	}
	from := p.From.Add(now.Sub(p.From).Truncate(shift))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.crew.from != from || p.crew.capturedSensors == nil {
		p.crew = crew{from, p.bestPlaced(p.capturedBy(from), from, shift)}
	}
	return slices.Contains(p.crew.capturedSensors, id)
}

func (p *activeAttack) recruit() recruits {
	r := recruits{captured: map[roster.SensorID]roster.Time{}}
	if p.OnStorage() {
		return r
	}
	ahead, last := foresight, p.From
	if p.roves() {
		ahead, last = shift, min(p.Until, p.From.Add(captureFor))-1
	}
	for t := p.From; t <= last; t = t.Add(shift) {
		for _, id := range p.bestPlaced(p.members(), t, ahead) {
			if !slices.Contains(r.capturedSensors, id) {
				r.capturedSensors, r.captured[id] = append(r.capturedSensors, id), t
			}
		}
	}
	return r
}

func (p *activeAttack) members() []roster.SensorID {
	plan := p.adversary.Plan
	return plan.Members(p.Subregion)[:plan.Sensors[p.Subregion]]
}

// bestPlaced picks the sensors that most of the subregion's reports will pass.
func (p *activeAttack) bestPlaced(among []roster.SensorID, from roster.Time, ahead time.Duration) []roster.SensorID {
	plan := p.adversary.Plan
	ids := p.rank(among, from, ahead, func(id roster.SensorID, t roster.Time) float64 {
		away := math.Abs(p.offset(id, t))
		if away < plan.Range/2 {
			return 0 // senders reach past it
		}
		// It shares the traffic from further out with a range's worth of others.
		return max(0, 1-2*away/plan.Length) / math.Ceil(away/plan.Range)
	})
	return ids[:min(len(ids), p.Sensors)]
}

// pickVictim picks the pressure sensor that spends longest just behind a captured sensor.
func (p *activeAttack) pickVictim() roster.SensorID {
	plan := p.adversary.Plan
	return p.rank(p.members(), p.From, foresight, func(id roster.SensorID, t roster.Time) (behind float64) {
		if plan.Kind(id) != roster.Pressure || slices.Contains(p.capturedSensors(), id) {
			return 0
		}
		at := p.offset(id, t)
		for _, captured := range p.capturedSensors() {
			if m := p.offset(captured, t); at*m > 0 && math.Abs(at) > max(plan.Range, math.Abs(m)+plan.Range/2) && math.Abs(at-m) < plan.Range {
				behind++
			}
		}
		return behind
	})[0]
}

// offset returns how far along the levee a sensor is from the storage node.
func (p *activeAttack) offset(id roster.SensorID, t roster.Time) float64 {
	x, _ := p.adversary.Plan.StorageAt(p.Subregion)
	return p.adversary.Locate(id, t).X - x
}

// rank orders sensors by their worth over the time ahead, highest first.
func (p *activeAttack) rank(ids []roster.SensorID, from roster.Time, ahead time.Duration, worth func(roster.SensorID, roster.Time) float64) []roster.SensorID {
	total := make(map[roster.SensorID]float64, len(ids))
	for _, id := range ids {
		for t := from; t <= min(p.Until, from.Add(ahead)); t = t.Add(p.adversary.Plan.Period) {
			// Sooner is worth more: the attack should bite from its start.
			total[id] += worth(id, t) * (1.5 - float64(t-from)/float64(ahead))
		}
	}
	slices.SortStableFunc(ids, func(a, b roster.SensorID) int { return cmp.Or(cmp.Compare(total[b], total[a]), cmp.Compare(a, b)) })
	return ids
}
