package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// readButForLostSensors reports whether all that stands against a part is its gaps, or else the lost network's sensors. It is not complete.
func readButForLostSensors(a *api.Answer) bool {
	return a.Label == api.GapsExplained || strings.Contains(a.Subregions[0].Reason, "between a backup and its restore")
}

// The survivor fills every slot that the restored plan owes, and brings no word of the growth.
func TestAWindowInWhichALostNetworkHadMoreSensorsIsNeverComplete(t *testing.T) {
	t.Parallel()
	lost := running(t)
	lost.run(time.Minute)
	saved := lost.now
	plan, backup := lost.plan, lost.saved()
	lost.run(time.Minute)
	growth := roster.Amendment{Edition: 1, Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}}
	grown := restoredBench{lost, lost.emptyBook()}
	if err := grown.era.Revise(eraRoot, nil, revision.Change{Amend: &growth}); err != nil {
		t.Fatal(err)
	}
	lost.plan, lost.work = plan.Under([]roster.Amendment{growth}), nil
	clear(lost.nodes)
	for _, who := range lost.order {
		grown.startInEra(who, lost.disks[who])
	}
	lost.run(30 * time.Second)
	flood := lost.skip(addedTo(plan, lost.plan))
	lost.hear(2, flood)
	lost.run(30 * time.Second)
	began, taken := plan.PeriodStart(growth.Growth.From), lost.plan.TimeOf(flood.Slot)
	survivor := lost.disks[store(2)]

	b := lost.beginEra(plan, true)
	b.restoreBut(message.Addr{}, backup)
	b.imports(nil, survivor)
	b.run(2 * time.Minute)
	a, _ := b.proven(began, taken)
	if a.Label != api.Unavailable || !readButForLostSensors(a) {
		t.Errorf("without the added sensor's flood, the part is %+v", a.Subregions[0])
	}
	if a, _ := b.proven(saved.Add(-time.Minute), saved.Add(100*time.Millisecond)); !readButForLostSensors(a) {
		t.Errorf("just after the backup began, the part is %+v", a.Subregions[0])
	}
	for name, window := range map[string][2]roster.Time{"before the backup": {saved.Add(-time.Minute), saved.Add(-time.Millisecond)}, "after the restore": {b.now.Add(-time.Minute), b.now}} {
		if a, _ := b.proven(window[0], window[1]); a.Label != api.Complete {
			t.Errorf("%s, the part is %+v", name, a.Subregions[0])
		}
	}
}

func TestTheErasIncludeALostNetworksRestoreAndAreDatedByTheNetwork(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup, first := lost.saved(), lost.beginEra(lost.plan, true)
	now := lost.now.Add(2 * time.Hour)
	lost.now = now.Add(-time.Hour)
	b := lost.beginEra(lost.plan, true)
	if err := b.era.Adopt(first.era.State().Signed()...); err != nil {
		t.Fatal(err)
	}
	b.now = now
	b.restoreBut(message.Addr{}, backup)
	eras, began := b.control(0).Eras()
	if !slices.Equal(eras, []revision.Era{b.era.State().Era, first.era.State().Era}) || began[0].Sub(now).Abs() > time.Second {
		t.Errorf("after a restore at %v, the eras %v began at %v", now, eras, began)
	}
}

// The older backup was restored first, by mistake, and a machine of that network joins the right one.
func TestAnotherRestoresBackupCastsNoDoubtOnWhatThisOneHas(t *testing.T) {
	t.Parallel()
	lost := running(t)
	older, from := lost.saved(), lost.now
	lost.run(time.Minute)
	to, newer := lost.now.Add(-time.Second), lost.saved()
	mistaken := lost.beginEra(lost.plan, true)
	mistaken.restoreBut(message.Addr{}, older)
	survivor := mistaken.disks[store(2)]

	b := lost.beginEra(lost.plan, true)
	b.restoreBut(message.Addr{}, newer)
	b.startInEra(store(2), survivor)
	b.run(time.Minute)
	if a, _ := b.proven(from, to); a.Label != api.Complete {
		t.Errorf("between the two backups, the part is %+v", a.Subregions[0])
	}
}

func TestABackupWithNoDateGoesByTheSubregionsThatLive(t *testing.T) {
	t.Parallel()
	lost := running(t)
	for _, s := range []int{0, 3, 4} {
		for _, id := range lost.plan.Members(s) {
			lost.mute[id] = true
		}
	}
	lost.run(time.Minute)
	lost.control(0).Checkpoint()
	all := lost.above80(2)
	all.Values, all.Watermark = roster.AllValues, lost.now
	rows := lost.askAt(0, all).Readings
	to := roster.TimeOf(rows[len(rows)-1].Time.UTC())
	lost.run(time.Second)
	b := lost.beginEra(lost.plan, true)
	b.restoreBut(message.Addr{}, lost.disks[center(0)].Copy(0))
	if a, _ := b.proven(to.Add(-30*time.Second), to); a.Label != api.Complete {
		t.Errorf("before the backup, the part is %+v", a.Subregions[0])
	}
}

func TestABackupWithNoDateIsNotTakenForLaterThanItsNewestReading(t *testing.T) {
	t.Parallel()
	lost := running(t, func(c *roster.Config) { c.Period = time.Minute })
	lost.run(3 * time.Minute)
	lost.control(0).Checkpoint()
	lost.run(time.Second)
	saved := lost.now
	lost.now = saved.Add(time.Minute)
	b := lost.beginEra(lost.plan, true)
	b.restoreBut(message.Addr{}, lost.disks[center(0)].Copy(0))
	b.run(2 * time.Minute)
	if a, _ := b.proven(saved, saved.Add(time.Millisecond)); !readButForLostSensors(a) {
		t.Errorf("just after the backup, the part is %+v", a.Subregions[0])
	}
}

// That release kept no date of the backup, and the survivor has not heard of the growth.
func TestAfterAnEarlierReleasesRestoreNoWindowIsCompleteUntilTheBackupIsDated(t *testing.T) {
	t.Parallel()
	lost := running(t)
	lost.run(time.Minute)
	saved := lost.now
	plan, backup := lost.plan, lost.saved()
	lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}})
	lost.run(30 * time.Second)
	from := lost.now
	flood := lost.skip(addedTo(plan, lost.plan))
	lost.hear(2, flood)
	lost.run(30 * time.Second)
	survivor, to := lost.disks[store(2)], lost.plan.TimeOf(flood.Slot)

	b := lost.beginEra(plan, false)
	b.restoreBut(message.Addr{}, backup)
	b.imports(nil, survivor)
	b.run(2 * time.Minute)
	for _, dated := range []bool{false, true} {
		if a, _ := b.proven(from.Add(-plan.Period), to); a.Label != api.Unavailable || !readButForLostSensors(a) {
			t.Errorf("without the added sensor's flood, the part is %+v", a.Subregions[0])
		}
		if a, _ := b.proven(saved.Add(-time.Minute), saved.Add(-time.Millisecond)); (a.Label == api.Complete) != dated {
			t.Errorf("with a date: %v, a window before the backup is %+v", dated, a.Subregions[0])
		}
		if a, _ := b.proven(b.now.Add(-time.Minute), b.now); a.Label != api.Complete {
			t.Errorf("after the restore, the part is %+v", a.Subregions[0])
		}
		if err := b.control(0).Revisions.Revise(eraRoot, nil, revision.Change{BackupDate: &revision.BackupDate{Era: b.era.State().Era, At: saved}}); err != nil {
			t.Fatal(err)
		}
		b.run(5 * time.Second)
	}
}

func TestTimeThatABackupLackedStaysLostAfterAnotherRestore(t *testing.T) {
	t.Parallel()
	lost := running(t)
	plan := lost.plan
	lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}})
	lost.run(30 * time.Second)
	from := lost.now
	flood := lost.skip(addedTo(plan, lost.plan))
	lost.hear(2, flood)
	lost.run(30 * time.Second)
	survivor, to := lost.disks[store(2)], lost.plan.TimeOf(flood.Slot)

	b := lost.beginEra(plan, true, 0, 1, 2, 3, 4)
	b.restoreBut(message.Addr{}, disk.NewMemory())
	b.imports(nil, survivor)
	for restores := 1; restores <= 2; restores++ {
		b.run(2 * time.Minute)
		if a, _ := b.proven(from.Add(-plan.Period), to); a.Label != api.Unavailable || !readButForLostSensors(a) {
			t.Errorf("after %d restores, without the added sensor's flood, the part is %+v", restores, a.Subregions[0])
		}
		if a, _ := b.proven(b.now.Add(-time.Minute), b.now); a.Label != api.Complete {
			t.Errorf("after %d restores, the present is %+v", restores, a.Subregions[0])
		}
		backup := b.saved()
		if err := b.era.Revise(eraRoot, nil, revision.NewRestore(b.era.State(), b.now.Stamp())); err != nil {
			t.Fatal(err)
		}
		clear(b.nodes)
		b.work, b.unacknowledged = nil, nil
		b.restoreBut(message.Addr{}, backup)
	}
}

// addedTo returns a pressure sensor of subregion 2 that only the grown plan has.
func addedTo(plan, grown *roster.Plan) roster.SensorID {
	members := grown.Members(2)
	return members[slices.IndexFunc(members, func(id roster.SensorID) bool { return !plan.Exists(id) && grown.Kind(id) == roster.Pressure })]
}

// afterAnEmptyBackup asks about a spare that the lost network may have enrolled, in the time until the restore.
func afterAnEmptyBackup(t *testing.T, restored func(backup *disk.Memory) *disk.Memory) *api.Answer {
	lost := newBench(t)
	plan, backup := lost.plan, restored(lost.disks[center(0)].Copy(0))
	lost.run(time.Minute)
	to := lost.now.Add(-30 * time.Second)

	b := lost.beginEra(plan, true)
	b.restoreBut(message.Addr{}, backup)
	spare := int(plan.Members(2)[perSubregion])
	q, err := query.Resolve(plan, api.Query{Kind: plan.Kind(roster.SensorID(spare)).String(), Subregions: []int{2}, Sensors: api.SensorSet{{spare, spare}},
		From: plan.Start.Stamp(), To: to.Stamp()}, b.now, b.now.Add(-plan.Lag))
	if err != nil {
		t.Fatal(err)
	}
	return b.askAt(0, q)
}

func TestABackupFromBeforeTheFirstReadingVouchesForNothingSince(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]func(*disk.Memory) *disk.Memory{
		"of this release":                func(d *disk.Memory) *disk.Memory { return d },
		"of an earlier release":          withoutEra,
		"lost before it was ever opened": func(*disk.Memory) *disk.Memory { return disk.NewMemory() },
	} {
		if a := afterAnEmptyBackup(t, restored); a.Label != api.Unavailable || !readButForLostSensors(a) {
			t.Errorf("with a store %s, the part is %+v", name, a.Subregions[0])
		}
	}
}

// withoutEra makes a store like those of 0.4.0 and earlier, which noted no era until a restore.
func withoutEra(d *disk.Memory) *disk.Memory {
	d.Write(disk.Delete([]byte("Era")))
	return d
}
