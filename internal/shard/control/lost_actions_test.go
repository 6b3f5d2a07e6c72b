package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// saved returns what a backup has of control 0.
func (b *bench) saved() *disk.Memory {
	b.control(0).BeginBackup(b.now)
	b.control(0).Checkpoint()
	b.run(time.Second)
	return b.disks[center(0)].Copy(0)
}

// asOperator gives an action with the built-in token.
func (b *bench) asOperator(what string, act func(api.Action, *revision.Bearer) error) {
	b.t.Helper()
	if err := act(api.Action{At: b.now.Stamp(), What: what, By: "dana"}, &revision.Bearer{Name: revision.OperatorToken}); err != nil {
		b.t.Fatal(err)
	}
	b.run(time.Second)
}

func (b *bench) retireAsOperator(id roster.SensorID) {
	b.t.Helper()
	b.mute[id] = true
	b.asOperator(api.VerbRetire, func(a api.Action, by *revision.Bearer) error {
		return b.control(0).ActOnSensor(b.now, id, a, by, func() {})
	})
}

func (b *bench) withdrawals(c int) int {
	return len(slices.DeleteFunc(b.control(c).Actions(), func(a api.Action) bool { return a.What != api.VerbWithdraw }))
}

func TestANodeThatKeptALostDiskBringsNoActionThatHidesAnything(t *testing.T) {
	for name, wiped := range map[string]bool{"to the restored stores": false, "to replicas that have since been wiped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t)
			lost.retireAsOperator(23)
			lost.kill(store(3))
			lost.run(10 * time.Second)
			backup := lost.saved()
			lost.retireAsOperator(21)
			lost.asOperator(api.VerbAck, func(a api.Action, by *revision.Bearer) error {
				return lost.control(0).ActOnAlarm(lost.now, lost.control(0).Episodes()[0], a, by, func() {})
			})

			b := lost.beginEra(lost.plan, true)
			b.restoreBut(store(2), backup)
			if wiped {
				b.fromStorageAlone(b.above80(2))
			}
			b.startInEra(store(2), b.disks[store(2)])
			b.run(time.Minute)
			b.retireAsOperator(25)
			since := b.above80(2)
			since.From, since.To = b.now, b.now.Add(time.Minute)
			b.run(90 * time.Second)
			b.fromStorageAlone(since)
			for c := range 2 {
				a := b.askAt(c, since)
				if a.Label != api.GapsExplained || len(a.Gaps) != 1 || a.Gaps[0].Sensor != 21 || a.Subregions[0].Retired != 2 {
					t.Errorf("control %d answers %s, with %d retired and the gaps %+v", c, a.Label, a.Subregions[0].Retired, a.Gaps)
				}
				if slices.ContainsFunc(b.alarms(c), func(a api.Alarm) bool { return a.Acknowledged != nil }) || b.withdrawals(c) != 2 {
					t.Errorf("control %d has %d withdrawals, and the alarms %+v", c, b.withdrawals(c), b.alarms(c))
				}
			}

			b.retireAsOperator(21) // as the runbook says
			since.From, since.To = b.now, b.now.Add(time.Minute)
			b.run(90 * time.Second)
			b.expect(b.askAt(0, since), api.Complete, 0, 0)
		})
	}
}

// The restored network gives the ids out again, here to other subregions' spares.
func TestTheLostNetworksAddedSensorsAreNotThoseOfALaterGrowth(t *testing.T) {
	for name, survivorFirst := range map[string]bool{"the survivor returns first": true, "the growth comes first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t)
			plan, backup := lost.plan, lost.saved()
			lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 1, From: plan.PeriodAt(lost.now) + 1}})
			lost.run(30 * time.Second)
			members := lost.plan.Members(2)
			added := members[len(members)-1]
			for range 12 {
				theirs := lost.reading(added, lost.plan.LastDue(added, lost.now), alarming)
				lost.hear(2, theirs)
				lost.witness(theirs, 22, 23, 24)
				lost.run(plan.Period)
			}
			lost.retireAsOperator(added)

			b := lost.beginEra(plan, true)
			survivor := lost.disks[store(2)]
			b.restoreBut(message.Addr{}, backup)
			if survivorFirst {
				b.imports(nil, survivor)
			}
			b.plan, b.work = plan.Under([]roster.Amendment{{Edition: 1, Growth: &roster.Growth{Spares: 3, From: plan.PeriodAt(b.now) + 2}}}), nil
			clear(b.nodes)
			for _, who := range b.order {
				b.startInEra(who, b.disks[who])
			}
			b.run(2 * time.Minute)
			if left := b.imports(nil, survivor).Left; !slices.ContainsFunc(left, func(r api.LeftReading) bool { return r.Sensor == int(added) }) {
				t.Errorf("the added sensor's readings are not among %+v", left)
			}
			home, _ := b.plan.Home(added)
			for _, s := range []int{home, 2} {
				q := b.above80(s)
				q.From = plan.Start
				if a := b.askAt(0, q); len(a.Readings) > 0 || !readButForLostSensors(a) || a.Subregions[0].Retired > 0 {
					t.Errorf("subregion %d is %s, with %d retired and the rows %+v", s, a.Label, a.Subregions[0].Retired, a.Readings)
				}
			}
			b.expectNoMisbehaviour()
		})
	}
}

// Release 0.2.0 named no asker, as an action without a token still does not.
func TestANodeThatKeptALostDiskBringsNoActionOfAnEarlierRelease(t *testing.T) {
	for name, checkpoint := range map[string]bool{"from a whole backup": true, "from a backup with no checkpoint yet": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t)
			lost.mute[21], lost.mute[23], lost.mute[25] = true, true, true
			lost.confirmedOrder(23, api.VerbRetire)
			backup := lost.saved()
			if !checkpoint {
				backup.Write(disk.Delete([]byte("Cursors")))
			}
			lost.confirmedOrder(21, api.VerbRetire)

			b := lost.beginEra(lost.plan, true)
			b.restoreBut(store(2), backup)
			b.startInEra(store(2), b.disks[store(2)])
			b.run(time.Minute)
			b.confirmedOrder(25, api.VerbRetire)
			since := b.above80(2)
			since.From, since.To = b.now, b.now.Add(time.Minute)
			b.run(90 * time.Second)
			if a := b.askAt(0, since); len(a.Gaps) != 1 || a.Gaps[0].Sensor != 21 || a.Subregions[0].Retired != 2 || b.withdrawals(0) != 1 {
				t.Errorf("it is %+v, with %d withdrawals and the gaps %+v", a.Subregions, b.withdrawals(0), a.Gaps)
			}
		})
	}
}

func TestANodeThatKeptALostDiskBringsNoRetirementToAShardThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	lost := running(t)
	lost.retireAsOperator(21)
	b := lost.beginEra(lost.plan, true, 0, 1, 2, 3, 4)
	b.restoreBut(store(2), disk.NewMemory())
	b.startInEra(store(2), b.disks[store(2)])
	b.run(time.Minute)
	b.retireAsOperator(25)
	since := b.above80(2)
	since.From, since.To = b.now, b.now.Add(time.Minute)
	b.run(90 * time.Second)
	if a := b.askAt(0, since); len(a.Gaps) != 1 || a.Gaps[0].Sensor != 21 || a.Subregions[0].Retired != 1 || b.withdrawals(0) != 1 {
		t.Errorf("it is %+v, with %d withdrawals and the gaps %+v", a.Subregions, b.withdrawals(0), a.Gaps)
	}
}

func TestANodeThatKeptALostDiskBringsNoActionToAnEarlierReleasesEmptyBackup(t *testing.T) {
	t.Parallel()
	backup := withoutEra(newBench(t).disks[center(0)].Copy(0))
	lost := running(t)
	lost.retireAsOperator(21)

	b := lost.beginEra(lost.plan, true)
	b.restoreBut(store(2), backup)
	b.startInEra(store(2), b.disks[store(2)])
	b.run(time.Minute)
	if b.withdrawals(0) != 1 {
		t.Errorf("the lost network's retirement stands: %+v", b.control(0).Actions())
	}
}
