package detect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func TestAnAlarmIsUpdatedOnceAMinuteAndClosesTenMinutesAfterItsEvidence(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	k.sub().verdicts[byComparison] = verdict{Since: k.now, Latest: k.now, Reason: "Why."}
	var told, closed []int
	for second := 1; second < 700; second++ {
		for _, f := range k.after(time.Second) {
			if f.Over {
				closed = append(closed, second)
			} else {
				told = append(told, second)
			}
		}
	}
	if !slices.Equal(told, []int{1, 61, 121}) || !slices.Equal(closed, []int{601}) || k.sub().verdicts[byComparison].given() {
		t.Errorf("told at %v and closed at %v, leaving %+v", told, closed, k.sub().verdicts)
	}
}

// The other replica may have raised it, on evidence that this one has yet to gather.
func TestANewDetectorClosesNoAlarmForTenMinutes(t *testing.T) {
	k := newDesk(t)
	if early := slices.Concat(k.after(0), k.after(10*time.Minute)); len(early) > 0 {
		t.Errorf("found %+v", early)
	}
	if late := k.after(1); len(late) != 1 || !late[0].Over {
		t.Errorf("then found %+v", late)
	}
}

func TestAnAlarmNamesFiveAndWeighsTwenty(t *testing.T) {
	var many, few Finding
	suspects := []suspect{{30, 0.95}}
	for n := range transceiver.Addr(30) {
		suspects = append(suspects, suspect{30 - n, 1})
	}
	if many.name(suspects); len(many.Suspects) != 5 || len(many.Weights) != 20 {
		t.Errorf("%+v", many)
	}
	got := few.name([]suspect{{1, 0.09}, {2, 0.1}, {3, 0.89}, {4, 0.9}, {5, 0.92}, {5, 1}})
	if got != "The evidence points at sensor 5 (99%) and sensor 4 (90%)." || len(few.Weights) != 4 {
		t.Errorf("%s %v", got, few.Weights)
	}
}

func TestSuspectsComeOnlyFromATestWithAVerdict(t *testing.T) {
	for test, want := range map[int]transceiver.Addr{byComparison: 1, byRelays: 1, bySpoils: 2} {
		k := newDesk(t)
		s := k.sub()
		s.logged, s.verdicts[test].Reason = k.now, "Why."
		s.drops.add(tracedLoss(1, 0))
		s.spoils.add(tracedLoss(2, 0))
		if got := k.detector.suspects(s, 0); len(got) != 1 || got[0].who != want {
			t.Errorf("test %d suspects %v", test, got)
		}
	}
}

func TestRefusalsAreCountedOnceAndOnlyWithoutAnExcuse(t *testing.T) {
	overhear := func(k desk, id roster.SensorID, alarms bool) {
		k.detector.Report(k.now, watched+1, reading(id, 2, alarms, 3), nil, nil)
	}
	handed := func(k desk, by ...roster.SensorID) {
		overhear(k, first, false)
		for _, id := range by {
			k.detector.note(k.now, k.now, &reading(id, 2, false, 0).Header, report.Note{Slot: reading(gauge, 2, true, 0).Slot, ToPrimary: true})
		}
	}
	for name, tc := range map[string]struct {
		story  func(desk)
		says   string
		others []transceiver.Addr
	}{
		"one, twice over": {func(k desk) { overhear(k, gauge, true) }, ": 1 since", []transceiver.Addr{transceiver.OfStorage(2)}},
		"two":             {func(k desk) { overhear(k, gauge+2, true) }, ": 2 since", []transceiver.Addr{transceiver.OfStorage(2)}},
		"a link that was broken long ago": {func(k desk) { k.sub().refusals.linkDoubted = k.now.Add(-5 * time.Minute) },
			"kept it back", []transceiver.Addr{transceiver.OfStorage(2)}},
		"the neighbour was unwell":   {story: func(k desk) { k.detector.subregion(watched + 1).troubled = k.now }},
		"a broken link and old news": {story: func(k desk) { handed(k); clear(k.detector.traceOf) }},
		"a note of a relay, then of the primary": {func(k desk) {
			k.detector.note(k.now, k.now, &reading(relay0, 2, false, 0).Header, report.Note{Slot: reading(gauge, 2, true, 0).Slot, To: first})
			handed(k, relay0, relay0+1)
		}, "but 2 sensors also", []transceiver.Addr{transceiver.OfSensor(gauge)}},
		"a carrier of its digest was left too": {func(k desk) {
			r := reading(gauge+2, 2, false, 3)
			r.Earlier = []report.Claim{reading(gauge+2, 1, true, 0).Claim(k.plan)}
			k.detector.Report(k.now, watched+1, r, nil, nil)
		}, "kept it back", []transceiver.Addr{transceiver.OfStorage(2)}},
		"a broken link and 1 note":  {story: func(k desk) { handed(k, relay0, relay0) }},
		"a broken link and 2 notes": {func(k desk) { handed(k, relay0, relay0+1) }, "but 2 sensors also", []transceiver.Addr{transceiver.OfSensor(gauge)}},
	} {
		k := newDesk(t)
		k.after(0)
		k.after(2 * k.plan.Period)
		taken := k.plan.TimeOf(reading(gauge, 2, true, 0).Slot)
		overhear(k, gauge, true)
		tc.story(k)
		if early := k.after(20*time.Second - 1); len(early) > 0 {
			t.Errorf("%s: within 20 s, found %+v", name, early)
		}
		found := k.after(1)
		if tc.says == "" {
			if k.after(traceFor); len(found)+len(k.sub().refusals.overheard[1]) > 0 {
				t.Errorf("%s: found %+v, and still watches %v", name, found, k.sub().refusals.overheard)
			}
			continue
		}
		if len(found) != 1 || found[0].Since != taken || !strings.Contains(found[0].Reason, tc.says) || found[0].Weights[message.StorageName(watched)] != 0.9 {
			t.Errorf("%s: found %+v", name, found)
		}
		before := k.sub().refusals
		if len(before.overheard[1]) > 0 {
			t.Errorf("%s: it could be counted again", name)
		}
		k.restart(t)
		if after := k.sub().refusals; after.count != before.count || !slices.Equal(after.others, tc.others) {
			t.Errorf("%s: a restart leaves %+v", name, after)
		}
	}
}

func TestDamagedEvidenceIsRefused(t *testing.T) {
	k := newDesk(t)
	k.sub().drops.add(lostAt(1, 0))
	k.sub().unsaved = 0
	k.detector.save(k.sub())
	k.disk.Write(disk.Change{Key: pageKey(watched, 0), Value: []byte{0xff}})
	if _, err := Open(k.plan, k.detector.owned, k.disk, FalseAlarmsADay); err == nil {
		t.Error("it opens")
	}
}

func TestEachSensorsBlockIsOneTrialAPeriodWhileBlocksAreSpoiled(t *testing.T) {
	k := newDesk(t)
	claims := []report.Claim{reading(gauge, 0, false, 0).Claim(k.plan)}
	for i, step := range []struct {
		after              roster.Period
		witnessed, spoiled []report.Claim
		trials             int
	}{{0, claims, nil, 0}, {1, nil, claims, 1}, {1, nil, claims, 1}, {2, nil, nil, 1}, {2, claims, nil, 2}, {12, nil, claims, 2}} {
		r := reading(first, step.after, false, 0)
		k.now = k.plan.TimeOf(r.Slot)
		k.detector.Report(k.now, watched, r, step.witnessed, step.spoiled)
		trials := k.sub().spoils.trials
		if len(trials) != step.trials {
			t.Fatalf("step %d: %d trials", i, len(trials))
		}
		for n, trial := range trials {
			if p := trial.Parts[0]; p.Who != transceiver.OfSensor(first) || p.Failed != (n == 0) {
				t.Errorf("step %d: the carrier's part in trial %d is %+v", i, n, p)
			}
		}
	}
	if k.after(11 * time.Minute); len(k.sub().spoils.trials) > 0 {
		t.Error("the trials outlast ten quiet minutes")
	}
}

func TestOnlyFreshReadingsOfOwnedNeighboursAreWatchedForRefusal(t *testing.T) {
	for name, tc := range map[string]struct {
		logger, home, want int
		age                time.Duration
	}{
		"a neighbour's log": {watched + 1, watched, maxOverheard, 0},
		"read late":         {watched + 1, watched, 0, traceFor + time.Minute},
		"another shard's":   {watched, watched + 1, 0, 0},
	} {
		k := newDesk(t)
		for n := range roster.SensorID(80) {
			r := reading(gauge+2*n, 0, true, 0)
			r.Subregion = tc.home
			k.detector.Report(k.now.Add(tc.age), tc.logger, r, nil, []report.Claim{r.Claim(k.plan)})
		}
		s := k.detector.subregion(tc.home)
		if got := len(s.refusals.overheard[1]); got != tc.want || (len(s.spoils.trials) > 0) != (tc.want > 0) {
			t.Errorf("%s: %d are watched, and %d blocks tried", name, got, len(s.spoils.trials))
		}
	}
}

func TestAReadingIsTakenForStoredUnlessThePrimaryIsKnownToLackIt(t *testing.T) {
	s := sensor{heard: 101, early: 11, inPrimary: 0b10}
	for p, want := range map[roster.Period]bool{101: false, 100: false, 99: true, 37: false, 36: true} {
		if s.stored(p) != want {
			t.Errorf("period %d: %v", p, !want)
		}
	}
	if s = (sensor{heard: 12, early: 11}); !s.stored(10) || s.stored(11) {
		t.Error("only the period reported ahead of time is excused")
	}
}

func TestABlocksTrialHasAtMost32SensorsThatExist(t *testing.T) {
	claims := []report.Claim{{Slot: roster.Slot{Sensor: 60_000}}}
	for n := range roster.SensorID(40) {
		claims = append(claims, report.Claim{Slot: roster.Slot{Sensor: n}})
	}
	if parts := newDesk(t).detector.blockTrial(1, first, nil, claims).Parts; len(parts) != 32 || parts[1].Who != 0 {
		t.Errorf("the parts are %+v", parts)
	}
}

func TestAClearClosesTheAlarmOfANewDetectorAtOnce(t *testing.T) {
	k := newDesk(t)
	k.sub().verdicts[byComparison] = verdict{Since: k.now, Latest: k.now, Reason: "Why."}
	k.after(0)
	k.detector.Dismiss(watched, k.now)
	if found := k.after(time.Second); len(found) != 1 || !found[0].Over {
		t.Errorf("found %+v", found)
	}
}

func TestOnlyABackupsLogShowsARefusal(t *testing.T) {
	k := newDesk(t)
	var err error
	if k.plan, err = roster.NewPlan(roster.DefaultConfig(k.plan.Start, 6)); err != nil {
		t.Fatal(err)
	}
	k.restart(t)
	if k.detector.Report(k.now, watched+2, reading(gauge, 0, true, 3), nil, nil); len(k.sub().refusals.overheard[1]) > 0 {
		t.Error("a node with no link to the primary is taken to pass readings on")
	}
}

func TestARefusalWeighsAtMostFiveWhoCouldHaveStagedIt(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	k.after(2 * k.plan.Period)
	k.sub().refusals.linkDoubted = k.now
	for n := range roster.SensorID(7) {
		r := reading(gauge+2*n, 2, true, 3)
		k.detector.Report(k.now, watched+1, r, nil, nil)
		for _, relay := range []roster.SensorID{relay0, relay0 + 1} {
			k.detector.note(k.now, k.now, &reading(relay, 2, false, 0).Header, report.Note{Slot: r.Slot, ToPrimary: true})
		}
	}
	if k.after(20 * time.Second); k.sub().refusals.count != 7 || len(k.sub().refusals.others) != 5 {
		t.Errorf("%+v", k.sub().refusals)
	}
}
