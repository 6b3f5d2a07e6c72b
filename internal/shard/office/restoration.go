package office

import (
	"cmp"
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// An era's number is the time of its restore, by the clock of the operator's machine, which nothing could check.
// So the restored network dates itself, once a control process has caught up and storage has vouched for its clock.

// eraDate is a record of when a control process first started in an era, or of when the era's backup was made. It is a stored format.
type eraDate struct {
	Era revision.Era
	At  roster.Time
}

// restoration knows when the network was last restored.
type restoration struct {
	book *revision.Book
	// resumed has the earliest record of each era, and recorded the latest era of which each subregion's log has one.
	resumed  map[revision.Era]roster.Time
	recorded map[int]revision.Era
	// backedUp has the earliest record of each era's backup. started is when this process did, once its clock has been checked.
	backedUp map[revision.Era]roster.Time
	started  roster.Time
}

// named returns the era's own date, or 0 if the network has never been restored.
func (r *restoration) named() roster.Time { return dateOf(r.book.State().Era) }

func dateOf(era revision.Era) roster.Time {
	return roster.Time(0).Add(time.Duration(era) * time.Millisecond)
}

// RestoredAt returns a time by which the lost network had ended, or 0. It is named until the network has dated itself.
func (o *Office) RestoredAt() roster.Time {
	return cmp.Or(o.restoration.resumed[o.book.State().Era], o.restoration.named())
}

// RestoredBefore returns RestoredAt or else the era's own date, if that is no later than a time, or 0. Sensors may run long before any control process does.
func (o *Office) RestoredBefore(t roster.Time) roster.Time {
	for _, date := range []roster.Time{o.RestoredAt(), o.restoration.named()} {
		if date <= t {
			return date
		}
	}
	return 0
}

// LostTimes returns the times between each backup and its restore. An import can fill every slot of those that the plan owes, and nothing
// may know of sensors that were added or enrolled meanwhile. A backup that no record or operator has dated may be of any time.
func (o *Office) LostTimes() (all []availability.Span) {
	r, plan, state := &o.restoration, o.plan, o.book.State()
	for _, restore := range state.Restores() {
		era := restore.Era
		until := r.resumed[era]
		if until == 0 && era == state.MarkedEra {
			until = r.started
		}
		all = append(all, availability.Span{From: cmp.Or(r.backedUp[era], state.BackupDate(era), plan.Start), Until: cmp.Or(until, dateOf(era))})
	}
	return all
}

func (r *restoration) noteBackup(e eraDate) {
	r.backedUp[e.Era] = min(e.At, cmp.Or(r.backedUp[e.Era], e.At))
}

// backupKey holds when the last backup of the store began. The clock of the machine that asked for it is no more checked than a restore's.
var backupKey = []byte("Backup began")

// dateBackup must be called when a backup's store has first been read. One with no date, as of an earlier release, goes by its sensors.
// That is just after their newest slot, unless that is far ahead of a third of them, as a captured one can be.
func (o *Office) dateBackup(era revision.Era) {
	var at roster.Time
	if codec.DecodeOwn(o.disk.Get(backupKey), &at) != nil {
		at = o.plan.Start
		for _, sub := range o.layout.OwnedSubregions() {
			third, latest := o.ledger.NewestSlotsIn(sub.Index)
			at = max(at, min(third.Add(o.plan.Period/2), latest.Add(time.Millisecond)))
		}
	}
	for _, sub := range o.layout.OwnedSubregions() {
		o.Record(sub, Record{BackedUp: &eraDate{era, at}}, nil)
	}
}

func (r *restoration) note(sub *view.Subregion, e eraDate) {
	r.resumed[e.Era] = min(e.At, cmp.Or(r.resumed[e.Era], e.At))
	r.recorded[sub.Index] = max(r.recorded[sub.Index], e.Era)
}

// DateRestore must be called once a heartbeat. An era that an earlier release began keeps its own date.
func (o *Office) DateRestore() {
	r, era := &o.restoration, o.book.State().MarkedEra
	if era == 0 || o.clock.Verdict() != clock.InStep {
		return
	}
	r.started = o.clock.Date().Add(-o.clock.Steady().Sub(o.process.Began()))
	for _, sub := range o.layout.OwnedSubregions() {
		if r.recorded[sub.Index] != era && o.process.Ready() {
			o.Record(sub, Record{Resumed: &eraDate{era, cmp.Or(r.resumed[era], r.started)}}, nil)
		}
	}
}

// BeginBackup must be called before the process catches up for a backup, which then has all that was confirmed by now.
func (o *Office) BeginBackup() {
	change := disk.Delete(backupKey)
	if o.clock.Verdict() == clock.InStep {
		change = disk.Change{Key: backupKey, Value: codec.Encode(o.clock.Date())}
	}
	o.disk.Write(change)
}

// Eras returns each era of the network or of a lost one, the latest first, with when it began.
func (o *Office) Eras() (eras []revision.Era, began []roster.Time) {
	eras = o.book.State().Eras()
	for _, era := range eras {
		began = append(began, cmp.Or(o.restoration.resumed[era], dateOf(era)))
	}
	return eras, began
}
