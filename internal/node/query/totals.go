package query

import (
	"cmp"
	"slices"

	"example.com/levee/api"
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

// slotRun is one sensor's slots, from and to inclusive.
type slotRun struct {
	sensor   int
	from, to api.Time
	fate     fate
}

// totals adds up the parts, and takes off what they have counted more than once.
func totals(period api.Time, a *api.Answer) (t api.Totals) {
	runs := runsOf(a)
	var surplus [fates]int
	for _, r := range runs {
		surplus[r.fate] += int((r.to-r.from)/period) + 1
	}
	before := 0
	for s := range fates {
		upTo := distinct(period, runs, s)
		surplus[s] -= upTo - before
		if s == silent {
			t.Silent = upTo - before
		}
		before = upTo
	}
	t.Delivered, t.WitnessedOnly, t.OutOfRange = -surplus[delivered], -surplus[inRange]-surplus[outOfRange], -surplus[outOfRange]
	for _, p := range a.Subregions {
		t.Delivered += p.Delivered
		t.WitnessedOnly += p.WitnessedOnly
		t.OutOfRange += p.OutOfRange
	}
	t.Expected = t.Delivered + t.WitnessedOnly + t.Silent
	return t
}

// runsOf returns the slots that may have been counted more than once, in order of sensor and time.
func runsOf(a *api.Answer) (runs []slotRun) {
	for _, c := range a.Counted {
		if c.Heard {
			continue
		}
		r := slotRun{c.Sensor, c.From, c.To, delivered}
		if c.OutOfRange {
			r.fate = outOfRange
		} else if c.Missing {
			r.fate = inRange
		}
		runs = append(runs, r)
	}
	if slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Band == nil }) {
		for _, g := range a.Gaps {
			r := slotRun{g.Sensor, g.From, g.To, silent}
			if g.Band != nil {
				r.fate = banded
			}
			runs = append(runs, r)
		}
	}
	sortRuns(runs)
	return runs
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
			count += int((r.to-first)/period) + 1
			uncounted = r.to + period
		}
	}
	return count
}

// Bordering returns those of some ascending subregions that can share a sensor with one of them in another shard.
func Bordering(plan *roster.Plan, subregions []int) (near []int) {
	if len(subregions) == 0 || plan.ShardOf(subregions[0]) == plan.ShardOf(subregions[len(subregions)-1]) {
		return nil
	}
	for _, s := range subregions {
		first, _ := slices.BinarySearch(subregions, s-2*plan.Reach)
		end, _ := slices.BinarySearch(subregions, s+2*plan.Reach+1)
		if plan.ShardOf(subregions[first]) != plan.ShardOf(subregions[end-1]) {
			near = append(near, s)
		}
	}
	return near
}
