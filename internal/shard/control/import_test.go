package control_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/storage/salvage"
)

// salvaged returns the parts of the file that some disks make. Each has only a few batches, so that nothing rests on their being together.
func (b *bench) salvaged(revisions []revision.Signed, disks ...*disk.Memory) (parts []api.Salvage) {
	b.t.Helper()
	path := filepath.Join(b.t.TempDir(), "salvage")
	err := salvage.Write(path, api.Salvage{Revisions: revisions}, func(w *salvage.Writer) (err error) {
		for i := 0; err == nil && i < len(disks); i++ {
			err = w.Add(salvage.ScannerOf(disks[i]))
		}
		return err
	})
	file, _ := os.Open(path)
	if err == nil {
		defer file.Close()
		err = salvage.Read(file, func(whole api.Salvage) error {
			parts = append(parts, api.Salvage{Revisions: whole.Revisions, Segments: whole.Segments})
			for batches := range slices.Chunk(whole.Batches, 7) {
				parts = append(parts, api.Salvage{Revisions: whole.Revisions, Batches: batches})
			}
			return nil
		})
	}
	if err != nil {
		b.t.Fatal(err)
	}
	return parts
}

// offer gives control 0 a part once.
func (b *bench) offer(part api.Salvage) api.Imported {
	b.t.Helper()
	segments, reply, err := salvage.Sifter{Plan: b.plan, Authority: b.authority, Revisions: b.control(0).Revisions, Now: b.now}.Sift(part)
	if err != nil {
		b.t.Fatal(err)
	}
	for _, seg := range segments {
		b.control(0).Import(b.now, seg, &reply)
	}
	return reply
}

// importParts does as `levee import` does.
func (b *bench) importParts(parts ...api.Salvage) (total api.Imported) {
	b.t.Helper()
	for _, part := range parts {
		part.Onward = total.Onward
		reply := b.offer(part)
		total.New += reply.New
		for end := b.now.Add(time.Minute); len(reply.Pending) > 0; reply = b.offer(part) {
			if b.run(step); b.now > end {
				b.t.Fatalf("subregions %v stay pending", reply.Pending)
			}
		}
		total.Left, total.Refused, total.Onward, total.Unrepeated = append(total.Left, reply.Left...), total.Refused+reply.Refused, reply.Onward, reply.Unrepeated
	}
	return total
}

func (b *bench) imports(revisions []revision.Signed, disks ...*disk.Memory) api.Imported {
	b.t.Helper()
	return b.importParts(b.salvaged(revisions, disks...)...)
}

// restore loses the network, restores it, and returns the lost one's disks.
func (b *bench) restore(plan *roster.Plan, backup *disk.Memory) (restoredBench, map[message.Addr]*disk.Memory) {
	survivors, restored := maps.Clone(b.disks), b.beginEra(plan, true)
	restored.restoreBut(message.Addr{}, backup)
	return restored, survivors
}

// both returns control 1's answer, and the one from storage alone.
func (b restoredBench) both(q query.Query) []*api.Answer {
	return []*api.Answer{b.askAt(1, q), b.fromStorageAlone(q)}
}

func TestAnImportBringsASurvivorsReadingsAndNotItsHorizons(t *testing.T) {
	for name, tc := range map[string]struct {
		change roster.Amendment
		lasts  time.Duration
		disk   message.Addr
	}{
		"it expired part of the backup":                 {roster.Amendment{Retention: 7 * time.Minute}, 2 * time.Minute, store(2)},
		"it expired more than the backup":               {roster.Amendment{Retention: time.Minute}, 3 * time.Minute, store(2)},
		"it expired the entries before a segment's own": {roster.Amendment{Retention: 6 * time.Minute}, 6*time.Minute + sealedWithin, store(2)},
		"it sealed more than the backup has":            {roster.Amendment{}, 5 * time.Minute, store(2)},
		"it is a backup's disk":                         {roster.Amendment{}, 5 * time.Minute, store(3)},
		"it is a control process's disk":                {roster.Amendment{}, 5 * time.Minute, center(1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			lost.run(6 * time.Minute)
			saved, plan := lost.everything(), lost.plan
			saved.Watermark = min(saved.Watermark, saved.To)
			want, backup := lost.askAt(0, saved), lost.saved()
			lost.restartUnder(tc.change)
			lost.run(tc.lasts)
			late := lost.skip(21)
			lost.hear(2, late)
			lost.run(30 * time.Second)
			since := lost.above80(2)
			since.Values, since.To = roster.AllValues, lost.plan.TimeOf(late.Slot)
			since.From = max(saved.To, lost.now.Add(-lost.plan.Retention+2*plan.Period))
			confirmed := lost.askAt(0, since).Readings

			b, survivors := lost.restore(plan, backup)
			if first := b.imports(nil, survivors[tc.disk]); first.New < len(confirmed) || first.Refused+len(first.Left) > 0 {
				t.Errorf("the import gives %+v", first)
			}
			if again := b.imports(nil, survivors[tc.disk]); again.New+len(again.Left) > 0 {
				t.Errorf("repeated, it gives %+v", again)
			}
			b.run(5 * time.Second)
			if got := b.askAt(1, since); len(confirmed) == 0 || !slices.Equal(got.Readings, confirmed) {
				t.Errorf("of the survivor's %d later rows it has %d, and is %s", len(confirmed), len(got.Readings), got.Label)
			}
			for _, got := range b.both(saved) {
				if got.Label != api.Complete || len(got.Readings) != len(want.Readings) {
					t.Errorf("of the backup's %d rows it has %d, and is %s: %+v", len(want.Readings), len(got.Readings), got.Label, got.Subregions)
				}
			}
			b.run(sealedWithin)
			if got := b.askAt(0, since); !slices.Equal(got.Readings, confirmed) || got.Label == api.Complete {
				t.Errorf("from storage alone, of %d later rows it has %d, and is %s", len(confirmed), len(got.Readings), got.Label)
			}
			b.proven(since.From, since.To)
			b.expectNoMisbehaviour()
			if all := b.alarmsOfKind(api.Disk); len(all) > 0 {
				t.Errorf("it raises %+v", all)
			}
		})
	}
}

func TestAnImportIsPendingUntilEveryHolderHasProvedIt(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup := lost.saved()
	lost.hear(2, lost.skip(21))
	lost.run(10 * time.Second)
	q := lost.above80(2)
	b, survivors := lost.restore(lost.plan, backup)
	parts := b.salvaged(nil, survivors[store(2)])
	b.kill(store(3))
	for range 2 {
		if !slices.ContainsFunc(parts, func(part api.Salvage) bool { return slices.Contains(b.offer(part).Pending, 2) }) {
			t.Fatal("with a holder down, subregion 2 is not pending")
		}
		b.run(30 * time.Second)
	}
	b.startInEra(store(3), b.disks[store(3)])
	b.run(10 * time.Second)
	b.importParts(parts...)
	// At once, every disk but one backup's is lost.
	b.work = nil
	b.startInEra(store(1), disk.NewMemory())
	b.startInEra(store(2), disk.NewMemory())
	if a := b.fromStorageAlone(q); len(a.Readings) != 1 {
		t.Errorf("it is %+v, with %d rows", a.Subregions, len(a.Readings))
	}
}

// Its operator deletes the surviving disk next, and the backup's readings may so far be on control disks alone.
func TestAnImportOfWhatTheBackupHadIsPendingWhileAHolderLacksThat(t *testing.T) {
	t.Parallel()
	lost := running(t)
	lost.run(time.Minute)
	b, survivors := lost.restore(lost.plan, lost.saved())
	parts := b.salvaged(nil, survivors[store(2)])
	b.kill(store(3))
	b.run(10 * time.Second)
	if !slices.ContainsFunc(parts, func(part api.Salvage) bool { return slices.Contains(b.offer(part).Pending, 2) }) {
		t.Error("with a holder down, subregion 2 is not pending")
	}
	b.startInEra(store(3), disk.NewMemory())
	b.run(10 * time.Second)
	if got := b.importParts(parts...); got.New > 0 {
		t.Errorf("the backup lacked %d", got.New)
	}
}

func TestAnImportLeavesTheReadingsOfAddedSensorsAndAccusesNobody(t *testing.T) {
	for name, wait := range map[string]time.Duration{"in batches": 5 * time.Second, "in segments": sealedWithin} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			plan, backup := lost.plan, lost.saved()
			lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}})
			lost.run(30 * time.Second)
			added := addedTo(plan, lost.plan)
			for range 12 {
				theirs := lost.reading(added, lost.plan.LastDue(added, lost.now), alarming)
				lost.hear(2, theirs)
				lost.witness(theirs, 22, 23, 24)
				lost.run(plan.Period)
			}
			lost.hear(2, lost.skip(21))
			lost.run(wait + 20*time.Second)
			q := lost.above80(2)
			confirmed := lost.askAt(0, q).Readings

			b, survivors := lost.restore(plan, backup)
			left := b.imports(nil, survivors[store(2)]).Left
			b.run(time.Minute)
			b.expectNoMisbehaviour()
			a := b.askAt(0, q)
			if len(confirmed) != 13 || len(a.Readings) != 1 || !readButForLostSensors(a) {
				t.Errorf("of %d rows it has %d, and is %+v", len(confirmed), len(a.Readings), a.Subregions)
			}
			for _, r := range confirmed {
				if !slices.Contains(a.Readings, r) && !slices.ContainsFunc(left, func(l api.LeftReading) bool { return l.Reading == r && l.Kind == "pressure" }) {
					t.Errorf("%+v is neither back nor left", r)
				}
			}
		})
	}
}

func TestAnImportBringsARevokedSensorsEarlierReadingsAndNoOthers(t *testing.T) {
	for name, repeatedFirst := range map[string]bool{"by the file's revocation": false, "once the revocation has been repeated": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			backup := lost.saved()
			lost.run(sealedWithin + time.Minute)
			unsent := lost.skip(21)
			lost.hear(2, lost.skip(21))
			lost.run(30 * time.Second)
			q := lost.above80(2)
			if err := lost.revoke(21); err != nil {
				t.Fatal(err)
			}
			lost.hear(2, unsent) // too late
			lost.run(5 * time.Second)
			want, state := lost.askAt(0, q), lost.control(0).Revisions.State()
			lost.expect(want, api.GapsExplained, 1, 1)

			b, survivors := lost.restore(lost.plan, backup)
			if repeatedFirst {
				if err := b.revoke(21); err != nil {
					t.Fatal(err)
				}
			}
			// A captured primary signs another batch with a number from before the revocation.
			var forged api.Salvage
			for _, r := range state.Revocations() {
				parent := r.Logged[2][0]
				parent.Seq--
				forged = api.Salvage{Revisions: state.Signed(), Batches: [][]byte{
					signedlog.Sign(b.authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2}, Parent: parent, Entries: [][]byte{b.seal(unsent)}}).Signed}}
			}
			total := b.importParts(slices.Concat([]api.Salvage{forged}, b.salvaged(state.Signed(), survivors[store(1)], survivors[store(2)], survivors[store(3)]), []api.Salvage{forged})...)
			if (len(total.Unrepeated) == 0) != repeatedFirst || !slices.ContainsFunc(total.Left, func(r api.LeftReading) bool { return strings.Contains(r.Reason, "revoked") }) {
				t.Errorf("it lists %+v, and leaves %+v", total.Unrepeated, total.Left)
			}
			b.run(5 * time.Second)
			for _, a := range b.both(q) {
				if !slices.Equal(a.Readings, want.Readings) || a.Label != want.Label || a.Totals != want.Totals {
					t.Errorf("it is %s, with %+v and %+v; it was %+v", a.Label, a.Readings, a.Totals, want.Totals)
				}
			}
			b.proven(q.From, q.To)
			b.expectNoMisbehaviour()
		})
	}
}

func TestAnImportTakesNothingThatDoesNotProveItself(t *testing.T) {
	t.Parallel()
	lost := running(t)
	lost.run(time.Minute)
	b, _ := lost.restore(lost.plan, lost.saved())
	missing, heard := b.skip(21), b.reading(23, b.plan.LastDue(23, b.now)-1, alarming)
	b.run(time.Minute)
	forged, stranger := b.seal(missing), b.authority.Storage(2).Signer
	forged[len(forged)-1]++
	_, unsigned := (&segment.Segment{Interval: segment.IntervalAt(b.plan, 2, missing.Period), Readings: segment.Readings{{Slot: missing.Slot, Value: missing.Value}}}).Sign(stranger)
	batch := signedlog.Sign(stranger, signedlog.Contents{Log: signedlog.Log{Subregion: 2},
		Entries: [][]byte{forged, nil, b.seal(heard), b.seal(b.reading(25, b.plan.LastDue(25, b.now)+100, alarming))}})
	got := b.importParts(api.Salvage{Revisions: []revision.Signed{{Body: []byte{1}}}, Batches: [][]byte{batch.Signed, {1}}, Segments: [][]byte{unsigned, nil}, Onward: []byte{1}})
	if got.New != 0 || got.Refused != 5 || len(got.Left) != 2 {
		t.Errorf("it gives %+v", got)
	}
	b.run(30 * time.Second)
	if a := b.ask(2); len(a.Readings) > 0 || a.Label == api.Suspect {
		t.Errorf("it is %s, with the rows %+v", a.Label, a.Readings)
	}
	b.expectNoMisbehaviour()
}

func TestAnImportLeavesWhatIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	lost := running(t, func(c *roster.Config) { c.Retention = 5 * time.Minute })
	backup := lost.saved()
	lost.hear(2, lost.skip(21))
	lost.run(30 * time.Second)
	old := lost.ask(2).Readings
	b, survivors := lost.restore(lost.plan, backup)
	b.run(6 * time.Minute)
	got := b.imports(nil, survivors[store(2)])
	if got.New > 0 || len(old) != 1 || !slices.ContainsFunc(got.Left, func(r api.LeftReading) bool { return r.Reading == old[0] }) {
		t.Errorf("%d are new, and %+v is not among the %d that are left", got.New, old, len(got.Left))
	}
}

func TestKnownIssueAnImportLeavesOutTheBandOfAReadingThatWasOnlyWitnessed(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup, witnessed := lost.saved(), lost.skip(21)
	lost.witness(witnessed, 22, 23)
	lost.run(30 * time.Second)
	q, taken := lost.above80(2), lost.plan.TimeOf(witnessed.Slot).Stamp()
	gapOf := func(a *api.Answer) api.Gap {
		i := slices.IndexFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 21 && g.From <= taken && taken <= g.To })
		if i < 0 {
			t.Fatalf("the slot is no gap in an answer that is %s", a.Label)
		}
		return a.Gaps[i]
	}
	if gapOf(lost.askAt(0, q)).Band == nil {
		t.Fatal("the lost network had no band")
	}
	b, survivors := lost.restore(lost.plan, backup)
	got := b.imports(nil, survivors[store(2)])
	b.run(5 * time.Second)
	known.IssueIf(t, gapOf(b.askAt(0, q)).Band == nil && len(got.Left) == 0, "the gap has no band, and the import does not list it")
}

func TestAnImportedFloodRaisesItsAlarm(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup := lost.saved()
	lost.flooding(2 * time.Minute)
	lost.acknowledgeDanger()
	lost.run(10 * time.Minute)
	b, survivors := lost.restore(lost.plan, backup)
	if all := b.alarmsOfKind(api.Danger); len(all) > 0 {
		t.Fatalf("the backup has %+v", all)
	}
	b.imports(nil, survivors[store(2)])
	b.run(time.Minute)
	if all := b.alarmsOfKind(api.Danger); len(all) != 1 || all[0].Acknowledged != nil {
		t.Errorf("the danger alarms are %+v", all)
	}
}

// The imported segments have no originals in any log, so nothing else would make a process wait for them.
func TestAnEmptyReplicaAnswersNoWindowBeforeItHasReadWhatWasImported(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup := lost.saved()
	lost.hear(2, lost.skip(21))
	lost.run(30 * time.Second)
	q := lost.above80(2)
	b, survivors := lost.restore(lost.plan, backup)
	b.imports(nil, survivors[store(2)])
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.SegmentReply != nil {
			return nil
		}
		return m
	}
	if a := b.fromStorageAlone(q); a.Label != api.Unavailable {
		t.Errorf("it is %s, with %d rows", a.Label, len(a.Readings))
	}
}

func TestAnImportIsPendingUntilItsEntriesAreStored(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup := lost.saved()
	lost.run(30 * time.Second)
	b, survivors := lost.restore(lost.plan, backup)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == store(3) && slices.ContainsFunc(m.SignedBatches(), func(batch *signedlog.Batch) bool { return batch.Log.Office }) {
			return nil
		}
		return m
	}
	parts := b.salvaged(nil, survivors[store(2)])
	for _, part := range parts {
		b.offer(part)
	}
	b.run(5 * time.Second)
	var pending []int
	for _, part := range parts {
		got := b.offer(part)
		if pending = append(pending, got.Pending...); got.New > 0 {
			t.Fatalf("%d readings are not proved", got.New)
		}
	}
	if !slices.Contains(pending, 2) {
		t.Errorf("while a holder lacks the entries, only %v are pending", pending)
	}
}

func TestTwoVersionsInAnImportAccuseNobody(t *testing.T) {
	t.Parallel()
	lost := running(t)
	b, _ := lost.restore(lost.plan, lost.saved())
	missing := b.skip(21)
	b.run(time.Minute)
	batch := signedlog.Sign(b.authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2},
		Entries: [][]byte{b.seal(missing), b.seal(b.reading(21, missing.Period, ordinary))}})
	b.importParts(api.Salvage{Batches: [][]byte{batch.Signed}})
	b.run(30 * time.Second)
	if a := b.ask(2); len(a.Readings) != 1 || a.Label != api.Suspect {
		t.Errorf("it is %s, with the rows %+v", a.Label, a.Readings)
	}
	b.expectNoMisbehaviour()
}

func TestAnImportRefusesACopyThatWasRestoredLater(t *testing.T) {
	t.Parallel()
	b := running(t)
	first := b.beginEra(b.plan, true)
	b.now = b.now.Add(time.Hour)
	second := b.beginEra(b.plan, true)
	for _, tc := range []struct {
		network, file *revision.Book
		want          error
	}{{b.emptyBook(), first.era, salvage.ErrCopy}, {first.era, second.era, salvage.ErrCopy}, {second.era, first.era, nil}, {first.era, first.era, nil}} {
		_, _, err := salvage.Sifter{Plan: b.plan, Authority: b.authority, Revisions: tc.network}.Sift(api.Salvage{Revisions: tc.file.State().Signed()})
		if !errors.Is(err, tc.want) {
			t.Errorf("era %d, given a file of era %d: %v", tc.network.State().Era, tc.file.State().Era, err)
		}
	}
}
