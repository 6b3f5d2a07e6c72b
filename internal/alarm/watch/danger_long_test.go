package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

func TestARuleWithALongWindowAlarmsInTheSecondThatItIsMet(t *testing.T) {
	for _, rule := range []api.Threshold{{Count: 1}, {Count: 3, Share: 0.01}, {Count: 3, Within: 50}} {
		rule.Above, rule.Over = new(150.0), api.Duration(time.Hour)
		r := newRig(t, func(c *roster.Config) {
			c.Reach, c.Sensors, c.Danger = 0, []int{2, 2, 100, 2, 2}, []api.Rule{{Threshold: rule}}
		})
		turn := 28 // that is subregion 2's, and its next is 30 s later
		for _, id := range r.Plan.Members(2) {
			r.watcher.WatchDanger(r.Sub.Index, turn)
			if parttest.Finish(r.watcher.JudgeDanger); turn == 28+rule.Count {
				break
			}
			if r.Plan.Kind(id) == roster.Pressure {
				r.After(time.Second)
				rep := parttest.Reading(id, r.Plan.LastDue(id, r.Now()))
				rep.Subregion, rep.Value = 2, 1720
				r.Report(rep)
				turn++
			}
		}
		if r.briefed().openDanger(2) == nil {
			t.Errorf("%v has no alarm", rule)
		}
	}
}

func TestALongWindowIsReadWholeOnlyInItsTurnThoughSensorsAreRetired(t *testing.T) {
	r := newRig(t, func(c *roster.Config) {
		c.Sensors = []int{2, 2, 100, 2, 2}
		c.Danger = []api.Rule{{Threshold: api.Threshold{Above: new(150.0), Over: api.Duration(time.Hour)}}}
	})
	for _, id := range r.Plan.Members(2)[:10] {
		r.Ledger.Obey(r.Ledger.NewOrder(r.Now(), r.Now(), id, ledger.Retire))
	}
	r.After(2 * time.Minute)
	const every = 30
	for turn, j := 28, r.briefed(); turn < 100; turn++ {
		r.After(time.Second)
		l, _ := r.watcher.evaluate(r.watcher.layout.Subregion(2))
		l = j.begin(r.watcher.danger.complete(l), j.tallies, 0, nil)
		if due := j.longWindowDue(l, j.census.rulesIn(j.rules.current(), 2, l.present)[0], turns{turn, turn}, every); due != (turn%every == 28) {
			t.Fatalf("in turn %d, due is %v", turn, due)
		}
	}
}
