package roster

import (
	"reflect"
	"slices"
	"sync/atomic"
)

// The settings are Retention, SealAfter, Remind, Stretches, Districts and the webhooks. They change
// nothing that a process has built on, so it takes them up as it runs, by reading them through InForce.

// OnlySettings reports whether the amendment leaves the roster and the control processes as they are.
func (a *Amendment) OnlySettings() bool { return a.Displaceable() && !a.Standby && a.Gateways == 0 }

// Displaceable reports whether the amendment leaves the roster and the replicas as they are. Until it is settled, a rival can
// then take its place without harm. That holds for added standbys and gateways because they get no keys before.
func (a *Amendment) Displaceable() bool { return a.Replicas == 0 && a.Growth == nil }

// following is where a plan finds its later settings.
type following struct {
	amendments func() []Amendment
	last       atomic.Pointer[settled]
}

// settled is the plan in force under some amendments.
type settled struct {
	amendments []Amendment
	plan       *Plan
}

// Following returns a copy of the plan whose InForce follows the network's amendments. No list of those may change once it has been returned.
func (p *Plan) Following(amendments func() []Amendment) *Plan {
	own := p.Copy()
	own.following = &following{amendments: amendments}
	return own
}

// InForce returns the plan with the present settings. It is safe for concurrent use.
func (p *Plan) InForce() *Plan {
	if p.following == nil {
		return p
	}
	all, last := p.following.amendments(), p.following.last.Load()
	if len(all) <= p.Edition() {
		return p
	}
	if last == nil || len(last.amendments) != len(all) || &last.amendments[0] != &all[0] {
		last = &settled{all, p.Under(p.settingsIn(all))}
		p.following.last.Store(last)
	}
	return last.plan
}

// settingsIn returns the plan's amendments, and those that follow them up to the first which changes more than settings.
func (p *Plan) settingsIn(all []Amendment) []Amendment {
	end := p.Edition()
	if len(all) < end || end > 0 && !reflect.DeepEqual(all[:end], p.amendments) {
		return p.amendments
	}
	for end < len(all) && all[end].OnlySettings() {
		end++
	}
	return slices.Clip(all[:end])
}

// Becomes reports whether a later plan differs only in its settings, so that InForce can give it.
func (p *Plan) Becomes(later *Plan) bool {
	return later.Edition() > p.Edition() && len(p.settingsIn(later.amendments)) == later.Edition()
}
