package attack

import (
	"slices"
	"sync"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/shard/detect"
)

// cover keeps MaskQuietly just under the detector. The detector compares the
// loss of alarming first sendings with that of ordinary ones, and tolerates some
// excess. So the attacker drops ordinary readings to earn credit, and spends it on
// the worst alarming ones, which it knows before they are sent. Resends are not
// compared, so it drops every one of a victim's, and every digest that it can.
type cover struct {
	mu sync.Mutex
	// credit is how many alarming first sendings may be dropped now.
	credit float64

	// The rest is about the readings of one period.
	period roster.Period
	// worth is the credit for one ordinary reading lost.
	worth float64
	// worst is the least value that is worth credit.
	worst   roster.Value
	victims []roster.Slot
}

const (
	// maxCredit bounds a run of drops, which would stand out by itself.
	maxCredit = 4
	// coverReserve is the share of its savings that the attacker keeps for victims.
	coverReserve = 0.25
	// leastLoss is the share of first sendings that any weather loses.
	leastLoss = 0.005
)

// survey looks at the true values of a period that has begun.
func (c *cover) survey(p *activeAttack, period roster.Period) {
	if period < c.period {
		return
	}
	plan, members := p.adversary.Plan, p.members()
	var alarming []roster.Value
	for _, id := range members {
		if v, ok := p.adversary.Measure(roster.Slot{Sensor: id, Period: period}); ok && !plan.Scale(id).Normal.Contains(v) {
			alarming = append(alarming, v)
		}
	}
	natural, ordinary := max(leastLoss, p.adversary.ReportLoss), float64(max(1, len(members)-len(alarming)))
	feigned := float64(len(p.capturedBy(plan.PeriodStart(period)))) / feignEvery / ordinary
	perPuddle := detect.Puddle / plan.Length
	tolerated := detect.Luck{
		Loss: natural + feigned + packetsPerReading*p.Budget, Alarming: perPuddle * float64(len(alarming)), Ordinary: perPuddle * ordinary,
		Urgent: float64(len(alarming)) / plan.Period.Seconds(),
	}.Tolerated()
	c.period, c.worth, c.worst = period+1, tolerated*float64(len(alarming))/ordinary, 0
	c.earn((tolerated - 1) * natural * float64(len(alarming)))
	// Not every reading passes a captured sensor, so it marks twice what it can afford.
	slices.Sort(alarming)
	if afford := 2 + int(2*(c.credit+c.worth*(feigned+packetsPerReading*p.Budget)*ordinary)); afford < len(alarming) {
		c.worst = alarming[len(alarming)-afford]
	}
	c.victims = slices.DeleteFunc(c.victims, func(s roster.Slot) bool { return s.Period < period-2 })
}

func (c *cover) earn(credit float64) { c.credit = min(maxCredit, c.credit+credit) }

// marks reports whether an alarming reading is a victim, or is about to be.
func (c *cover) marks(p *activeAttack, s roster.Slot) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.survey(p, s.Period)
	v, _ := p.adversary.Measure(s)
	return slices.Contains(c.victims, s) || c.credit >= 1 && v >= c.worst
}

// target is capturedSensor.target for MaskQuietly.
func (c *cover) target(p *activeAttack, r *report.Report) (reserve float64, wanted bool) {
	plan := p.adversary.Plan
	switch {
	case r.Alarming(plan):
		// A second sending may be only impatience. A third means that the weather has made a victim.
		return 0, r.Attempt >= 2 || c.marks(p, r.Slot)
	case slices.ContainsFunc(r.Block.Plain, func(d report.Digest) bool { return !r.HasReading && alarmingClaim(plan, d.Claim) && c.marks(p, d.Slot) }):
		return 0, true
	}
	// Those that tell of no alarm count as ordinary in every comparison. A flood has too few.
	c.mu.Lock()
	defer c.mu.Unlock()
	const flood = 0.2
	return coverReserve, r.HasReading && r.Attempt == 0 && (c.worth > flood || !r.TellsOfAlarm(plan))
}

// dropped updates the credit after a drop.
func (c *cover) dropped(p *activeAttack, r *report.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.survey(p, r.Period)
	switch alarming := r.Alarming(p.adversary.Plan); {
	case alarming && !slices.Contains(c.victims, r.Slot):
		c.victims = append(c.victims, r.Slot)
		if r.Attempt == 0 {
			c.credit--
		}
	case !alarming && r.HasReading:
		c.earn(c.worth)
	}
}

// feignEvery is how often a captured sensor can skip a first sending of its own before the
// detector stops counting it, in periods.
const feignEvery = 8

// feigns reports whether the frame is one that the captured sensor is to lose, for cover that costs no budget.
func (m *capturedSensor) feigns(f transceiver.Frame) bool {
	p := m.doing(MaskQuietly)
	h, own := m.ownReading(f.Payload)
	if p == nil || !own || p.capturedAt(m.id) > m.now || h.Attempt > 0 || h.Alarming(m.Plan) || (int(h.Period)+int(m.id))%feignEvery != 0 {
		return false
	}
	p.cover.dropped(p, &report.Report{Header: h})
	return true
}
