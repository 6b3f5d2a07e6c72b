package check

import (
	"cmp"
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// history is what really happened, and when clients first saw each reading.
// It passes no judgement: judge holds answers against it, and figures measures them.
type history struct {
	options      Options
	scope        roster.Span
	period, skew api.Time

	// byID has the sensors again, for speed.
	sensors    map[int]*sensor
	byID       []*sensor
	subregions []subregionHistory
	// open holds the faults in force, by whom they struck.
	open map[message.Name][]*fault
	// controls holds the faults of control processes, starved those that slow a storage node.
	controls, starved []*fault
	// captured holds when each attacker, by name, began.
	captured map[message.Name]api.Time
	// seats has the latest truth.Event.Seat of each process.
	seats map[message.Name]int
	// amended has when each edition of the plan that changes the retention was first seen among the operators' actions.
	amended map[int]api.Time
	// cleared is when an operator first cleared an alarm, and lastCleared when one last did.
	cleared, lastCleared api.Time
	// first and latest are the times of the oldest and newest reading.
	first, latest api.Time
	// Readings up to forgotten are gone. More are forgotten at forgetAt.
	forgotten, forgetAt api.Time
	bygone              bygone
}

// subregionHistory is what is known about one subregion.
type subregionHistory struct {
	// untaken is set by Checker.Untaken.
	untaken bool
	series  [roster.Kinds]series
	// faults are those anywhere in the subregion, node those of its storage
	// node, and dead those of its sensors that stopped.
	faults, node, dead []*fault
	// touched is the faults here and next door, merged; stale asks for it anew.
	touched []interval
	stale   bool
	// attack is the latest fault that stands for attacked readings.
	attack *fault
	// backlog has the times of the readings whose receipts came long after them, the latest at backlogAt.
	backlog   []api.Time
	backlogAt api.Time
	// refilledBy is when one of its replicas that lost its disk should have read it again, if a full link has put that off.
	refilledBy api.Time
	replicas   []int
}

func newHistory(o Options) *history {
	h := &history{
		options: o, scope: roster.Span{Last: o.Subregions - 1},
		period: millis(cmp.Or(o.Period, 30*time.Second)), skew: millis(o.Skew),
		sensors: map[int]*sensor{}, subregions: make([]subregionHistory, o.Subregions),
		open: map[message.Name][]*fault{}, captured: map[message.Name]api.Time{}, seats: map[message.Name]int{}, amended: map[int]api.Time{},
	}
	if o.Scope != nil {
		h.scope = *o.Scope
	}
	return h
}

// record adds an event, unless it does not fit the network.
func (h *history) record(e *truth.Event) error {
	if e.Subregion < 0 || e.Subregion >= len(h.subregions) {
		return fmt.Errorf("a %s event names subregion %d", e.Event, e.Subregion)
	}
	if e.Seat != 0 {
		if e.Seat < h.seats[e.Who] {
			return nil // a machine that has yet to hear that the process has left it
		}
		h.seats[e.Who] = e.Seat
	}
	switch e.Event {
	case truth.Produced:
		return h.produced(e)
	case truth.Acknowledged:
		r := h.slot(e.Sensor, e.Time)
		if earliest(&r.acknowledged, e.At); r.acknowledged == e.At {
			h.backlogged(r)
		}
		r.sensor.heard = cmp.Or(r.sensor.heard, r)
	case truth.Witnessed:
		h.slot(e.Sensor, e.Time).witness(e.Carrier, e.At)
	case truth.Attacked:
		h.attacked(e)
	case truth.Captured:
		h.capture(e)
	case truth.Fault:
		h.fail(e)
	case truth.Repair:
		h.repair(e)
	}
	return nil
}

func (h *history) covers(sensor int) bool { return h.options.Covers == nil || h.options.Covers(sensor) }

// isFar reports whether a Checker that covers only the sensors of its scope has none that can be in a subregion.
func (h *history) isFar(subregion int) bool {
	margin := 2 * (h.options.Reach + 1)
	return h.options.Covers != nil && (subregion < h.scope.First-margin || subregion > h.scope.Last+margin)
}

// leavesToOthers reports whether a subregion is far, and in the scope of another Checker of the same load.
func (h *history) leavesToOthers(subregion int) bool { return !h.options.OwnLoad && h.isFar(subregion) }

// owns reports whether a query as a whole is this Checker's to count. Of the
// Checkers that share a load, that is the one with its first subregion.
func (h *history) owns(q *loadgen.Query) bool {
	first := 0
	if len(q.Subregions) > 0 {
		first = q.Subregions[0]
	}
	return h.options.OwnLoad || h.scope.Contains(first)
}
