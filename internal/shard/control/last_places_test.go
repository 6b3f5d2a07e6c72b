package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// fallSilentInTheWest has sensor 11 heard for the last time as far from subregion 2 as its home allows.
// If lastIsDigest, only a digest tells of the slot after that.
func (b *bench) fallSilentInTheWest(lastIsDigest bool) {
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	if lastIsDigest {
		b.witness(b.skip(11), 12, 13)
	}
	b.mute[11] = true
}

// requireChargedAsBefore gives the only replica a new disk. The silence must then be a gap at home, and none next door.
func (b *bench) requireChargedAsBefore() {
	b.t.Helper()
	recent := func(s int) query.Query {
		q := b.above80(s)
		q.From, q.To = b.now.Add(-30*time.Second), b.now.Add(-b.plan.Lag)
		return q
	}
	b.expect(b.askAt(0, recent(2)), api.Complete, 0, 0)
	b.start(center(0), disk.NewMemory())
	b.run(15 * time.Second)
	b.expect(b.askAt(0, recent(2)), api.Complete, 0, 0)
	if a := b.askAt(0, recent(1)); a.Label != api.GapsExplained {
		b.t.Errorf("at home it says %+v", a.Subregions)
	}
	b.proven(b.now.Add(-30*time.Second), b.now)
}

func slowSensors(c *roster.Config) { c.TopSpeed /= 4 }

func TestANewDiskKnowsWhereASensorFellSilentThoughTheReportHasExpired(t *testing.T) {
	t.Parallel()
	for _, lastIsDigest := range []bool{false, true} {
		b := running(t, keepsOneMinute, oneReplica)
		b.fallSilentInTheWest(lastIsDigest)
		b.run(3 * time.Minute)
		b.requireChargedAsBefore()
	}
}

func TestANewDiskKnowsWhereASensorFellSilentThoughTheReportIsUnread(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica, slowSensors)
	b.fallSilentInTheWest(false)
	silentFrom := b.plan.PeriodAt(b.now)
	b.run(2 * sealedWithin)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.SegmentReply != nil {
			return nil
		}
		return m
	}
	b.requireChargedAsBefore()
	if b.original(center(0), 1, silentFrom) {
		t.Error("the report has not been deleted")
	}
}
