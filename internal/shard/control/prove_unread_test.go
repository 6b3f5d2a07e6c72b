package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// Sensor 11's last reading, from the far end of subregion 1, was withheld. An empty replica knows it from the accusation, and has yet to read that log.
func TestAProofHoldsThoughOnlyAnAccusationTellsWhereASensorWas(t *testing.T) {
	b := running(t, oneReplica)
	b.lie(1, func(s *signedlog.Statement) {
		s.Rows = slices.DeleteFunc(s.Rows, func(r signedlog.Row) bool { return r.Value == alarming })
	})
	far := b.skip(11)
	far.X, b.mute[11] = 0, true
	b.hear(1, far)
	b.run(time.Minute)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if log, ok := logIn(m); ok && !log.Office && log.Subregion <= 2 {
			return nil
		}
		return m
	}
	b.work = nil
	b.start(center(0), disk.NewMemory())
	b.run(40 * time.Second)
	taken := b.plan.TimeOf(far.Slot)
	a, _ := b.proven(taken.Add(2*b.plan.Period), taken.Add(4*b.plan.Period))
	for _, g := range a.Gaps {
		if g.Sensor == 11 {
			t.Errorf("the process does not know where the sensor was: %+v", g)
		}
	}
}
