package query

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// fate is what a part has made of a slot. In the totals a slot has the first that any part gave it.
type fate int

const (
	delivered fate = iota
	inRange
	outOfRange
	// banded is a gap with a band, which a part has counted as one of those above. A carried
	// digest ends the silence only in its own subregion.
	banded
	silent
	fates
)

func fateOf(c api.Counted) fate {
	switch {
	case c.OutOfRange:
		return outOfRange
	case c.Missing:
		return inRange
	}
	return delivered
}

// slotRun is one sensor's slots, from and to inclusive.
type slotRun struct {
	sensor   int
	from, to api.Time
	fate     fate
}

// totals adds up the parts, and takes off what they have counted more than once.
func totals(period api.Time, a *api.Answer, shared []excerpt.Cut) (t api.Totals) {
	room := runRooms.Get().(*runRoom)
	defer runRooms.Put(room)
	runs, lone := room.runsOf(period, a, shared)
	// These add up times, which are whole periods, so that no run needs a division.
	var surplus [fates]int
	for _, r := range runs {
		surplus[r.fate] += int(r.to - r.from + period)
	}
	before := 0
	for s := range fates {
		upTo := before
		if surplus[s] > 0 {
			upTo = distinct(period, runs, s)
		}
		surplus[s] = surplus[s]/int(period) - (upTo - before)
		if s == silent {
			t.Silent = upTo - before + lone
		}
		before = upTo
	}
	for _, c := range a.Counted {
		if c.Again {
			surplus[fateOf(c)]++
		}
	}
	t.Delivered, t.WitnessedOnly, t.OutOfRange = -surplus[delivered], -surplus[inRange]-surplus[outOfRange], -surplus[outOfRange]
	for _, p := range a.Subregions {
		t.Delivered += p.Delivered
		t.WitnessedOnly += p.WitnessedOnly
		t.OutOfRange += p.OutOfRange
	}
	t.Expected = t.Delivered + t.WitnessedOnly + t.Silent
	addTotals(&t, a.Unlisted.Totals)
	return t
}

// runRoom is scratch space for runsOf.
type runRoom struct {
	runs, grouped []slotRun
	ends          []int32
	// sensors has the recent gaps of each, and places is a hash table of one more than its index.
	sensors []recentGaps
	places  []int32
	// newest is the last time of any gap.
	newest, period api.Time
}

var runRooms = sync.Pool{New: func() any { return new(runRoom) }}

// runsOf returns the slots that may have been counted more than once. Each sensor's are together, in order of time.
// Most sensors have only recent gaps, however many parts list them. It only counts the silent slots of those.
func (room *runRoom) runsOf(period api.Time, a *api.Answer, shared []excerpt.Cut) (_ []slotRun, lone int) {
	runs := room.runs[:0]
	for _, c := range a.Counted {
		if !c.Heard && !c.Again {
			runs = append(runs, slotRun{c.Sensor, c.From, c.To, fateOf(c)})
		}
	}
	room.runs, room.period, room.newest = runs, period, 0
	anySilent := false
	for i := range shared {
		room.newest, anySilent = max(room.newest, shared[i].To), anySilent || !shared[i].Carried
	}
	for i := range a.Gaps {
		room.newest, anySilent = max(room.newest, a.Gaps[i].To), anySilent || a.Gaps[i].Band == nil
	}
	if anySilent {
		room.sensors, room.places = room.sensors[:0], append(room.places[:0], make([]int32, 2<<bits.Len(uint(len(shared)+len(a.Gaps))))...)
		lone = room.addGaps(a.Gaps, shared)
	}
	return room.group(), lone
}

// recentSlots is how many of a sensor's slots have a bit each.
const recentSlots = 64

// recentGaps is those of one sensor. Bit 0 is for the slot that it took at last, and each further bit for the one before.
type recentGaps struct {
	silent, banded uint64
	last           api.Time
	// older counts the slots before all those for which a silence had lasted already.
	older  int32
	sensor int32
	// crowded is set if the sensor is among the runs too.
	crowded bool
}

func (room *runRoom) addGaps(gaps []api.Gap, shared []excerpt.Cut) (lone int) {
	for i := range shared {
		room.addGap(shared[i].Sensor, shared[i].From, shared[i].To, shared[i].Carried)
	}
	for i := range gaps {
		room.addGap(int32(gaps[i].Sensor), gaps[i].From, gaps[i].To, gaps[i].Band != nil)
	}
	for _, r := range room.runs {
		if at := *room.placeOf(int32(r.sensor)); at != 0 {
			room.sensors[at-1].crowded = true
		}
	}
	for i := range room.sensors {
		if g := &room.sensors[i]; g.crowded {
			room.addRuns(g)
		} else {
			lone += bits.OnesCount64(g.silent&^g.banded) + int(g.older)
		}
	}
	return lone
}

func (room *runRoom) addGap(sensor int32, from, to api.Time, isBanded bool) {
	if room.newest-to >= recentSlots*room.period {
		r := slotRun{int(sensor), from, to, silent}
		if isBanded {
			r.fate = banded
		}
		room.runs = append(room.runs, r)
		return
	}
	newest := uint32(room.newest-to) / uint32(room.period)
	at := room.placeOf(sensor)
	if *at == 0 {
		room.sensors = append(room.sensors, recentGaps{last: to + api.Time(newest)*room.period, sensor: sensor})
		*at = int32(len(room.sensors))
	}
	g := &room.sensors[*at-1]
	if isBanded { // which is one slot
		g.banded |= 1 << newest
		return
	}
	slots := uint64((to-from)/room.period) + 1
	g.silent |= (1<<slots - 1) << newest
	g.older = max(g.older, int32(uint64(newest)+slots)-recentSlots)
}

// addRuns puts a sensor's recent gaps among the runs.
func (room *runRoom) addRuns(g *recentGaps) {
	add := func(newest, slots int, f fate) {
		to := g.last - api.Time(newest)*room.period
		room.runs = append(room.runs, slotRun{int(g.sensor), to - api.Time(slots-1)*room.period, to, f})
	}
	addEach := func(left uint64, f fate) {
		for left != 0 {
			newest := bits.TrailingZeros64(left)
			slots := bits.TrailingZeros64(^(left >> newest))
			add(newest, slots, f)
			left &^= (1<<slots - 1) << newest
		}
	}
	addEach(g.silent, silent)
	addEach(g.banded, banded)
	if g.older > 0 {
		add(recentSlots, int(g.older), silent)
	}
}

// placeOf returns a sensor's place, or the free one that it would get.
func (room *runRoom) placeOf(sensor int32) *int32 {
	last := uint32(len(room.places) - 1)
	for i := uint32(sensor) * 0x9E3779B9 >> bits.LeadingZeros32(last); ; i = (i + 1) & last {
		if at := &room.places[i]; *at == 0 || room.sensors[*at-1].sensor == sensor {
			return at
		}
	}
}

// group deals the runs into buckets by sensor, and sorts only within those. One sort of them all took longer than finding the gaps.
func (room *runRoom) group() []slotRun {
	buckets := 1 << bits.Len(uint(len(room.runs)))
	bucketOf := func(r slotRun) int { return r.sensor / roster.Kinds & (buckets - 1) }
	room.ends = append(room.ends[:0], make([]int32, buckets+1)...)
	room.grouped = append(room.grouped[:0], room.runs...)
	for _, r := range room.runs {
		room.ends[bucketOf(r)+1]++
	}
	for i := range buckets {
		room.ends[i+1] += room.ends[i]
	}
	for _, r := range room.runs {
		end := &room.ends[bucketOf(r)]
		room.grouped[*end] = r
		*end++
	}
	var first int32
	for _, end := range room.ends {
		if end > first+1 {
			sortRuns(room.grouped[first:end])
		}
		first = end
	}
	return room.grouped
}

func sortRuns(runs []slotRun) {
	slices.SortFunc(runs, func(a, b slotRun) int { return cmp.Or(cmp.Compare(a.sensor, b.sensor), cmp.Compare(a.from, b.from)) })
}

// distinct counts the slots that have some fate up to last, each once.
func distinct(period api.Time, runs []slotRun, last fate) (count int) {
	sensor := -1
	var uncounted api.Time // the sensor's first slot that no earlier run holds
	for _, r := range runs {
		if r.fate > last {
			continue
		}
		if r.sensor != sensor {
			sensor, uncounted = r.sensor, r.from
		}
		if first := max(uncounted, r.from); first <= r.to {
			count += int(r.to - first + period)
			uncounted = r.to + period
		}
	}
	return count / int(period)
}

// Bordering returns those of some ascending subregions that can share a sensor with one of them in another shard.
func Bordering(plan *roster.Plan, subregions []int) (near []int) {
	if len(subregions) == 0 || plan.ShardOf(subregions[0]) == plan.ShardOf(subregions[len(subregions)-1]) {
		return nil
	}
	for _, s := range subregions {
		if !spansShards(plan, s, 2*plan.Reach) {
			continue
		}
		first, _ := slices.BinarySearch(subregions, s-2*plan.Reach)
		end, _ := slices.BinarySearch(subregions, s+2*plan.Reach+1)
		if plan.ShardOf(subregions[first]) != plan.ShardOf(subregions[end-1]) {
			near = append(near, s)
		}
	}
	return near
}
