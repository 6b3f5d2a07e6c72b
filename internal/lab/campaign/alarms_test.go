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
