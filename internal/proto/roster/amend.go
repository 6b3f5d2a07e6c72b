package roster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
)

// The plan in force is a pure function of the first plan and the amendments. What an amendment
// adds has no slot before its first period, and nothing that there was before changes its id, its
// territory or its backups. So two plans agree about every slot that is older than their difference.

// Amendment changes the plan of a running network. A zero field changes nothing. It is a stored format.
type Amendment struct {
	// Edition counts the amendments up to this one. The revisions say which of two with one number counts.
	Edition int `json:"edition"`

	Retention time.Duration  `json:"retention,omitempty"`
	SealAfter time.Duration  `json:"seal_after,omitempty"`
	Stretches *api.Stretches `json:"stretches,omitempty"`
	Remind    time.Duration  `json:"remind,omitempty"`
	// Webhook is sealed, since storage nodes keep amendments too.
	Webhook []byte     `json:"webhook,omitempty"`
	Redraw  *Redrawing `json:"redraw,omitempty"`
	// Webhooks has a sealed address for some districts, by name.
	Webhooks map[string][]byte `json:"webhooks,omitempty"`
	// Lines go with Stretches, and replace all that there were.
	Lines []atlas.Line `json:"lines,omitempty"`

	Replicas int     `json:"replicas,omitempty"`
	Growth   *Growth `json:"growth,omitempty"`
	// Keys has the first key of each storage node that Growth adds.
	Keys map[int]ed25519.PublicKey `json:"keys,omitempty"`
	// Standby gives every shard one from now on. Gateways raises their number.
	Standby  bool `json:"standby,omitempty"`
	Gateways int  `json:"gateways,omitempty"`
}

// Growth adds to the roster. It is a stored format.
type Growth struct {
	// Subregions are added at the end of the last levee, with so many Sensors each.
	Subregions int `json:"subregions,omitempty"`
	Sensors    int `json:"sensors,omitempty"`
	// Break makes them a levee of their own.
	Break bool `json:"break,omitempty"`
	// Spares are added to every subregion.
	Spares int `json:"spares,omitempty"`
	// From is the first period of all these.
	From Period `json:"from"`
}

// Edition counts the plan's amendments.
func (p *Plan) Edition() int { return len(p.amendments) }

// Amendments returns them, in order.
func (p *Plan) Amendments() []Amendment { return slices.Clip(p.amendments) }

// Webhook returns the last that an amendment has set, or nil.
func (p *Plan) Webhook() (sealed []byte) {
	for _, a := range p.amendments {
		if a.Webhook != nil {
			sealed = a.Webhook
		}
	}
	return sealed
}

// Origin returns the plan that the network began with.
func (p *Plan) Origin() *Plan { return cmp.Or(p.origin, p) }

// Copy returns a plan that its holder may overwrite with a later one.
func (p *Plan) Copy() *Plan {
	own := *p
	own.origin = p.Origin()
	return &own
}

// Under returns the plan that amendments make of the origin. It returns p itself if they tell it
// nothing new. It stops at one that cannot be applied, which no root signs.
func (p *Plan) Under(amendments []Amendment) *Plan {
	if n := len(amendments); n == 0 || n <= p.Edition() && reflect.DeepEqual(amendments, p.amendments[:n]) {
		return p
	}
	next := p.Origin()
	for _, a := range amendments {
		amended, err := next.Amended(a)
		if err != nil {
			break
		}
		next = amended
	}
	if reflect.DeepEqual(next.amendments, p.amendments) {
		return p
	}
	return next
}

// Amended returns the plan that follows this one, or says why the amendment does not fit.
func (p *Plan) Amended(a Amendment) (_ *Plan, err error) {
	c := p.Config
	if a.Growth != nil {
		if c, err = p.grownBy(*a.Growth); err != nil {
			return nil, err
		}
	}
	c.Retention, c.Replicas, c.Remind = cmp.Or(a.Retention, c.Retention), cmp.Or(a.Replicas, c.Replicas), cmp.Or(a.Remind, c.Remind)
	if a.SealAfter != 0 {
		c.SealAfter, c.Interval = a.SealAfter, p.IntervalPeriods()
	}
	if a.Stretches != nil {
		c.Stretches, c.Lines = *a.Stretches, a.Lines
	}
	if a.Redraw != nil {
		c.Districts = a.Redraw.Districts
	}
	for name := range a.Webhooks {
		if !slices.ContainsFunc(c.Districts, func(d api.District) bool { return d.Name == name }) {
			return nil, fmt.Errorf("there is no district %q to give a webhook", name)
		}
	}
	switch segment := time.Duration(p.IntervalPeriods()) * p.Period; {
	case a.Edition != p.Edition()+1:
		return nil, fmt.Errorf("amendment %d does not follow edition %d of the plan", a.Edition, p.Edition())
	case a.Replicas < 0 || a.Replicas > MaxReplicas:
		return nil, fmt.Errorf("%d replicas: use 1 to %d", a.Replicas, MaxReplicas)
	case a.SealAfter != 0 && a.SealAfter < segment:
		return nil, fmt.Errorf("seal_after %v: use %v or more, since this network's segments cover that long, and their length cannot change", a.SealAfter, segment)
	}
	c.Numbers = p.numbersFor((len(c.Sensors)+c.ShardSize-1)/c.ShardSize, c.Replicas)
	c.Standby, c.Gateways = c.Standby || a.Standby, max(c.Gateways, a.Gateways)
	p.numberStandbys(&c)
	next, err := NewPlan(c)
	if err != nil {
		return nil, err
	}
	if err := next.inherit(p, a); err != nil {
		return nil, err
	}
	next.origin, next.amendments = p.Origin(), append(p.Amendments(), a)
	return next, nil
}

func (p *Plan) grownBy(g Growth) (Config, error) {
	c := p.Config
	switch {
	case g.Subregions < 0 || g.Spares < 0:
		return c, errors.New("subregions and spares cannot be taken away, since their history stays: retire sensors instead")
	case g.Subregions > MaxSubregions-p.Subregions():
		return c, fmt.Errorf("a network has at most %d subregions", MaxSubregions)
	case g.Spares > MaxSensors:
		return c, fmt.Errorf("sensors and spares must number 0 to %d", MaxSensors)
	case g.From < 1 || g.From >= MaxPeriods || len(c.Growth) > 0 && g.From < c.Growth[len(c.Growth)-1].From:
		return c, errors.New("growth must begin after the network, and no sooner than its last growth")
	}
	if g.Break {
		c.Breaks = append(slices.Clip(c.Breaks), p.Subregions())
	}
	c.Sensors = slices.Concat(c.Sensors, slices.Repeat([]int{g.Sensors}, g.Subregions))
	c.Spares, c.Growth = c.Spares+g.Spares, append(slices.Clip(c.Growth), g)
	return c, nil
}

// Grown is Amended for a sensor, which learns only of growth. Only its roster is of use.
func (p *Plan) Grown(g Growth) (*Plan, error) {
	if next := p.grown.Load(); next != nil && next.Growth[len(p.Growth)] == g {
		return next, nil
	}
	c, err := p.grownBy(g)
	if err != nil {
		return nil, err
	}
	c.Numbers, c.StandbyNumbers = nil, nil
	next, err := NewPlan(c)
	if err == nil {
		p.grown.Store(next)
	}
	return next, err
}

// Knowing returns the edition of the plan that first had a sensor.
func (p *Plan) Knowing(id SensorID) *Plan {
	first := p.Origin()
	for _, g := range p.Growth {
		if !first.Exists(id) {
			first, _ = first.Grown(g) // it has been applied before
		}
	}
	return first
}

// growthOf returns the step that added subregion s, or the zero Growth, and all the subregions that came with it.
func (p *Plan) growthOf(s int) (step Growth, added Span) {
	added.Last = len(p.first) - 2
	for _, g := range p.Growth {
		if s > added.Last {
			step, added = g, Span{added.Last + 1, added.Last + g.Subregions}
		}
	}
	return step, added
}

// StartOf returns when the first period of subregion s begins.
func (p *Plan) StartOf(s int) Time {
	g, _ := p.growthOf(s)
	return p.PeriodStart(g.From)
}

// SubregionsAt returns how many subregions had begun by a time. The first plan's count at any time.
func (p *Plan) SubregionsAt(t Time) int {
	count := len(p.first) - 1
	for _, g := range p.Growth {
		if p.PeriodStart(g.From) <= t {
			count += g.Subregions
		}
	}
	return count
}
