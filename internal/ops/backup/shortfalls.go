package backup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// inTouchWithin is how old the newest of all a shard's readings may be in a process that is at work.
const inTouchWithin = 5 * time.Second

// Shortfalls says, after Restore, what the copies from an upgrade may lack of all that had been confirmed by then.
func (b *Backup) Shortfalls() (sentences []string) {
	if b.copies != nil {
		for _, shard := range slices.Sorted(maps.Keys(b.copies.shortfalls)) {
			sentences = append(sentences, b.copies.shortfalls[shard]...)
		}
	}
	return slices.Compact(sentences)
}

// judge returns the shortfalls of a store that has been made from a replica's, and the date as of which it has everything else.
// Whatever is confirmed in a subregion reaches a process together with that subregion's readings.
func (c *copies) judge(store disk.Disk, from replica, apart []int) (shortfalls []string, date api.Time, _ error) {
	upgraded, newest := roster.TimeOf(from.upgraded.UTC()), c.plan.Start
	var behind api.Subregions
	for s := range c.plan.Owned(from.index).All {
		log, err := signedlog.Open(c.plan, c.public, store, signedlog.Log{Subregion: s})
		if err != nil {
			return nil, 0, err
		}
		heard := max(newestReading(c.plan, log, upgraded), c.plan.StartOf(s))
		if upgraded.Sub(heard) > c.plan.Period+inTouchWithin || slices.Contains(apart, s) {
			behind = append(behind, s)
		}
		if c.plan.StartOf(s) < upgraded {
			newest = max(newest, heard)
		}
	}
	date = from.upgraded
	absent := c.absent(c.plan.ReplicasOf(c.plan.Serves(from.index)))
	if len(absent) > 0 {
		date = min(date, newest.Stamp())
	}
	if len(absent) > 0 && upgraded.Sub(newest) > inTouchWithin {
		shortfalls = append(shortfalls, fmt.Sprintf("Control %d has nothing from between %v and the upgrade, so readings and actions of that time may be missing.", from.index, newest))
	} else if len(behind) > 0 {
		shortfalls = append(shortfalls, fmt.Sprintf("These copies have subregions %v only up to some time before the upgrade, so later readings and actions may be missing. "+
			"'levee salvage' reads what their storage nodes have.", behind))
	}
	unfetched, err := c.unfetched(store, from.index)
	if err != nil {
		return nil, 0, err
	} else if len(unfetched) > 0 {
		shortfalls = append(shortfalls, fmt.Sprintf("These copies lack sealed history of subregions %v. 'levee salvage' reads what their storage nodes have.", unfetched))
	}
	if len(absent) > 0 && len(shortfalls) > 0 {
		shortfalls = append(shortfalls, nameAlso(absent))
	}
	if summaries, absent := (kept.Store{Disk: store}).Summaries(), c.absent(c.plan.ActiveControls()); len(summaries) > 0 && len(absent) > 0 {
		shortfalls = append(shortfalls, fmt.Sprintf("These copies have only the summary of %d of the kept answers. %s", len(summaries), nameAlso(absent)))
	}
	return shortfalls, date, nil
}

// unfetched returns the owned subregions of which a store lacks a segment that it needs, as that of a process does while it refills.
func (c *copies) unfetched(store disk.Disk, control int) (subregions api.Subregions, _ error) {
	var sealed, expired roster.Time
	var offices []*signedlog.Archive
	err := eachLog(c.plan, c.public, store, control, func(log *signedlog.Archive) error {
		horizon, _ := log.Horizon()
		sealed, expired = max(sealed, horizon.Sealed), max(expired, horizon.Time)
		if log.Log.Office && c.plan.Owned(control).Contains(log.Log.Subregion) {
			offices = append(offices, log)
		}
		return nil
	})
	for _, log := range offices {
		var lacking, forgone []segment.ID
		for b := range log.Since(nil) {
			for _, r := range office.RecordsOf(b) {
				forgone = append(forgone, r.Forgone...)
				e := r.Segment
				if e != nil && (e.Made <= sealed || e.Imported) && e.ID.Last >= c.plan.PeriodAt(expired) && !(segment.Store{Disk: store}).Has(e.ID) {
					lacking = append(lacking, e.ID)
				}
			}
		}
		if slices.ContainsFunc(lacking, func(id segment.ID) bool { return !slices.Contains(forgone, id) }) {
			subregions = append(subregions, log.Log.Subregion)
		}
	}
	return subregions, err
}

func nameAlso(controls []int) string {
	return fmt.Sprintf("Restore again with a sound %s folder of control %v as well, if there is one.", deploy.FallbackDir, api.Subregions(controls))
}

// absent returns those of some control processes of which no copy has a sound store.
func (c *copies) absent(controls []int) []int {
	return slices.DeleteFunc(slices.Clone(controls), func(index int) bool {
		return slices.ContainsFunc(c.replicas, func(r replica) bool { return r.index == index })
	})
}

// newestReading returns the time of a log's newest reading up to a time, or 0 if it has no unsealed one.
func newestReading(plan *roster.Plan, log *signedlog.Archive, until roster.Time) (newest roster.Time) {
	for back := plan.Period; ; back *= 4 {
		from := max(until.Add(-back), plan.Start-1)
		for b := range log.Touching(from, until) {
			for _, entry := range b.Entries {
				if row, ok := b.RowOf(plan, entry); ok && plan.TimeOf(row.Slot) <= until {
					newest = max(newest, plan.TimeOf(row.Slot))
				}
			}
		}
		if newest != 0 || from < plan.Start {
			return newest
		}
	}
}
