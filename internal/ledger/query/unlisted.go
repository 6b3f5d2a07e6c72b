package query

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// An overview needs only the numbers of an answer's gaps. What Conclude does with gaps, it does for each sensor by itself.
// So a shard does that for the sensors that no other shard accounts for, and need not send theirs.
//
// Invariant: once it is concluded, an answer has the same label, parts, totals and EntryCounts, whether or not its shards have abridged it.

// Abridge leaves out of one shard's answer to q what the process that has asked does not need, or holds already.
func Abridge(plan *roster.Plan, q *Query, a *api.Answer) {
	if q.CountGaps {
		countOwnGaps(plan, q, a)
	}
	a.Sheets, a.GapSheets = sheet.Abridge(a.Sheets, q.Held), sheet.AbridgeEach(a.GapSheets, q.HeldGaps)
}

// countOwnGaps leaves an answer only the gaps of sensors that another shard may list too.
func countOwnGaps(plan *roster.Plan, q *Query, a *api.Answer) {
	// Most subregions are too far from a border to list any such sensor.
	mayShare := func(subregion int) bool { return len(q.Bordering) > 0 && spansShards(plan, subregion, 2*plan.Reach) }
	a.Unlisted.Newest = newestGap(a)
	reconcile(plan, a, nil)
	listSheeted(plan, a, mayShare)
	var sharedGaps []api.Gap
	var sharedCounted []api.Counted
	a.Gaps, sharedGaps = divide(a.Gaps, func(g *api.Gap) bool { return mayShare(g.Subregion) && nearBorder(plan, g.Sensor) })
	a.Counted, sharedCounted = divide(a.Counted, func(c *api.Counted) bool { return len(q.Bordering) > 0 && nearBorder(plan, c.Sensor) })
	own := &api.Answer{Gaps: a.Gaps, Counted: a.Counted, GapSheets: a.GapSheets, Unlisted: api.Unlisted{Sheeted: a.Unlisted.Sheeted}}
	a.Unlisted.Totals = totalsOfAll(plan, own, nil)
	a.Unlisted.Parts = slices.DeleteFunc(EntryCounts(a), func(n api.PartEntries) bool { return n.Gaps+n.Pending == 0 })
	a.Gaps, a.Counted = append(a.Gaps[:0], sharedGaps...), append(a.Counted[:0], sharedCounted...)
	a.Pending, a.GapSheets, a.Unlisted.Sheeted = a.Pending[:0], nil, nil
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
	gaps, pending, unlisted, sheeted := a.Gaps, a.Pending, a.Unlisted.Parts, a.Unlisted.Sheeted
	for i := range all {
		n, s := &all[i], a.Subregions[i].Subregion
		if n.Subregion = s; len(unlisted) > 0 && unlisted[0].Subregion == s {
			*n, unlisted = unlisted[0], unlisted[1:]
		}
		if len(sheeted) > 0 && sheeted[0].Subregion == s {
			n.Gaps, n.Banded, sheeted = n.Gaps+sheeted[0].Gaps, n.Banded+sheeted[0].Carried, sheeted[1:]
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
	whole.Sheeted = append(whole.Sheeted, more.Sheeted...)
	addTotals(&whole.Totals, more.Totals)
}

func addTotals(t *api.Totals, more api.Totals) {
	t.Expected += more.Expected
	t.Delivered += more.Delivered
	t.WitnessedOnly += more.WitnessedOnly
	t.Silent += more.Silent
	t.OutOfRange += more.OutOfRange
}
