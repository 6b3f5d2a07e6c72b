package attack

import (
	"cmp"
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
)

const (
	defaultSensors = 3
	defaultBudget  = 0.02
	defaultTurn    = 2 * time.Minute
	defaultHold    = 1500 * time.Millisecond

	// packetsPerReading is the least that a reading costs: a report and a digest.
	packetsPerReading = 2
	// savings is how long an unspent budget can pile up.
	savings = 2 * time.Minute
)

// activeAttack is one Attack in progress: what its captured nodes share.
type activeAttack struct {
	Attack
	adversary *Adversary
	luck      chance.Draw
	recruits  func() recruits
	// victim returns the sensor that DropVictim is after.
	victim func() roster.SensorID

	cover cover

	mu   sync.Mutex
	crew crew
	// allowance is the drops that the budget allows as of topped.
	allowance float64
	topped    roster.Time
}

func newActiveAttack(g *Adversary, a Attack, luck chance.Draw) *activeAttack {
	a.Sensors, a.Budget, a.Share = cmp.Or(a.Sensors, defaultSensors), cmp.Or(a.Budget, defaultBudget), cmp.Or(a.Share, 1)
	p := &activeAttack{Attack: a, adversary: g, luck: luck, topped: a.From.Add(-g.Plan.Period)}
	p.recruits, p.victim = sync.OnceValue(p.recruit), sync.OnceValue(p.pickVictim)
	return p
}

func (p *activeAttack) active(now roster.Time) bool {
	return p.From <= now && now < p.Until && (p.Off == 0 || now.Sub(p.From)%(p.On+p.Off) < p.On)
}

// wants reports whether the slot is among the attacker's Share. Every captured
// node gives the same answer, for every copy.
func (p *activeAttack) wants(s roster.Slot) bool {
	return p.luck.With(uint64(s.Sensor)).With(uint64(s.Period)).Unit() < p.Share
}

// spend takes one drop from the budget, provided that this leaves the given
// share of full savings for drops that matter more.
func (p *activeAttack) spend(now roster.Time, reserve float64) bool {
	plan := p.adversary.Plan
	perSecond := p.Budget * packetsPerReading * float64(plan.Sensors[p.Subregion]) / plan.Period.Seconds()
	full := max(1, perSecond*savings.Seconds())
	p.mu.Lock()
	defer p.mu.Unlock()
	if now > p.topped {
		p.allowance, p.topped = min(full, p.allowance+perSecond*now.Sub(p.topped).Seconds()), now
	}
	if p.allowance < 1+reserve*full {
		return false
	}
	p.allowance--
	return true
}
