package control

import (
	"slices"
	"testing"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// finishBackground takes its steps, and calls between after each.
func (r *rig) finishBackground(between func()) {
	for r.background.Due() != steady.Never {
		if aside := r.background.Step(r.background.Due(), &r.mu); aside != nil {
			aside()
		}
		between()
	}
}

func TestACheckpointThatIsMadeInStepsHasWhatCameBetweenThem(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{10}, 50) })
	r.allReport(0)
	r.later(&r.background.saving)
	steps := roster.Period(0)
	r.finishBackground(func() {
		steps++
		other := readingOf(23, 0) // its page has been encoded already
		other.Value = roster.Value(steps)
		r.log(readingOf(21, steps), other)
	})
	rows := r.rows()
	if r.restart(); steps < 4 || r.Disk.Get(cursorsKey) == nil || !slices.Equal(r.rows(), rows) {
		t.Errorf("after %d steps and a restart it has %v, not %v", steps, r.rows(), rows)
	}
}

func TestAProcessWhoseHeartbeatIsAlwaysDueStillJudgesLateReadings(t *testing.T) {
	r := newFloodRig(t)
	r.logReadings(10, 1000, 21)
	for range 20 * beats {
		r.after(2 * heartbeat / beats)
		r.Tick(r.now())
	}
	if r.sub.alarms.Latest(alarm.LateDanger) == nil {
		t.Error("it does not")
	}
}
