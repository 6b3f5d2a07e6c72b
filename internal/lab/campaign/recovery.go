package campaign

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
)

// unrecovered returns the first thing that status shows to be amiss, or "".
func (t *trial) unrecovered() string {
	for replica := range t.Plan.Replicas {
		o, serving := t.Observe(replica)
		if !serving {
			return fmt.Sprintf("a control process of replica %d is not ready", replica)
		}
		for _, n := range o.Nodes {
			if !t.whole(n) {
				return fmt.Sprintf("replica %d has storage %d %s, with %d copies: %s", replica, n.Subregion, n.State, n.Copies, n.Reason)
			}
		}
	}
	return ""
}

func (t *trial) whole(n api.Node) bool {
	return n.State == api.StateUp && n.Copies >= len(t.Plan.Holders(n.Subregion))
}

// checkNodes wants every node whole, and its alarm closed. Where a cheat's debt can last for over a minute, the node must be whole
// just as soon, but its alarm has as long again as the product waits for a node that was unavailable on and off.
func (t *trial) checkNodes(sc *scenario.Scenario) {
	const steadyFor = 2 * time.Minute
	if t.checkOutages(func(a api.Alarm) bool { return longInDebt(sc, t.Plan, a.Affected) }) {
		t.secondLooks = append(t.secondLooks, secondLook{t.Elapsed() + steadyFor, func() { t.checkOutages(func(api.Alarm) bool { return false }) }})
	}
}

// longInDebt reports whether one of some subregions had a swamping primary, whose log more than two control processes follow.
func longInDebt(sc *scenario.Scenario, plan *roster.Plan, subregions []int) bool {
	return slices.ContainsFunc(sc.Attackers, func(a scenario.Attacker) bool {
		return a.Kind == attack.Swamp && slices.ContainsFunc(subregions, func(s int) bool {
			return slices.Contains(a.Subregions.In(plan.Subregions()), s) && len(plan.ControlsOf(s)) > 2
		})
	})
}

// checkOutages reports whether it has let an open alarm pass.
func (t *trial) checkOutages(mayStay func(api.Alarm) bool) (passed bool) {
	if amiss := t.unrecovered(); amiss != "" {
		t.breach(LabelsReturn, "%s", amiss)
	}
	for replica := range t.Plan.Replicas {
		o, _ := t.Observe(replica)
		for _, a := range o.Alarms {
			switch {
			case a.Kind != api.NodeDown || a.Closed != nil:
			case mayStay(a):
				passed = true
			default:
				t.breach(LabelsReturn, "replica %d has alarm %s still open: %s", replica, a.ID, a.Reason)
			}
		}
	}
	return passed
}

// mostMissing is the share of recent slots that a recovered network may
// lack. Networks this sparse do hang by one fading link now and then.
const mostMissing = 0.05

// checkLabels asks each replica in turn about recent readings and about all that are kept.
func (t *trial) checkLabels(ctx context.Context, sc *scenario.Scenario) error {
	const recent = clearBefore - 30*time.Second
	for _, last := range []time.Duration{recent, t.kept()} {
		for i := range roster.Kinds * t.Plan.Replicas {
			q := api.Query{Kind: roster.Kind(i / t.Plan.Replicas).String(), Last: last, AllGaps: true}
			answer, err := t.Ask(ctx, q)
			if err != nil {
				t.breach(LabelsReturn, "a query fails: %v", err)
				return ctx.Err()
			}
			expected := 0
			for _, p := range answer.Subregions {
				expected += p.Expected
				if p.Label == api.Unavailable || p.Label == api.Suspect && last == recent && !t.clearsAgain(ctx, sc, q.Kind, p) {
					t.breach(LabelsReturn, "subregion %d is %s over the last %v: %s", p.Subregion, p.Label, last, p.Reason)
				}
			}
			if last == recent {
				t.checkArrivals(ctx, q, answer, expected)
			}
		}
	}
	return nil
}

// checkArrivals holds a recent answer to mostMissing. Readings whose way to storage was broken for a part
// of the lag may have missed their chance, and count only if they are still missing a minute later.
// While the way of some of those breaks in that minute too, they get another, up to mostMinutes in all. One whole minute ends that.
func (t *trial) checkArrivals(ctx context.Context, q api.Query, answer *api.Answer, expected int) {
	missing, interrupted, cutOff := t.missing(answer)
	most := mostMissing * float64(expected-cutOff)
	judge := func() {
		if float64(missing) > most {
			t.breach(SensorsReturn, "%d of the last %d %s slots are missing", missing, expected-cutOff, q.Kind)
		}
	}
	if float64(missing) <= most || float64(missing-interrupted) > most {
		judge()
		return
	}
	q.Last, q.From, q.To = 0, answer.From, answer.Watermark
	const mostMinutes = 5
	hadAMinute := map[int]bool{}
	stillWaits := func(g api.Gap) bool {
		hadAMinute[g.Sensor] = hadAMinute[g.Sensor] || !t.lostItsWayLately(g)
		return !hadAMinute[g.Sensor]
	}
	var lookInAMinute func(nth int)
	lookInAMinute = func(nth int) {
		t.secondLooks = append(t.secondLooks, secondLook{t.Elapsed() + time.Minute, func() {
			if later, err := t.Ask(ctx, q); err == nil && later.Label != api.Unavailable {
				missing, _, _ = t.missing(later)
				if nth < mostMinutes && float64(missing) > most {
					later.Gaps = slices.DeleteFunc(later.Gaps, stillWaits)
					if hadTheirChance, _, _ := t.missing(later); float64(hadTheirChance) <= most {
						lookInAMinute(nth + 1)
						return
					}
				}
			}
			judge()
		}})
	}
	lookInAMinute(1)
}

func (t *trial) lostItsWayLately(g api.Gap) bool {
	_, broke := wayToStorage(t.field, roster.SensorID(g.Sensor), t.Now().Add(-time.Minute), time.Minute)
	return broke
}

// secondLook is a check that has been put off. It waits for the others, which would otherwise get the time too.
type secondLook struct {
	at    time.Duration
	check func()
}

func (t *trial) lookAgain(ctx context.Context) error {
	for len(t.secondLooks) > 0 {
		slices.SortStableFunc(t.secondLooks, func(a, b secondLook) int { return cmp.Compare(a.at, b.at) })
		look := t.secondLooks[0]
		t.secondLooks = t.secondLooks[1:]
		if err := t.RunUntil(ctx, look.at); err != nil {
			return err
		}
		look.check()
	}
	return nil
}

// clearsAgain reports whether a part is suspect for an attack of the storm's that came to light only after the operator had
// cleared the alarms. The evidence against a quiet attacker grows with each honest minute that follows, and a second version
// of a reading can come with a backlog. The operator then clears once more, after which nothing is excused.
func (t *trial) clearsAgain(ctx context.Context, sc *scenario.Scenario, kind string, p api.Part) bool {
	o, _ := t.Observe(0)
	alarms := slices.DeleteFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind != api.Misbehaviour || !slices.Contains(a.Affected, p.Subregion) })
	cleared := sim.Start.Add(t.When(endOf(sc) - clearBefore)).Stamp()
	if t.clearedAgain || !cameToLightLate(sc, alarms, cleared) {
		return false
	}
	calm := sim.Start.Add(stormEnd(sc))
	storm, err := t.Ask(ctx, api.Query{Kind: kind, Subregions: []int{p.Subregion}, From: calm.Add(-t.Plan.Period).Stamp(), To: calm.Stamp()})
	// An earlier alarm gives the storm its own reason.
	late := err == nil && storm.Label == api.Suspect && (storm.Subregions[0].Reason == p.Reason || alarms[0].Opened < cleared)
	t.mustClearAgain = t.mustClearAgain || late
	return late
}

// cameToLightLate reports whether there was an attack, and of some alarms one opened after the operator had cleared all the others.
func cameToLightLate(sc *scenario.Scenario, alarms []api.Alarm, cleared api.Time) bool {
	fresh := func(a api.Alarm) bool { return a.Opened >= cleared }
	uncleared := func(a api.Alarm) bool { return !fresh(a) && a.Closed == nil }
	return len(sc.Attackers) > 0 && slices.ContainsFunc(alarms, fresh) && !slices.ContainsFunc(alarms, uncleared)
}

func (t *trial) clearAgain(ctx context.Context, sc *scenario.Scenario) error {
	if !t.mustClearAgain {
		return nil
	}
	t.clearedAgain = true
	t.answerAlarms(true)
	if err := t.RunUntil(ctx, t.Elapsed()+clearBefore); err != nil {
		return err
	}
	return t.checkLabels(ctx, sc)
}

// missing counts the slots that honest sensors lack; among them those whose way to storage was
// broken for a while; and apart from them those whose sensors had no way at all. One that was captured may
// have spent its own radio budget for minutes to come.
func (t *trial) missing(a *api.Answer) (slots, interrupted, cutOff int) {
	for _, g := range a.Gaps {
		if t.capturedSensors[message.SensorName(roster.SensorID(g.Sensor))] {
			continue
		}
		for at := g.From.UTC(); !at.After(g.To.UTC()); at = at.Add(t.Plan.Period) {
			switch ever, broke := wayToStorage(t.field, roster.SensorID(g.Sensor), roster.TimeOf(at), t.Plan.Lag); {
			case !ever:
				cutOff++
			case broke:
				slots, interrupted = slots+1, interrupted+1
			default:
				slots++
			}
		}
	}
	return slots, interrupted, cutOff
}

// checkActions excuses only a control disk that was lost on top of faults beyond the promises, or the loss of every copy.
func (t *trial) checkActions() {
	for replica := range t.Plan.Replicas {
		o, serving := t.Observe(replica)
		for s := range t.Plan.Subregions() {
			for _, a := range t.confirmed[s] {
				if serving && !slices.Contains(o.Actions, a) && (len(t.controlLost) == 0 || t.Checker().RecordTolerated(s, a.At)) &&
					!t.lostBeforeStorage(s, a) && !t.lostMarooned(s, a) {
					t.breach(ActionsSurvive, "replica %d lacks the %s of %s at %v", replica, a.What, a.Subject, a.At)
				}
			}
		}
	}
}

// redialWithin allows for a node's wait between calls, and a handshake.
const redialWithin = 3 * time.Second

type placedAction struct {
	subregion int
	action    api.Action
}

// noteStoredActions is called just before a control process loses its disk.
func (t *trial) noteStoredActions() {
	for s, actions := range t.confirmed {
		for _, a := range actions {
			if !slices.Contains(t.reachedStorage, placedAction{s, a}) && t.onStorage(s, a) {
				t.reachedStorage = append(t.reachedStorage, placedAction{s, a})
			}
		}
	}
}

func (t *trial) onStorage(s int, a api.Action) bool {
	return slices.ContainsFunc(t.Plan.Holders(s), func(n int) bool { return t.officeLogHas(t.Disk(n), s, codec.Encode(a)) })
}

// lostBeforeStorage reports whether an action was on control disks alone, since no holder
// of its subregion could be reached, until every replica of its shard had lost its disk,
// and none of them had had the chance to copy it from another.
// A holder whose link has just been mended is out of reach until it has called again, unless its disk shows otherwise.
func (t *trial) lostBeforeStorage(s int, a api.Action) bool {
	replicas, given, redial := t.Plan.ReplicasOf(t.Plan.ShardOf(s)), a.At, api.Time(redialWithin.Milliseconds())
	if slices.Contains(t.reachedStorage, placedAction{s, a}) {
		redial = 0
	}
	for _, c := range replicas {
		for _, last := range t.controlLost[c] {
			emptied := func(other int) bool {
				return slices.ContainsFunc(t.controlLost[other], func(at api.Time) bool {
					return given <= at && at <= last && !t.Checker().ControlsMet(at, last)
				})
			}
			if !slices.ContainsFunc(replicas, func(other int) bool { return !emptied(other) }) && t.Checker().CutOff(s, given, last-redial) {
				return true
			}
		}
	}
	return false
}

// adoptWithin allows for two batches, and for an offer if a push was lost.
const adoptWithin = 5 * time.Second

// checkAgreement asks the replicas in turn, the first of them twice. Rows may
// arrive meanwhile, but no answer may lack one that the one before it had.
func (t *trial) checkAgreement(ctx context.Context) error {
	now := t.Now().Stamp()
	q := api.Query{Kind: "pressure", From: now - api.Time(t.kept().Milliseconds()), To: now - api.Time(time.Minute.Milliseconds())}
	var earlier []api.Reading
	for range t.Plan.Replicas + 1 {
		answer, err := t.Ask(ctx, q)
		if err != nil {
			return ctx.Err() // checkLabels has reported it
		}
		rows := map[api.Reading]bool{}
		for _, r := range answer.Readings {
			rows[r] = true
		}
		for _, r := range earlier {
			if !rows[r] {
				t.breach(ReplicasAgree, "only one has the row %+v", r)
			}
		}
		earlier = answer.Readings
	}
	// The newest of those rows may have reached a neighbour only this instant.
	if err := t.RunUntil(ctx, t.Elapsed()+adoptWithin); err != nil {
		return err
	}
	t.checkAdopted(earlier)

	// A record takes a moment to spread, so alarms need only agree at some time.
	var first, other loadgen.Observation
	for range 20 {
		first, _ = t.Observe(0)
		other = first
		for replica := 1; replica < t.Plan.Replicas && reflect.DeepEqual(first.Alarms, other.Alarms); replica++ {
			other, _ = t.Observe(replica)
		}
		if reflect.DeepEqual(first.Alarms, other.Alarms) {
			return nil
		}
		if err := t.RunUntil(ctx, t.Elapsed()+time.Second); err != nil {
			return err
		}
	}
	t.breach(ReplicasAgree, "one has the alarms %+v, another %+v", first.Alarms, other.Alarms)
	return nil
}

// kept returns a window that covers the run, but no expired data.
func (t *trial) kept() time.Duration {
	return min(t.Elapsed().Truncate(time.Second), t.Plan.Retention-30*time.Second)
}
