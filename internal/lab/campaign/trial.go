package campaign

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// The rules that a campaign adds to the checker's.
const (
	RunsOn          check.Rule = "no node panics, spins or fails to start"
	SyncedFirst     check.Rule = "a receipt follows syncs on the primary and a backup"
	StoresAreWhole  check.Rule = "a node starts on a whole store or a new one"
	RulesAreInReach check.Rule = "a flood can meet the default danger rules in a subregion of any size"
	SlowSiteIsNamed check.Rule = "a slow control site has its alarm"
	LabelsReturn    check.Rule = "recovery: labels return"
	SensorsReturn   check.Rule = "recovery: readings arrive again"
	ReadingsReturn  check.Rule = "recovery: every reading of a surviving sensor comes back"
	CopiesReturn    check.Rule = "recovery: every acknowledged reading is on all its holders"
	ExpiryGoesOn    check.Rule = "recovery: old readings expire"
	SealingGoesOn   check.Rule = "recovery: settled readings are sealed"
	RotIsReported   check.Rule = "recovery: an altered segment is reported"
	PrimaryAdopts   check.Rule = "recovery: what a neighbour logged ends up at the primary"
	ActionsSurvive  check.Rule = "recovery: confirmed operator actions are kept"
	ReplicasAgree   check.Rule = "recovery: replicas show the same rows and alarms"
)

// Outcome is how one scenario went.
type Outcome struct {
	Seed uint64 `json:"seed"`
	// Violations has an example of each broken rule. It is empty if the seed passed.
	Violations []check.Violation `json:"violations"`
	// Verdict is nil if the run could not finish.
	Verdict *check.Result `json:"-"`
	// Receipts counts the acknowledged readings that were looked for on the disks.
	Receipts int `json:"-"`
	// Posts is zero unless the run had instruments.
	Posts PostCounts `json:"-"`
}

// trial is one scenario's run, with the checks that need a look inside it.
type trial struct {
	*sim.Simulation
	Outcome
	field *field.Field
	// produced has every reading's subregion; stored is those with a receipt.
	produced map[roster.Slot]int
	stored   []roster.Slot
	// values has what was read for each slot. A captured sensor may have several versions.
	values map[roster.Slot][]roster.Value
	// storedEarly counts those that had their receipt before any fault.
	storedEarly     int
	capturedSensors map[message.Name]bool
	dead            map[roster.SensorID]bool
	// confirmed has the operator's actions by subregion. controlLost has when each control process lost its disk.
	confirmed   map[int][]api.Action
	controlLost map[int][]api.Time
	marooned    []*marooned
	// reachedStorage has those that a holder had when some control process lost its disk.
	reachedStorage []placedAction
	// mustReport is set once a segment has been altered that the control center has to find.
	mustReport bool
	// mustClearAgain is set if an attack came to light after the operator had cleared the alarms.
	mustClearAgain, clearedAgain bool
	// settled is how far each subregion's log had got in time to be sealed by the end.
	settled     []signedlog.Vector
	secondLooks []secondLook
	// postings is nil unless the run has instruments.
	postings *postings
}

// Try runs a scenario that Draw made, and checks it.
// The error is only ever the context's.
func Try(ctx context.Context, sc *scenario.Scenario) (Outcome, error) { return Options{}.Try(ctx, sc) }

// Try is the function, in parts if the options say so.
func (o Options) Try(ctx context.Context, sc *scenario.Scenario) (Outcome, error) {
	t := &trial{
		Outcome: Outcome{Seed: sc.Seed}, produced: map[roster.Slot]int{}, values: map[roster.Slot][]roster.Value{},
		dead: map[roster.SensorID]bool{}, capturedSensors: map[message.Name]bool{}, confirmed: map[int][]api.Action{}, controlLost: map[int][]api.Time{},
	}
	var err error
	t.Simulation, err = sim.New(sc, sim.Options{
		Truth: t, RememberAll: true, AskPoor: true, Encode: sc.Seed%8 == 0, Stragglers: sc.Seed%3 == 0, CopyRate: [...]float64{0, 100e3, -1}[sc.Seed/3%3],
		Stretch: o.stretch(sc.Seed), Confirmed: t.confirm, Observation: func(o loadgen.Observation) {
			t.checkSlowSite(sc, o)
			t.checkSleepers(sc)
		},
	})
	if err == nil {
		defer t.Close()
		t.field, err = sc.Field(t.Plan)
	}
	if err == nil && isOverload(sc) {
		err = t.runOverload(ctx, sc)
	} else if err == nil {
		if o.Posts {
			t.beginPosts(sc)
		}
		err = t.run(ctx, sc)
	}
	if err != nil && ctx.Err() == nil {
		t.Violations = append(t.Violations, check.Violation{Rule: RunsOn, Detail: err.Error()})
	}
	return t.Outcome, ctx.Err()
}

func (t *trial) run(ctx context.Context, sc *scenario.Scenario) error {
	t.alterSegment(sc)
	// Promise 4 has no grace period, so a query follows each step at once.
	lastFault, refill := stormEnd(sc), time.Duration(0)
	for _, step := range scenario.Timeline(sc.Faults) {
		if err := t.watchTakeover(ctx, sc, step.At); err != nil {
			return err
		}
		// An operator acts just before it, so that it may strike a record on its way.
		if err := t.RunUntil(ctx, t.When(step.At)-time.Duration(sc.Seed%8)*time.Millisecond-1); err != nil {
			return err
		}
		if isReplacement(sc, step) && t.When(step.At) > lastFault {
			if err := t.awaitRecovery(ctx, lastFault, refill); err != nil {
				return err
			}
			lastFault, refill = t.When(step.At), 0
		}
		if isReplacement(sc, step) {
			refill = max(refill, t.outageRefill(sc, step.Who))
		} else if step.What == scenario.Wipe && step.Who.Role == scenario.Storage { // it has had the rest of the storm already
			refill = max(refill, t.outageRefill(sc, step.Who)-max(0, stormEnd(sc)-step.At))
		}
		t.answerAlarms(false)
		recent := api.Query{Kind: "pressure", Last: min(endOf(sc)-end+2*time.Minute, t.Plan.Retention)}
		if step.Who.Role == scenario.Control && slices.Contains(unseatings, step.What) {
			// Each replica gets a query so late that even on a LAN it still waits for the leader's probe.
			if err := t.RunUntil(ctx, t.When(step.At)-150*time.Microsecond); err != nil {
				return err
			}
			for range t.Plan.Replicas {
				t.Send(recent)
			}
		}
		if step.What == scenario.Revoke { // a receipt no longer binds the system to keep its reading
			t.capturedSensors[step.Who.Name()] = true
		}
		if err := t.RunUntil(ctx, t.When(step.At)+time.Millisecond); err != nil {
			return err
		}
		t.checkStore(sc, step.Who)
		t.Send(recent)
	}
	if err := t.runRefilling(ctx, endOf(sc)-clearBefore-t.Plan.SealAfter, &refill); err != nil {
		return err
	}
	t.noteLogs()
	if err := t.runRefilling(ctx, endOf(sc)-clearBefore, &refill); err != nil {
		return err
	}
	t.answerAlarms(true)
	if err := t.RunUntil(ctx, t.When(endOf(sc))); err != nil {
		return err
	}
	t.checkNodes(sc)
	t.checkRest()
	t.checkDefaultRules(sc)
	t.checkActions()
	t.checkExpiry()
	t.checkSealing()
	if err := cmp.Or(t.checkLabels(ctx, sc), t.checkAgreement(ctx), t.checkCopies(ctx), t.lookAgain(ctx), t.clearAgain(ctx, sc), t.lookAgain(ctx), t.checkReadings(ctx, sc), t.checkPosts(ctx)); err != nil {
		return err
	}
	t.conclude()
	return nil
}

// conclude takes the checker's verdict.
func (t *trial) conclude() {
	t.Verdict, t.Receipts = t.Result().Result, len(t.stored)
	for _, v := range t.Verdict.Violations {
		t.violate(v)
	}
}

func (t *trial) violate(v check.Violation) {
	if !slices.ContainsFunc(t.Violations, func(o check.Violation) bool { return o.Rule == v.Rule }) {
		t.Violations = append(t.Violations, v)
	}
}

func (t *trial) breach(rule check.Rule, format string, args ...any) {
	t.violate(check.Violation{Rule: rule, At: t.Now().Stamp(), Detail: fmt.Sprintf(format, args...)})
}

// Record implements truth.Sink.
func (t *trial) Record(e truth.Event) {
	who, _ := scenario.ParseTarget(string(e.Who))
	switch {
	case e.Event == truth.Produced:
		t.produced[t.slot(e)] = e.Subregion
		t.values[t.slot(e)] = append(t.values[t.slot(e)], roster.ValueOf(e.Value))
	case e.Event == truth.Acknowledged && !t.capturedSensors[message.SensorName(roster.SensorID(e.Sensor))]:
		t.stored = append(t.stored, t.slot(e))
		if t.Elapsed() < stormFrom {
			t.storedEarly++
		}
		t.checkReceipt(t.slot(e))
	case e.Event == truth.Captured && who.Role == scenario.Sensor:
		t.capturedSensors[e.Who] = true
	case (e.Event == truth.Fault || e.Event == truth.Repair) && who.Role == scenario.Sensor:
		t.noteDeath(e, roster.SensorID(who.Index))
	case e.Event == truth.Fault && who.Role == scenario.Control && truth.LosesDisk(e.What):
		t.controlLost[who.Index] = append(t.controlLost[who.Index], e.At)
		t.noteStoredActions()
		t.loseMarooned(who.Index, e.What == truth.Rollback)
	case e.Event == truth.Repair && who.Role == scenario.Control && (e.What == truth.Cut || e.What == ""):
		t.rescueMarooned(who.Index)
	}
}

func (t *trial) slot(e truth.Event) roster.Slot {
	return roster.Slot{Sensor: roster.SensorID(e.Sensor), Period: t.Plan.PeriodAt(query.Instant(e.Time))}
}

// answerAlarms has the operator acknowledge every alarm, and clear those of misbehaviour if told to.
func (t *trial) answerAlarms(clearing bool) {
	actions := map[string]string{}
	for replica := range t.Views() {
		o, _ := t.Observe(replica)
		for _, a := range o.Alarms {
			if clearing && a.Kind == api.Misbehaviour {
				actions[a.ID] = api.VerbClear
			} else if a.Acknowledged == nil {
				actions[a.ID] = api.VerbAck
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(actions)) {
		t.ActOnAlarm(id, actions[id])
	}
}
