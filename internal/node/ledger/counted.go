package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// An answer's totals count each slot once, but its lists need not show a slot that two parts have counted,
// or one part twice. So a part names what it has counted of the slots that have several versions,
// and of the sensors that another shard also accounts for.

// naming is a part's state for that.
type naming struct {
	bordering bool
	// conflicted and witnessed are of the present chunk: the slots with several versions, and those counted as missing.
	conflicted []roster.Slot
	witnessed  []witnessedSlot
	// named is the result. latest has the index in it of each sensor's latest run of rows.
	named  []api.Counted
	latest map[roster.SensorID]int
}

type witnessedSlot struct {
	roster.Slot
	outOfRange bool
}

// countWitnessed counts a missing reading whose band is known.
func (t *partBuilder) countWitnessed(slot roster.Slot, inRange bool) {
	t.part.WitnessedOnly++
	if inRange {
		t.gaps++
	} else {
		t.part.OutOfRange++
	}
	t.witnessed = append(t.witnessed, witnessedSlot{slot, !inRange})
}

func compareSlots(a, b roster.Slot) int {
	return cmp.Or(cmp.Compare(a.Period, b.Period), cmp.Compare(a.Sensor, b.Sensor))
}

// nameCounted must follow the reading of some periods, under the same hold of the lock.
func (t *partBuilder) nameCounted(periods run) {
	if t.bordering || len(t.conflicted) > 0 {
		slices.SortFunc(t.conflicted, compareSlots)
		for _, w := range t.witnessed {
			if t.mayCountTwice(w.Slot) {
				at := t.ledger.plan.TimeOf(w.Slot).Stamp()
				t.named = append(t.named, api.Counted{Sensor: int(w.Sensor), From: at, To: at, Missing: true, OutOfRange: w.outOfRange})
			}
		}
		for p := max(periods.First, t.ledger.floor); p <= periods.Last; p++ {
			if i, _ := slices.BinarySearchFunc(t.conflicted, roster.Slot{Period: p}, compareSlots); t.bordering || i < len(t.conflicted) && t.conflicted[i].Period == p {
				t.nameRows(p)
			}
		}
	}
	t.conflicted, t.witnessed = t.conflicted[:0], t.witnessed[:0]
}

func (t *partBuilder) mayCountTwice(slot roster.Slot) bool {
	if _, conflicted := slices.BinarySearchFunc(t.conflicted, slot, compareSlots); conflicted || !t.bordering {
		return conflicted
	}
	plan := t.ledger.plan
	territory := plan.Territory(slot.Sensor)
	return plan.ShardOf(territory.First) != plan.ShardOf(territory.Last)
}

func (t *partBuilder) nameRows(period roster.Period) {
	plan, s := t.ledger.plan, t.part.Subregion
	rs, start := narrow(&t.Filter, plan, s, t.ledger.read(s, period).Rows[t.Kind]), plan.PeriodStart(period)
	first := t.upTo(rs, start, t.From)
	for _, r := range rs[first:max(first, t.upTo(rs, start, min(t.To, t.Watermark)))] {
		id, at := r.key().sensor(), r.key().taken(start).Stamp()
		if !t.mayCountTwice(roster.Slot{Sensor: id, Period: period}) {
			continue
		}
		if i, ok := t.latest[id]; ok && at-t.named[i].To == api.Time(plan.Period.Milliseconds()) {
			t.named[i].To = at
			continue
		}
		if t.latest == nil {
			t.latest = map[roster.SensorID]int{}
		}
		t.latest[id], t.named = len(t.named), append(t.named, api.Counted{Sensor: int(id), From: at, To: at})
	}
}
