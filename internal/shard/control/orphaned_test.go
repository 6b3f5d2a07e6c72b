package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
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
	west.Bordering = query.Bordering(b.plan, []int{2, 3})
	east.Bordering = west.Bordering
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

func TestTotalsCountASlotOnceWhileAShardCanGetALogFromNobody(t *testing.T) {
	if wrong := miscountAtABorder(t, apart(0, 1)); wrong != "" {
		t.Error(wrong)
	}
}

func TestTotalsCountASlotOnceHoweverManyVersionsItHas(t *testing.T) {
	const sensor = 21
	for name, second := range map[string]func(*bench, roster.Period){
		"logged":  func(b *bench, p roster.Period) { b.hear(2, b.reading(sensor, p, alarming)) },
		"carried": func(b *bench, p roster.Period) { b.carryTo(4, b.reading(sensor, p, alarming)) },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.run(b.plan.Lag)
			q := b.above80(2) // which lists only the second
			q.To = b.now.Add(-b.plan.Lag)
			before := query.Heading(b.plan, api.Query{}, b.askAt(0, q)).Totals
			second(b, b.plan.LastDue(sensor, q.To))
			b.run(time.Second)
			a := b.askAt(0, q)
			if after := query.Heading(b.plan, api.Query{}, a).Totals; after != before || a.Label != api.Suspect {
				t.Errorf("the same window's totals go from %+v to %+v, and it is %s", before, after, a.Label)
			}
		})
	}
}

// With no storage node to vouch for the revisions, it may not take its twin's readings.
func TestAReplicaThatStartsInAnOutageBehindItsTwinServesAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	plain := running(t)
	b := restoredBench{plain, plain.emptyBook()}
	for _, who := range b.order {
		b.startInEra(who, b.disks[who])
	}
	b.run(time.Minute)
	b.kill(center(1))
	b.run(20 * time.Second)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.work = nil
	for c := range 2 {
		b.startInEra(center(c), b.disks[center(c)])
	}
	b.run(25 * time.Second)
	if short := b.control(1).MayLackReadings(); !b.control(0).Ready() || !b.control(1).Ready() || len(short) != b.plan.Subregions() {
		t.Errorf("ready: %v and %v; the second may lack readings of %v", b.control(0).Ready(), b.control(1).Ready(), short)
	}
}
