package campaign

import (
	"context"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// synced returns a subregion's readings as storage node n would find them after a power cut.
func (t *trial) synced(n, s int) *holding {
	return &holding{t.syncedLog(n, signedlog.Log{Subregion: s}), segment.Store{Disk: t.Disk(n)}, map[segment.Interval]map[roster.Slot]bool{}}
}

func (t *trial) syncedLog(n int, log signedlog.Log) *signedlog.Archive {
	a, err := signedlog.Open(t.Plan, new(keys.Public), t.Disk(n), log)
	if err != nil {
		t.breach(RunsOn, "storage %d: %v", n, err)
		a, _ = signedlog.Open(t.Plan, new(keys.Public), disk.NewMemory(), log)
	}
	return a
}

// keeps reports whether a node has the slot's reading, or may have let it expire.
func (t *trial) keeps(h *holding, slot roster.Slot) bool {
	return t.has(h, slot) || t.Plan.TimeOf(slot) <= t.Now().Add(-t.Plan.Retention)
}

func (t *trial) has(h *holding, slot roster.Slot) bool {
	return t.logged(h.log, h.log.Vector(), slot) || t.hasSealed(h, slot)
}

// logged reports whether a log has a slot's original up to a position. It goes by the
// value too, since a captured neighbour's forgeries fill the same slot.
func (t *trial) logged(log *signedlog.Archive, asOf signedlog.Vector, slot roster.Slot) bool {
	taken := t.Plan.TimeOf(slot)
	rows, _ := log.Rows(&signedlog.Inquiry{AsOf: asOf, From: taken - 1, To: taken, Values: signedlog.Everything, Slots: []roster.Slot{slot}})
	return slices.ContainsFunc(rows, func(r signedlog.Row) bool { return slices.Contains(t.values[slot], r.Value) })
}

// checkExpiry shows that no fault has stopped deletion for good. A reading
// stays for as long as the newest in its batch, so it looks only at those that
// were acknowledged before the storm, and not logged again with fresh ones.
func (t *trial) checkExpiry() {
	for _, slot := range t.stored[:t.storedEarly] {
		s, taken := t.produced[slot], t.Plan.TimeOf(slot)
		if t.Now().Sub(taken) < t.Plan.Retention+clearBefore {
			continue
		}
		for _, n := range t.Plan.Holders(s) {
			if h := t.synced(n, s); t.has(h, slot) && !t.onlyAmongFresh(h, slot) {
				t.breach(ExpiryGoesOn, "storage %d still has sensor %d's reading at %v", n, slot.Sensor, taken)
				return
			}
		}
	}
}

// onlyAmongFresh reports whether each batch and segment with a slot also covers a time that need not have gone yet.
func (t *trial) onlyAmongFresh(h *holding, slot roster.Slot) bool {
	for b := range h.log.Since(nil) {
		has, fresh := false, false
		for _, entry := range b.Entries {
			if r, err := report.Parse(t.Plan, entry); err == nil {
				age := t.Now().Sub(t.Plan.TimeOf(r.Slot))
				has, fresh = has || r.HasReading && r.Slot == slot, fresh || 0 <= age && age < t.Plan.Retention+clearBefore
			}
		}
		if has && !fresh {
			return false
		}
	}
	// Expiry goes by whole periods, and lets one more pass.
	segmentEnd := t.Plan.PeriodStart(segment.IntervalAt(t.Plan, h.log.Log.Subregion, slot.Period).Last + 1)
	return !t.hasSealed(h, slot) || t.Now().Sub(segmentEnd) < t.Plan.Retention+2*t.Plan.Period
}

// checkReceipt looks at the disks at the instant that a receipt goes on the
// air. A wrong order of sync and reply would otherwise show only if the power
// failed within that millisecond.
func (t *trial) checkReceipt(slot roster.Slot) {
	s := t.produced[slot]
	holds := func(n int) bool {
		taken := t.Plan.TimeOf(slot)
		return !t.Checker().Intact(n, taken.Stamp()) || t.RebuiltSince(n, taken) || t.keeps(t.synced(n, s), slot)
	}
	if primary, backup := holds(s), slices.ContainsFunc(t.Plan.Backups(s), holds); !primary || !backup {
		t.breach(SyncedFirst, "subregion %d: sensor %d's reading at %v; synced on the primary: %v, on a backup: %v",
			s, slot.Sensor, t.Plan.TimeOf(slot), primary, backup)
	}
}

// checkStore looks for a hole in the logs of a storage node whose files were harmed. It looks after
// each of its faults, since a segment can later fill the hole and hide that it counted as a copy.
func (t *trial) checkStore(sc *scenario.Scenario, who scenario.Target) {
	harms := func(f scenario.Fault) bool { return f.What == scenario.Corrupt && f.Who == who }
	if who.Role != scenario.Storage || !slices.ContainsFunc(sc.Faults, harms) || t.AwaitsScrub(who.Index) {
		return
	}
	for s := range t.Plan.Subregions() {
		if !slices.Contains(t.Plan.Holders(s), who.Index) {
			continue
		}
		log := t.synced(who.Index, s).log
		held, needed := map[signedlog.Head]bool{}, slices.Clone(log.Vector())
		for b := range log.Since(nil) {
			held[b.Head], needed = true, append(needed, b.Parent)
		}
		for _, h := range needed {
			if !held[h] && !log.Expired(h) {
				t.breach(StoresAreWhole, "storage %d lacks batch %d of subregion %d, and goes on from it", who.Index, h.Seq, s)
			}
		}
	}
}

// checkAdopted looks for honest sensors' rows on their primaries, unless those
// or their neighbours have since lost a disk or been captured.
func (t *trial) checkAdopted(rows []api.Reading) {
	logs := map[int]*holding{}
	for _, r := range rows {
		lost := func(n int) bool { return !t.Checker().Intact(n, r.Time) }
		older := func(n int) bool { return t.Plan.StartOf(n) < t.Plan.StartOf(r.Subregion) }
		if slices.ContainsFunc(t.Plan.Backups(r.Subregion), older) {
			continue // a node has no copy of an older backup's log to adopt from
		}
		if slices.ContainsFunc(t.Plan.Holders(r.Subregion), lost) || t.capturedSensors[message.SensorName(roster.SensorID(r.Sensor))] {
			continue
		}
		if logs[r.Subregion] == nil {
			logs[r.Subregion] = t.synced(r.Subregion, r.Subregion)
		}
		if !t.keeps(logs[r.Subregion], t.slot(truth.Event{Sensor: r.Sensor, Time: r.Time})) {
			t.breach(PrimaryAdopts, "storage %d lacks %+v", r.Subregion, r)
		}
	}
}

// checkCopies counts copies by their content. Each reading that has a receipt
// must reach every holder's disk. Faults beyond the promises may have destroyed
// it with a backup's disk, but if it is left on one, the others must have it too.
func (t *trial) checkCopies(ctx context.Context) error {
	stored := t.stored
	if err := t.RunUntil(ctx, t.Elapsed()+adoptWithin); err != nil {
		return err
	}
	for s := range t.Plan.Subregions() {
		holders := t.Plan.Holders(s)
		logs := map[int]*holding{}
		for _, n := range holders {
			logs[n] = t.synced(n, s)
		}
		for _, slot := range stored {
			if t.produced[slot] != s {
				continue
			}
			taken := t.Plan.TimeOf(slot)
			lost := func(n int) bool { return !t.Checker().Intact(n, taken.Stamp()) }
			on := slices.DeleteFunc(slices.Clone(holders), func(n int) bool { return !t.keeps(logs[n], slot) })
			if len(on) < len(holders) && (len(on) > 0 || t.Checker().Tolerated(s, taken.Stamp()) || !slices.ContainsFunc(t.Plan.Backups(s), lost)) {
				t.breach(CopiesReturn, "subregion %d: sensor %d's reading at %v is on storage %v", s, slot.Sensor, taken, on)
			}
		}
	}
	return nil
}
