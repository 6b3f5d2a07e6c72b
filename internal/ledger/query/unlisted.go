package query

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// An overview needs only the numbers of an answer's gaps, and a stream only those that have changed. What Conclude does with gaps,
// it does for each sensor by itself. So a shard does that for the sensors that no other shard accounts for, and need not list theirs.
//
// Invariant: once it is concluded, an answer has the same label, parts and totals, whether or not its shards have abridged it.
// With CountGaps it has the same EntryCounts too. Otherwise its list and its GapSheets have the same gaps between them.

// An answer has its gaps in sheets if it has at least so many for each part. Fewer cost less as a list.
const fewestGapsForSheets = 2

// Abridge leaves out of one shard's answer to q what the process that has asked does not need, or holds already.
func Abridge(plan *roster.Plan, q *Query, a *api.Answer) {
	a.Sheets = sheet.Abridge(a.Sheets, q.Held)
	switch {
	case q.CountGaps:
		unlistOwnGaps(plan, q, a, func() {
			a.Unlisted.Parts = slices.DeleteFunc(EntryCounts(a), func(n api.PartEntries) bool { return n.Gaps+n.Pending == 0 })
			a.Pending = a.Pending[:0]
		})
	case q.Sheets && len(a.Gaps) >= fewestGapsForSheets*len(a.Subregions):
		unlistOwnGaps(plan, q, a, func() {
			a.Unlisted.InSheets = len(a.Gaps)
			a.GapSheets = sheet.OfGaps(api.Time(plan.Period.Milliseconds()), a.Gaps, q.HeldGaps)
		})
	}
}

// unlistOwnGaps leaves in an answer's list only the gaps of sensors that another shard may list too. It calls take while the list has just the others.
func unlistOwnGaps(plan *roster.Plan, q *Query, a *api.Answer, take func()) {
	period := api.Time(plan.Period.Milliseconds())
	a.Unlisted.Newest = newestGap(a)
	reconcile(period, a, nil)
	shared := sharedSensors(plan, q)
	var sharedGaps []api.Gap
	var sharedCounted []api.Counted
	a.Gaps, sharedGaps = divide(a.Gaps, func(g *api.Gap) bool { return shared(g.Subregion, g.Sensor) })
	a.Counted, sharedCounted = divide(a.Counted, func(c *api.Counted) bool { return len(q.Bordering) > 0 && nearBorder(plan, c.Sensor) })
	a.Unlisted.Totals = totals(period, &api.Answer{Gaps: a.Gaps, Counted: a.Counted}, nil)
	take()
	a.Gaps, a.Counted = append(a.Gaps[:0], sharedGaps...), append(a.Counted[:0], sharedCounted...)
}

// sharedSensors returns nearBorder for a sensor that a subregion lists. Most subregions are too far from a border for any to be.
func sharedSensors(plan *roster.Plan, q *Query) func(subregion, sensor int) bool {
	last, isNear := -1, false
	return func(subregion, sensor int) bool {
		if subregion != last {
			last, isNear = subregion, len(q.Bordering) > 0 && spansShards(plan, subregion, 2*plan.Reach)
		}
		return isNear && nearBorder(plan, sensor)
	}
}

// nearBorder reports whether a sensor may be in two shards. It ignores the levee's end, since the asker's plan may have more subregions.
func nearBorder(plan *roster.Plan, sensor int) bool {
	home, _ := plan.Home(roster.SensorID(sensor))
	return spansShards(plan, home, plan.Reach)
}

func spansShards(plan *roster.Plan, subregion, margin int) bool {
	return plan.ShardOf(max(0, subregion-margin)) != plan.ShardOf(subregion+margin)
}

// divide takes the chosen entries out of a list, in place.
func divide[T any](list []T, chosen func(*T) bool) (rest, taken []T) {
	kept, from := 0, 0
	for i := range list {
		if chosen(&list[i]) {
			taken = append(taken, list[i])
			kept, from = kept+copy(list[kept:], list[from:i]), i+1
		}
	}
	return slices.Delete(list, kept, from), taken
}

// EntryCounts returns the numbers of each part's gaps and pending entries, listed or not, in the order of the parts.
// It relies on entries being in that order too.
func EntryCounts(a *api.Answer) []api.PartEntries {
	all := make([]api.PartEntries, len(a.Subregions))
	gaps, pending, unlisted := a.Gaps, a.Pending, a.Unlisted.Parts
	for i := range all {
		n, s := &all[i], a.Subregions[i].Subregion
		if n.Subregion = s; len(unlisted) > 0 && unlisted[0].Subregion == s {
			*n, unlisted = unlisted[0], unlisted[1:]
		}
		for ; len(gaps) > 0 && gaps[0].Subregion == s; gaps = gaps[1:] {
			n.Gaps++
			if gaps[0].Band != nil && !gaps[0].OutOfRange {
				n.Banded++
				if gaps[0].Recovered {
					n.Recovered++
				}
			}
		}
		for ; len(pending) > 0 && pending[0].Subregion == s; pending = pending[1:] {
			n.Pending++
		}
	}
	return all
}

// newestGap returns the last time that any gap has, listed or not, or 0.
func newestGap(a *api.Answer) api.Time {
	newest := a.Unlisted.Newest
	for i := range a.Gaps {
		newest = max(newest, a.Gaps[i].To)
	}
	return newest
}

// appendUnlisted is Append for what two answers have not listed.
func appendUnlisted(whole, more *api.Unlisted) {
	whole.Parts, whole.Newest = append(whole.Parts, more.Parts...), max(whole.Newest, more.Newest)
	whole.InSheets += more.InSheets
	addTotals(&whole.Totals, more.Totals)
}

func addTotals(t *api.Totals, more api.Totals) {
	t.Expected += more.Expected
	t.Delivered += more.Delivered
	t.WitnessedOnly += more.WitnessedOnly
	t.Silent += more.Silent
	t.OutOfRange += more.OutOfRange
}
