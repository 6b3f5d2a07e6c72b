package campaign

import (
	"bytes"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
)

// sealAges are taken in turn by the seeds, so that most seal while the storm
// lasts, and some seal readings that sensors are still sending.
var sealAges = [...]time.Duration{roster.DefaultSealAfter, time.Minute, 90 * time.Second, 2 * time.Minute, time.Minute}

// holding is one subregion's readings as a storage node would find them after a power cut.
type holding struct {
	log   *signedlog.Archive
	store segment.Store
	// sealed has the slots of the spans looked at so far, from segments that are whole and have a true value for them.
	sealed map[segment.Interval]map[roster.Slot]bool
}

func (t *trial) hasSealed(h *holding, slot roster.Slot) bool {
	span := segment.IntervalAt(t.Plan, h.log.Log.Subregion, slot.Period)
	if h.sealed[span] == nil {
		h.sealed[span] = map[roster.Slot]bool{}
		for _, id := range h.store.In(span) {
			signed := h.store.Get(id)
			if seg, err := segment.Decode(signed); err == nil && id.Names(signed) {
				for _, r := range seg.Readings {
					if slices.Contains(t.values[r.Slot], r.Value) {
						h.sealed[span][r.Slot] = true
					}
				}
			}
		}
	}
	return h.sealed[span][slot]
}

// alterSegment has one bit of a storage node's oldest segment of some subregion
// go wrong once the faults are over, behind the checksums of its store. If that
// one has not been filed, it goes on to the first that has.
func (t *trial) alterSegment(sc *scenario.Scenario) {
	s := int(sc.Seed / 5 % uint64(t.Plan.Subregions()))
	holders, alterAt := t.Plan.Holders(s), endOf(sc)-end+stormUntil
	replaced := slices.ContainsFunc(sc.Faults, func(f scenario.Fault) bool { return f.What == scenario.Wipe && f.At >= alterAt })
	altered := holders[sc.Seed%uint64(len(holders))]
	t.Meddle(alterAt, altered, func(d disk.Disk) {
		store := segment.Store{Disk: d}
		for _, id := range store.In(segment.IntervalAt(t.Plan, s, 0)) {
			if t.lastCopy(altered, id) {
				return
			}
			signed := slices.Clone(store.Get(id))
			signed[len(signed)/2] ^= 1
			store.Put(id, signed)
			if t.filed(d, id) {
				// A replaced disk or the end of the retention may take the copy away first.
				t.mustReport = !replaced && t.Plan.Retention > endOf(sc)
				return
			}
		}
	})
}

// lastCopy reports whether no other holder and no control process has a segment. Nothing could repair that copy.
func (t *trial) lastCopy(holder int, id segment.ID) bool {
	stored := func(n int) bool { return n != holder && segment.Store{Disk: t.Disk(n)}.Has(id) }
	kept := func(c int) bool { return segment.Store{Disk: t.ControlDisk(c)}.Has(id) }
	return !slices.ContainsFunc(t.Plan.Holders(id.Subregion), stored) && !slices.ContainsFunc(t.Plan.ControlsOf(id.Subregion), kept)
}

// filed reports whether a disk's office log names a segment. Until then it stands in for
// nothing: it may be sent again unchecked, or be left by a control process that lost its disk.
func (t *trial) filed(d disk.Disk, id segment.ID) bool {
	return t.officeLogHas(d, id.Subregion, id.Hash[:])
}

func (t *trial) officeLogHas(d disk.Disk, subregion int, encoded []byte) bool {
	office, err := signedlog.Open(t.Plan, new(keys.Public), d, signedlog.Log{Subregion: subregion, Office: true})
	if err != nil {
		t.breach(RunsOn, "an office log cannot be opened: %v", err)
		return false
	}
	for b := range office.Since(nil) {
		if bytes.Contains(b.Signed, encoded) {
			return true
		}
	}
	return false
}

// noteLogs notes how far each log has got, on any of its holders.
func (t *trial) noteLogs() {
	t.settled = make([]signedlog.Vector, t.Plan.Subregions())
	for s := range t.settled {
		var tips signedlog.Vector
		for _, n := range t.Plan.Holders(s) {
			tips = append(tips, t.synced(n, s).log.Vector()...)
		}
		t.settled[s] = signedlog.Ordered(tips).Highest()
	}
}

// checkSealing shows that no fault has stopped sealing for good, and that an
// altered copy was reported. That it was repaired is for checkCopies.
//
// A sensor that missed its receipt sends the reading again, perhaps minutes later, and that copy
// stays until its whole batch is old. So only the batches that noteLogs saw must be rid of it.
func (t *trial) checkSealing() {
	o, _ := t.Observe(0)
	if t.mustReport && !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Disk }) {
		t.breach(RotIsReported, "no alarm tells of it")
	}
	for _, slot := range t.stored[:t.storedEarly] {
		s, taken := t.produced[slot], t.Plan.TimeOf(slot)
		// A segment is sealed whole, so a reading also waits for the last one in it.
		length := t.Plan.IntervalPeriods()
		segmentEnd := t.Plan.PeriodStart((slot.Period/length + 1) * length)
		if t.Now().Sub(max(taken.Add(clearBefore), segmentEnd)) < t.Plan.SealAfter+clearBefore {
			continue
		}
		for _, n := range t.Plan.Holders(s) {
			if t.logged(t.synced(n, s).log, t.settled[s], slot) {
				t.breach(SealingGoesOn, "storage %d still has the original of sensor %d's reading at %v", n, slot.Sensor, taken)
				return
			}
		}
	}
}
