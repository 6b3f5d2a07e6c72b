package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// An answer's totals count each slot once, but its lists need not show a slot that two parts have counted,
// or one part twice. So a part names what it has counted of the slots that have several versions,
// of those that came while the answer was made, and of the sensors that another shard also accounts for.

// naming is a part's state for that.
type naming struct {
	// bordering is of the part, and crossing says that the present chunk names the slots of sensors that can cross the border.
	bordering, crossing bool
	// spared are the periods in which a bordering part has not named those.
	spared []run
	// conflicted and witnessed are of the present chunk: the slots with several versions or just gained, and those counted as missing.
	conflicted []roster.Slot
	witnessed  []witnessedSlot
	// again are those of conflicted that another part has surely counted.
	again []roster.Slot
	// gained is what the part has taken from the query's Meanwhile, and unseen the rest of that list.
	gained []query.Heard
	unseen *query.Changes
	// named is the result.
	named []api.Counted
	// open has the rows of the last period that was named, which come in the same order in the next. closed is scratch space.
	open, closed []openRun
}

type openRun struct {
	key slotKey
	// named is the index of the sensor's latest run, or -1.
	named    int
	canCross bool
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
	t.crossing = t.bordering && !t.spares(periods)
	if last := len(t.spared) - 1; t.bordering && !t.crossing {
		if last >= 0 && t.spared[last].Last+1 == periods.First {
			t.spared[last].Last = periods.Last
		} else {
			t.spared = append(t.spared, periods)
		}
	}
	if t.addGained(periods); t.crossing || len(t.conflicted) > 0 || t.namesEveryDigest() {
		slices.SortFunc(t.conflicted, compareSlots)
		for _, w := range t.witnessed {
			if t.namesEveryDigest() || t.mayCountTwice(w.Slot) {
				at := t.ledger.plan.TimeOf(w.Slot).Stamp()
				t.named = append(t.named, api.Counted{Sensor: int(w.Sensor), From: at, To: at, Missing: true, OutOfRange: w.outOfRange, Again: slices.Contains(t.again, w.Slot)})
			}
		}
		for p := max(periods.First, t.ledger.floor); p <= periods.Last; p++ {
			if i, _ := slices.BinarySearchFunc(t.conflicted, roster.Slot{Period: p}, compareSlots); t.crossing || i < len(t.conflicted) && t.conflicted[i].Period == p {
				t.nameRows(p)
			}
		}
	}
	t.conflicted, t.witnessed, t.again = t.conflicted[:0], t.witnessed[:0], t.again[:0]
}

func (t *partBuilder) mayCountTwice(slot roster.Slot) bool {
	if _, conflicted := slices.BinarySearchFunc(t.conflicted, slot, compareSlots); conflicted || !t.crossing {
		return conflicted
	}
	return t.canCross(slot.Sensor)
}

func (t *partBuilder) canCross(id roster.SensorID) bool {
	plan := t.ledger.plan
	territory := plan.Territory(id)
	return plan.ShardOf(territory.First) != plan.ShardOf(territory.Last)
}

// spares reports whether some periods begin in sealed history, and the query lets their slots go unnamed.
func (t *partBuilder) spares(periods run) bool {
	return t.Sparing.Spares(periods.First, periods.Last) && t.ledger.onlySealed(t.part.Subregion, run{periods.First, periods.First})
}

// nameHeard gives, for the spared periods, the slots that the ledger has heard of. Those that the part counted are among them.
func (t *partBuilder) nameHeard() {
	if len(t.spared) == 0 {
		return
	}
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	plan := t.ledger.plan
	for home := range plan.Around(t.part.Subregion).All {
		sub := t.ledger.subregion(home)
		for _, w := range sub.index[t.Kind] {
			if !t.canCross(w.id) || !t.Filter.Wants(w.id) {
				continue
			}
			track := sub.Tracks[w.member]
			at := func(p roster.Period) api.Time { return plan.TimeOf(roster.Slot{Sensor: w.id, Period: p}).Stamp() }
			for _, spared := range t.spared {
				for i := track.from(spared.First); i < len(track) && track[i].First.Period <= spared.Last; i++ {
					heard := run{track[i].First.Period, track[i].Last.Period}.within(spared)
					t.named = append(t.named, api.Counted{Sensor: int(w.id), From: at(heard.First), To: at(heard.Last), Heard: true})
				}
			}
		}
	}
}

// nameExcused gives the excused slots of a part whose rows are read again later. Their readings may have arrived by then.
func (t *partBuilder) nameExcused() {
	if t.CountUpTo == 0 || t.Latest != nil {
		return
	}
	for _, s := range t.excused {
		at := func(p roster.Period) api.Time {
			return t.ledger.plan.TimeOf(roster.Slot{Sensor: s.sensor, Period: p}).Stamp()
		}
		t.named = append(t.named, api.Counted{Sensor: int(s.sensor), From: at(s.First), To: at(s.Last), Missing: true, Heard: true})
	}
}

func (t *partBuilder) nameRows(period roster.Period) {
	plan, s := t.ledger.plan, t.part.Subregion
	rs, start := narrow(&t.Filter, plan, s, t.ledger.read(s, period).Rows[t.Kind]), plan.PeriodStart(period)
	first := t.upTo(rs, start, t.From)
	earlier, length := t.open, api.Time(plan.Period.Milliseconds())
	t.open, t.closed = t.closed[:0], t.open
	for _, r := range rs[first:max(first, t.upTo(rs, start, min(t.To, t.Watermark)))] {
		for len(earlier) > 0 && earlier[0].key < r.key() {
			earlier = earlier[1:]
		}
		slot, at := roster.Slot{Sensor: r.key().sensor(), Period: period}, api.Time(start.Millis()+r.key().millis())
		o := openRun{key: r.key(), named: -1}
		if len(earlier) > 0 && earlier[0].key == o.key {
			o, earlier = earlier[0], earlier[1:]
		} else {
			o.canCross = t.canCross(slot.Sensor)
		}
		switch wanted := t.crossing && o.canCross || len(t.conflicted) > 0 && t.mayCountTwice(slot); {
		case !wanted:
		case slices.Contains(t.again, slot):
			t.named = append(t.named, api.Counted{Sensor: int(slot.Sensor), From: at, To: at, Again: true})
		case o.named >= 0 && at-t.named[o.named].To == length:
			t.named[o.named].To = at
		default:
			o.named, t.named = len(t.named), append(t.named, api.Counted{Sensor: int(slot.Sensor), From: at, To: at})
		}
		t.open = append(t.open, o)
	}
}
