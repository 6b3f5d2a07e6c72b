package campaign

import (
	"testing"

	"example.com/levee/internal/world/scenario"
)

// Two shards' alarms are shown as one while both are cut off, and come apart
// when one learns that its own had closed earlier.
func TestNoAcknowledgementIsLostWhenAlarmsComeApart(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
seed: 10066
layout: {subregions: 4, sensors: 75, uneven: 0.2, spares: 2, length: 300}
mobility: {roam: 90}
values: {pressure: {mean: 60, spread: 12.92}}
deployment: {shard_size: 1}
queries: {rate: 0.5, watch: 0.5, census: 0.5, max_window: 9m}
faults:
  - {what: restart, who: cluster, at: 2m46.553s}
  - {what: cut, who: storage 3, at: 2m46.578s, for: 24.309s}
  - {what: cut, who: control 2, at: 2m50.725s, for: 45.841s, direction: in}
  - {what: cut, who: control 0, at: 3m6.031s, for: 1m53.969s}
  - {what: cut, who: storage 1, at: 3m29.888s, for: 30.371s, from: control, direction: in}
`))
	if err != nil {
		t.Fatal(err)
	}
	if outcome, err := Try(t.Context(), sc); err != nil || len(outcome.Violations) > 0 {
		t.Fatal(outcome, err)
	}
}

// The detour at the end of a thin levee loses two thirds of the reports, though its load is low. One fault follows another at the node.
func TestASilenceBehindALossyDetourSaysThatTheNodeIsOut(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 9802745
layout: {subregions: 4, sensors: 45, length: 300, spares: 2}
mobility: {min_speed: 0.5, max_speed: 1.5, roam: 90}
radio: {loss: 0.15, fringe: 0.28, report_loss: 0.12, flood_loss: 0}
values: {boils: [{km: 0.45, at: 56.959s, for: 1m}]}
protocol: {witnesses: 4, encoding: exception, retention: 3m}
deployment: {replicas: 1}
attackers: [{kind: drop-before-ack, share: 1, subregions: 0, at: 31.016s, for: 3m10.95s}]
faults:
- {what: cut, who: storage 3, at: 52.645s, for: 3m50.425s}
- {what: rollback, who: storage 3, at: 56.095s, for: 1m19.137s, age: 35.542s}
- {what: rollback, who: storage 3, at: 2m16.086s, for: 14.539s, age: 2.294s}
- {what: corrupt, who: storage 3, at: 4m7.565s, for: 52.435s}
- {what: pause, who: storage 1, at: 56.453s, for: 1m54.912s}
- {what: wipe, who: storage 0, at: 4m30.464s, for: 1s}
queries: {rate: 0.5, example: 0.4, watch: 0.5, census: 0.5, odd: 0.2, max_window: 9m}`)
	if len(o.Violations) > 0 {
		t.Error(o)
	}
}

// A backlog shows that a danger grew while its rule was no longer met. Its alarm has closed by then, so a late one asks.
func TestLateGrowthUnderAnAlarmThatHasClosedIsDatedWhenItGrew(t *testing.T) {
	t.Parallel()
	sc, err := Draw(62100867)
	if err != nil {
		t.Fatal(err)
	}
	if outcome, err := Try(t.Context(), sc); err != nil || len(outcome.Violations) > 0 {
		t.Fatal(outcome, err)
	}
}
