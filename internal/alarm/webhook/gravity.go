package webhook

import (
	"cmp"
	"time"

	"example.com/levee/api"
)

// gravity orders the states of an alarm: by level, and then by step. A warning at its first step has 0.
type gravity int

// actionGravity is above that of any warning.
const actionGravity gravity = 1 << 20

func gravityOf(a *api.Alarm) gravity {
	if a.Level == api.LevelAction {
		return actionGravity + gravity(a.Step)
	}
	return gravity(a.Step)
}

// class says how much an event matters beside those of other alarms. A higher one goes first.
type class int

const (
	// calming is any event that asks for nothing.
	calming class = iota
	// equipment is an ask about a node, a process or a cheat.
	equipment
	// water is an ask about a warning or an instrument's limit, or about sensors that may have drowned.
	water
	action
)

// urgency orders the events that wait.
type urgency struct {
	class   class
	gravity gravity
}

func urgencyOf(c *change, a *api.Alarm) urgency {
	u := urgency{gravity: gravityOf(a)}
	switch {
	case !c.asks() || a.Closed != nil:
		u.class = calming
	case a.Level == api.LevelAction:
		u.class = action
	case a.Kind == api.Danger || a.Kind == api.Silence || a.Kind == api.InstrumentLimit:
		u.class = water
	default:
		u.class = equipment
	}
	return u
}

func (u urgency) compare(o urgency) int {
	return cmp.Or(cmp.Compare(u.class, o.class), cmp.Compare(u.gravity, o.gravity))
}

// giveWay returns how much longer than the receiver asked an event waits, after it has put off so many in a row.
// Every shard posts to the same receiver, and none knows what the others have. This leaves its allowance to the gravest.
func (c class) giveWay(putOff int) time.Duration {
	longest := [...]time.Duration{calming: 30 * time.Second, equipment: 16 * time.Second, water: 8 * time.Second, action: 0}[c]
	return longest >> max(0, 4-putOff)
}
