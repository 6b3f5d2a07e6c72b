package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// theStandby is the number of the bench's, and takeoverTakes how long it needs from the loss of the replicas.
const theStandby, takeoverTakes = 2, 25 * time.Second

// oldBench has run for long enough that its standby will skip the beginning of each log.
func oldBench(t *testing.T) *bench {
	t.Parallel()
	b := newBench(t, func(c *roster.Config) { c.Standby = true })
	b.run(13 * time.Minute)
	return b
}

func (b *bench) loseReplicas() {
	b.kill(center(0))
	b.kill(center(1))
}

func (b *bench) logOf2At(who message.Addr) *signedlog.Archive {
	log, err := signedlog.Open(b.plan, b.public(), b.disks[who], signedlog.Log{Subregion: 2})
	if err != nil {
		b.t.Fatal(err)
	}
	return log
}

func (b *bench) standbyShows(r *report.Report) (shown bool, _ *api.Answer) {
	recent := b.above80(2)
	recent.From = b.now.Add(-5 * time.Minute)
	a := b.askAt(theStandby, recent)
	return slices.ContainsFunc(a.Readings, func(row api.Reading) bool { return row.Sensor == int(r.Sensor) }), a
}

func TestNoLiarMakesAStandbySkipARecentReading(t *testing.T) {
	for name, liars := range map[string][]int{"nobody": nil, "the primary": {2}, "a backup": {1}, "both backups": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			b := oldBench(t)
			stored := b.skip(21)
			b.hear(2, stored)
			b.run(10 * time.Second)

			// Each liar calls its whole log old.
			tips := b.logOf2At(store(2)).Vector()
			b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
				if r := m.Batches; r != nil && r.Fetch.OlderThan != 0 && r.Fetch.Log.Subregion == 2 && slices.Contains(liars, from.Index) {
					r.Tips = tips
				}
				return m
			}
			b.loseReplicas()
			b.run(takeoverTakes)
			if shown, a := b.standbyShows(stored); !shown || a.Label == api.Unavailable {
				t.Errorf("the standby's answer is %s, with the rows %+v", a.Label, a.Readings)
			}
			if skips := b.logOf2At(center(theStandby)).SkippedBefore() != 0; skips != (len(liars) == 0 || name == "a backup") {
				t.Errorf("the standby has skipped: %v", skips)
			}
		})
	}
}

// The primary has had one backup confirm a second version of a slot, in a rival of a batch that the standby skips.
func TestAStandbyVouchesForNothingWhileASkippedRivalMayBeRecent(t *testing.T) {
	b := oldBench(t)
	b.loseReplicas()
	log := b.logOf2At(store(2))
	early := log.Next(signedlog.Head{Incarnation: log.Vector()[0].Incarnation, Seq: 3}, 1)[0]
	hidden := b.reading(21, b.plan.LastDue(21, b.now.Add(-20*time.Second)), alarming)
	b.push(b.signedBy2(early.Head, b.seal(hidden)), store(1))

	b.run(takeoverTakes)
	if b.logOf2At(center(theStandby)).SkippedBefore() == 0 {
		t.Fatal("the standby has skipped nothing")
	}
	if _, a := b.standbyShows(hidden); !availability.LogUnread.SaidBy(a.Subregions[0].Reason, 2) {
		t.Fatalf("the part is %+v, though a backup has a branch that the standby has not read", a.Subregions[0])
	}
	b.run(100 * time.Second)
	if found := b.logOf2At(center(theStandby)); found.SkippedBefore() != 0 || !found.Contains(signedlog.Row{Slot: hidden.Slot, Value: hidden.Value}) {
		t.Error("the standby has not come to read the rival")
	}
}

// On a real machine messages wait for a moment, so the grace is seldom zero for long.
func TestAStandbyReadsHistoryWhileItIsBusyButNotWhileItIsShortOfCPU(t *testing.T) {
	b := oldBench(t)
	grace := 3 * time.Second
	b.grace = func() time.Duration { return grace }
	b.kill(center(theStandby))
	b.start(center(theStandby), b.disks[center(theStandby)])
	b.loseReplicas()
	skips := func() bool { return b.logOf2At(center(theStandby)).SkippedBefore() != 0 }
	if b.run(3 * time.Minute); !skips() {
		t.Fatal("a standby that is short of CPU has read history")
	}
	grace = 20 * time.Millisecond
	if b.run(30 * time.Second); skips() {
		t.Error("a standby that is only busy has not read history")
	}
}
