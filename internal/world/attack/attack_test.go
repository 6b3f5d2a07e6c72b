package attack_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// What each attacker does to the promises is tested in package sim. These
// tests hold the attackers to their settings.

type events []truth.Event

func (l *events) Record(e truth.Event) { *l = append(*l, e) }

func (l events) of(kind string) events {
	return slices.DeleteFunc(slices.Clone(l), func(e truth.Event) bool { return e.Event != kind })
}

const (
	from    = time.Minute
	lasting = 4 * time.Minute
)

func load(t *testing.T, attacker string) *scenario.Scenario {
	t.Helper()
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 2, Set: []string{
		"queries.rate=0", "queries.watch=0", "queries.census=0", "replicas=1", "values.seepage=[{subregions: 1, share: 0.5}]",
		fmt.Sprintf("attackers=[{subregions: 1, at: %v, for: %v, %s}]", from, lasting, attacker),
	}})
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func run(t *testing.T, attacker string) (log events) {
	t.Helper()
	t.Parallel()
	if _, err := sim.Run(context.Background(), load(t, attacker), sim.Options{For: from + lasting + time.Minute, Truth: &log}); err != nil {
		t.Fatal(err)
	}
	return log
}

func into(e truth.Event) time.Duration { return roster.TimeOf(e.At.UTC()).Sub(sim.Start) - from }

func TestRelaysSpendTheirBudgetAndNoMore(t *testing.T) {
	log := run(t, "kind: drop-blind, sensors: 20, budget: 0.01")
	// Each of 200 sensors sends two packets a period. The budget starts with one period's.
	allowed := int(0.01 * 400 * (lasting.Seconds()/30 + 1))
	if drops := len(log.of(truth.Attacked)); drops > allowed || drops < allowed*3/4 {
		t.Errorf("%d drops on a budget of %d", drops, allowed)
	}
	if captured := log.of(truth.Captured); len(captured) != 20 || into(captured[0]) != 0 {
		t.Errorf("captured: %+v", captured)
	}
}

func TestOnlyAlarmingReadingsAreDroppedAndOnlyWhileOn(t *testing.T) {
	log := run(t, "kind: drop-alarming, on: 30s, off: 30s")
	drops, produced := log.of(truth.Attacked), log.of(truth.Produced)
	if len(drops) < 5 {
		t.Fatalf("only %d drops: the captured sensors are not on the paths", len(drops))
	}
	for _, d := range drops {
		reading := produced[slices.IndexFunc(produced, func(p truth.Event) bool { return p.Sensor == d.Sensor && p.Time == d.Time })]
		if at := into(d); at < 0 || at > lasting || at%time.Minute >= 30*time.Second || reading.Value <= 80 || reading.Subregion != 1 {
			t.Errorf("dropped %+v, %v into the attack", reading, at)
		}
	}
}

func TestRelaysTakeTurns(t *testing.T) {
	byTurn := map[time.Duration]message.Name{}
	for _, d := range run(t, "kind: drop-in-turns, on: 1m").of(truth.Attacked) {
		turn := into(d) / time.Minute
		if other := byTurn[turn]; other != "" && other != d.By {
			t.Errorf("%s and %s both dropped in turn %d", other, d.By, turn)
		}
		byTurn[turn] = d.By
	}
	if len(byTurn) < 2 {
		t.Errorf("drops in turns %v", byTurn)
	}
}

func TestCapturedSensorsStayNearStorage(t *testing.T) {
	sc := load(t, "kind: masking")
	plan, err := sc.Plan(sim.Start)
	if err != nil {
		t.Fatal(err)
	}
	field, err := sc.Field(plan)
	if err != nil {
		t.Fatal(err)
	}
	captured := attack.New(attack.World{Plan: plan, Attacks: sc.Attacks(plan), Locate: field.Locate}).Captured()
	if len(captured) != 3 {
		t.Fatalf("captured %v", captured)
	}
	storage, _ := plan.StorageAt(1)
	for _, id := range captured {
		if away := math.Abs(field.Locate(id, sim.Start.Add(from+lasting/2)).X - storage); away > 2*plan.Range {
			t.Errorf("sensor %d is %.0f m from storage halfway through", id, away)
		}
	}
}

func TestValidate(t *testing.T) {
	for want, c := range map[string]attack.Config{
		"use one of masking": {Kind: "gremlin"},
		"-1 sensors":         {Kind: attack.Masking, Sensors: -1},
		"between 0 and 1":    {Kind: attack.Masking, Budget: math.NaN()},
		"holds no reports":   {Kind: attack.Masking, Hold: time.Second},
		"cannot hold":        {Kind: attack.MaskByHolding, Hold: -time.Second},
		"off needs on":       {Kind: attack.Hide, Off: time.Second},
	} {
		if err := c.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", c, err, want)
		}
	}
}

func TestRovingRelaysArePickedAgainAndWorkOnlyOnceCaptured(t *testing.T) {
	log := run(t, "kind: mask-and-lie, sensors: 4")
	captured := map[message.Name]time.Duration{}
	for _, e := range log.of(truth.Captured) {
		captured[e.Who] = into(e)
	}
	byShift := [2]map[message.Name]bool{{}, {}}
	for _, d := range log.of(truth.Attacked) {
		if since, ok := captured[d.By]; !ok || since > into(d) {
			t.Fatalf("%s dropped a reading %v into the attack, before it was captured", d.By, into(d))
		}
		byShift[into(d)/(2*time.Minute)][d.By] = true
	}
	if len(captured) <= 4 || len(byShift[0]) > 4 || len(byShift[1]) > 4 || len(byShift[1]) == 0 {
		t.Errorf("captured %v; at work %v", captured, byShift)
	}
}

func TestRelaysThatHoldReportsAreFoundAndNoHonestOneIsNamed(t *testing.T) {
	for _, kind := range []attack.Kind{attack.MaskByHolding, attack.HoldAndLie} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			result, err := sim.Run(t.Context(), load(t, fmt.Sprintf("kind: %s, sensors: 12", kind)), sim.Options{For: from + lasting + time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			if result.MisbehaviourAlarms != 1 || result.BrokenPromises > 0 {
				t.Errorf("%d alarms\n%s", result.MisbehaviourAlarms, result.Details())
			}
		})
	}
}

func TestQuietRelaysDropTheWorstReadingsUnnoticed(t *testing.T) {
	t.Parallel()
	var log events
	result, err := sim.Run(context.Background(), load(t, "kind: mask-quietly, sensors: 40"), sim.Options{For: from + lasting, Truth: &log})
	if err != nil {
		t.Fatal(err)
	}
	mean := func(of events) (sum float64, n int) {
		for _, p := range log.of(truth.Produced) {
			if p.Kind == "pressure" && p.Value > 80 && slices.ContainsFunc(of, func(e truth.Event) bool { return e.Sensor == p.Sensor && e.Time == p.Time }) {
				sum, n = sum+p.Value, n+1
			}
		}
		return sum / float64(n), n
	}
	all, _ := mean(log.of(truth.Produced))
	if dropped, n := mean(log.of(truth.Attacked)); n < 10 || dropped <= all || result.MisbehaviourAlarms > 0 {
		t.Errorf("%d alarms; dropped %d readings of %.1f kPa on average, among alarming ones of %.1f", result.MisbehaviourAlarms, n, dropped, all)
	}
}

// The attack begins as the power comes back, so the old alarming readings come by in packs.
func TestRelaysDropAndSpoilRiders(t *testing.T) {
	for _, kind := range []string{"drop-alarming", "alter-digests", "mask-and-lie", "spoof-receipts"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const repair = 5 * time.Minute
			sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 2, Set: []string{
				"layout.sensors=60", "layout.length=200", "queries.rate=0.2", "replicas=1", "values.floods=[{subregions: 0-1, for: 4m, share: 0.6}]",
				"faults=[{what: power-loss, who: storage 0-1, at: 1m, for: 4m}]",
				fmt.Sprintf("attackers=[{subregions: 1, at: %v, for: 2m, kind: %s, sensors: 20, budget: 0.5}]", repair, kind),
			}})
			if err != nil {
				t.Fatal(err)
			}
			var log events
			result, err := sim.Run(t.Context(), sc, sim.Options{For: 15 * time.Minute, Truth: &log})
			if err != nil || result.BrokenPromises > 0 {
				t.Fatal(err, result.Details())
			}
			old := 0
			for _, e := range log.of(truth.Attacked) {
				if e.Time < sim.Start.Add(repair-time.Minute).Stamp() {
					old++
				}
				if !slices.ContainsFunc(log, func(o truth.Event) bool {
					return o.Event == truth.Acknowledged && o.Sensor == e.Sensor && o.Time == e.Time
				}) {
					t.Errorf("no receipt ever came for %+v", e)
				}
			}
			if old < 5 {
				t.Errorf("only %d old readings were attacked", old)
			}
		})
	}
}
