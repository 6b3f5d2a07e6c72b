package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// pressuresOf asks about all of a subregion's pressures until now.
func (b *bench) pressuresOf(s int) query.Query {
	q := b.above80(s)
	q.Values.Min = 0
	return q
}

func (b *bench) killHolders(s int) {
	for _, node := range b.plan.Holders(s) {
		b.kill(store(node))
	}
}

func TestAReplicaGetsFromItsTwinTheRowsOfASubregionWhoseHoldersAreOut(t *testing.T) {
	for name, tc := range map[string]struct{ wiped, sealed bool }{
		"after it was down": {}, "on an empty disk": {wiped: true}, "when some are sealed": {wiped: true, sealed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, sealsSoon)
			if tc.sealed {
				b.run(sealedWithin)
				b.requireSealed(2, 0)
			}
			b.kill(center(1))
			b.run(time.Minute)
			q, returnsWith := b.pressuresOf(2), b.afterPowerCut(center(1))
			b.killHolders(2)
			if tc.wiped {
				returnsWith = disk.NewMemory()
			}
			b.start(center(1), returnsWith)
			b.run(30 * time.Second)
			want, got := b.askAt(0, q), b.askAt(1, q)
			if len(want.Readings) == 0 || !slices.Equal(got.Readings, want.Readings) || got.Label != api.Unavailable {
				t.Errorf("it has %d of %d rows, and says %s", len(got.Readings), len(want.Readings), got.Label)
			}
			if short := b.control(1).MayLackReadings(); short != nil {
				t.Errorf("it still doubts subregions %v", short)
			}
			for _, node := range b.plan.Holders(2) {
				b.start(store(node), b.disks[store(node)])
			}
			b.run(time.Minute)
			b.expect(b.askAt(1, q), api.Complete, len(want.Readings), 0)
			b.expectNoMisbehaviour()
		})
	}
}

func TestAReplicaSaysThatItsTwinMayHaveMoreRows(t *testing.T) {
	for name, lost := range map[string]func(*message.Message) bool{
		"while it cannot hear that":   func(*message.Message) bool { return true },
		"while they have yet to come": func(m *message.Message) bool { return m.Batches != nil && !m.Batches.Fetch.Log.Office },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			b.killHolders(2)
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				if from == center(0) && to == center(1) && lost(m) {
					return nil
				}
				return m
			}
			b.start(center(1), disk.NewMemory())
			b.run(30 * time.Second)
			if short := b.control(1).MayLackReadings(); !slices.Contains(short, 2) {
				t.Errorf("it doubts only subregions %v", short)
			}
			b.heal()
			b.run(10 * time.Second)
			if short := b.control(1).MayLackReadings(); short != nil {
				t.Errorf("it still doubts subregions %v", short)
			}
		})
	}
}

// miscountAtABorder has a shard return while the holders of its neighbour's log are out, and says what is wrong with the totals.
// Without that log, it has the neighbour's slots as silent wherever their sensors can have walked.
func miscountAtABorder(t *testing.T, tamper func(from, to message.Addr, m *message.Message) *message.Message) string {
	b := running(t, func(c *roster.Config) { c.ShardSize, c.Replicas, c.Length = 3, 1, 50 })
	b.kill(center(1))
	b.run(2 * time.Minute)
	west, east := b.pressuresOf(2), b.pressuresOf(3)
	b.killHolders(2)
	b.tamper = tamper
	b.start(center(1), b.afterPowerCut(center(1)))
	b.run(time.Minute)
	whole := west.EmptyAnswer()
	query.ShardSplit{Subregions: west.Subregions}.Merge(whole, b.askAt(0, west), "")
	query.ShardSplit{Subregions: east.Subregions}.Merge(whole, b.askAt(1, east), "")
	slots := 0
	for _, id := range slices.Concat(b.plan.Members(2)[:perSubregion], b.plan.Members(3)[:perSubregion]) {
		if b.plan.Kind(id) == roster.Pressure {
			slots += int(b.plan.LastDue(id, west.To)) + 1
		}
	}
	if totals := query.Heading(b.plan, api.Query{}, whole).Totals; totals.Expected != slots {
		return fmt.Sprintf("there are %d slots, and the totals are %+v", slots, totals)
	}
	return ""
}

func TestTotalsCountASlotOnceAcrossABorderWhileItsHoldersAreOut(t *testing.T) {
	if wrong := miscountAtABorder(t, nil); wrong != "" {
		t.Error(wrong)
	}
}

func TestKnownIssueTotalsCountASlotTwiceWhileAShardCanGetALogFromNobody(t *testing.T) {
	known.Issue(t, miscountAtABorder(t, apart(0, 1)))
}

func TestKnownIssueTotalsCountEachVersionOfASlot(t *testing.T) {
	b := running(t)
	b.run(b.plan.Lag)
	q := b.pressuresOf(2)
	q.To = b.now.Add(-b.plan.Lag)
	expected := func() int { return query.Heading(b.plan, api.Query{}, b.askAt(0, q)).Totals.Expected }
	before, found := expected(), ""
	b.hear(2, b.reading(21, b.plan.LastDue(21, q.To), alarming))
	b.run(time.Second)
	if after := expected(); after != before {
		found = fmt.Sprintf("the same window's slots go from %d to %d", before, after)
	}
	known.Issue(t, found)
}
