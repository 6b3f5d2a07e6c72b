package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// RetentionChange is an edition of the plan that sets another retention.
type RetentionChange struct {
	Edition   int
	Retention time.Duration
	// NotBefore is the earliest at which it can have been signed, or zero if that is not known.
	NotBefore api.Time
}

func retentionChanges(sc *scenario.Scenario, plan *roster.Plan) (changes []RetentionChange) {
	for i, a := range plan.Amendments() {
		if a.Retention == 0 {
			continue
		}
		c := RetentionChange{Edition: a.Edition, Retention: a.Retention}
		if len(sc.Changes) == plan.Edition() {
			c.NotBefore = sc.Present(plan).Add(sc.Changes[i].At).Stamp()
		}
		changes = append(changes, c)
	}
	return changes
}

// noteRetentions notes when each change of retention is first among the operators' actions.
// The command's action says what it has changed, and the simulator's only which edition it is.
func (h *history) noteRetentions(o *loadgen.Observation) {
	given := map[api.Time]bool{}
	for _, a := range o.Actions {
		if a.What == api.VerbSettings && strings.Contains(a.Subject, "retention from") {
			given[a.At] = true
		}
	}
	for i, c := range h.options.Retentions {
		subject := fmt.Sprint("edition ", c.Edition)
		if h.amended[c.Edition] == 0 && (i < len(given) || slices.ContainsFunc(o.Actions, func(a api.Action) bool { return a.Subject == subject })) {
			h.amended[c.Edition] = o.At.Stamp()
		}
	}
}

// expiredBy returns the time up to which readings may be gone at a moment. Each retention counts
// until the next has been shown and has had the time to spread, and a longer one brings nothing back.
// A process that has yet to restart under the next still answers by the old one, though it may not delete by it.
func (h *history) expiredBy(now api.Time) (edge api.Time) {
	retention := h.options.Retention
	behind := func(f *fault) bool { return f.unrecovered().overlaps(interval{now, now}) }
	for _, next := range h.options.Retentions {
		if now < next.NotBefore {
			break
		}
		until := now
		if shown := h.amended[next.Edition]; before(shown, now-recovery) && !slices.ContainsFunc(h.controls, behind) {
			until = shown + spreadTime
		}
		edge, retention = max(edge, until-millis(retention)), next.Retention
	}
	return max(edge, now-millis(retention))
}
