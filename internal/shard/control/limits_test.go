package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// fill puts batches on the disks of storage 2 and the control center, as if
// they had come over a long time, and restarts both.
func (b *bench) fill(batches []*signedlog.Batch) {
	for _, who := range []message.Addr{store(2), center(0)} {
		d := b.disks[who].Copy(0)
		log, err := signedlog.Open(b.plan, b.public(), d, signedlog.Log{Subregion: 2})
		if err != nil {
			b.t.Fatal(err)
		}
		for _, batch := range batches {
			log.Add(batch)
		}
		b.start(who, d)
	}
}

// However many chains or rivals a log has, one more that only a backup holds is
// read, the subregion is answered for, and the reading gets three copies.
func TestALogHasNoLimitOfChainsOrRivals(t *testing.T) {
	for name, chain := range map[string]func(i int) signedlog.Incarnation{
		"chains": func(i int) signedlog.Incarnation { return signedlog.Incarnation(i + 2) },
		"rivals": func(int) signedlog.Incarnation { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, slow)
			r := twoVersions(b)
			var junk []*signedlog.Batch
			for i := range 4200 {
				junk = append(junk, b.signedBy2(signedlog.Head{Incarnation: chain(i)}, codec.Encode(i)))
			}
			b.fill(junk)
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
			if a := b.ask(2); a.Label == api.Complete {
				t.Fatalf("a reading on a backup's disk is missing from %+v", a)
			}
			b.run(30 * time.Second)
			b.expect(b.ask(2), api.Suspect, 1, 0)
			if node := b.control(0).Nodes(b.now)[2]; node.State != api.StateUp || node.Copies != 3 || len(b.holding(r)) != 3 {
				t.Fatalf("%+v; the reading is on storage %v", node, b.holding(r))
			}
		})
	}
}

// forgedRows returns batches with every value of some slots, all dated in one period.
func (b *bench) forgedRows(period roster.Period, sensors ...roster.SensorID) (batches []*signedlog.Batch) {
	head := signedlog.Head{Incarnation: 1}
	for _, id := range sensors {
		for first := 0; first < 1<<16; first += signedlog.MaxEntries {
			entries := make([][]byte, signedlog.MaxEntries)
			for i := range entries {
				entries[i] = b.reading(id, period, roster.Value(first+i)).Encode(b.plan, b.ring.For(0))
			}
			batches = append(batches, b.signedBy2(head, entries...))
			head = batches[len(batches)-1].Head
		}
	}
	return batches
}

func TestMoreRowsThanAStatementHoldsAreAuditedAndChallengedInPieces(t *testing.T) {
	t.Parallel()
	b := running(t, slow)
	b.run(b.plan.PeriodStart(1).Sub(b.now) - step)
	b.mute[21], b.mute[23] = true, true
	b.run(b.plan.Period)
	clear(b.mute)
	b.fill(b.forgedRows(1, 21, 22, 23, 24, 25))
	b.witness(b.reading(21, 1, alarming), 22, 24)
	b.witness(b.reading(23, 1, alarming), 22, 24)
	b.run(2 * b.plan.Lag)
	for _, gap := range b.expect(b.ask(2), api.GapsExplained, 0, 2).Gaps {
		if gap.Cause != api.LostInTransit {
			t.Errorf("no challenge settled %+v", gap)
		}
	}
}

func TestALargeSubregionIsAuditedInPiecesAfterARestart(t *testing.T) {
	t.Parallel()
	b := newBench(t, func(c *roster.Config) { c.Period, c.Sensors, c.Replicas = 2*time.Second, []int{2400, 10}, 1 })
	b.run(time.Minute)
	largest, signedFor := 0, 0
	b.lie(0, func(s *signedlog.Statement) { largest, signedFor = max(largest, len(s.Rows)), signedFor+len(s.Rows) })
	b.start(store(0), b.afterPowerCut(store(0)))
	b.run(10 * time.Second)
	if b.expect(b.ask(0), api.Complete, 0, 0); signedFor <= signedlog.MaxRows || largest > signedlog.MaxRows/4 {
		t.Fatalf("it signed for %d rows, %d of them at once", signedFor, largest)
	}
}

func TestASubregionThatNeverCatchesUpRaisesAnAlarm(t *testing.T) {
	for name, lost := range map[string]func(*message.Message) bool{
		"audit": func(m *message.Message) bool { return m.Answer != nil },
		"log":   func(m *message.Message) bool { return m.Fetch != nil },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.start(store(2), disk.NewMemory())
			b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
				if from == store(2) && lost(m) {
					return nil
				}
				return m
			}
			b.run(90 * time.Second)
			b.expect(b.ask(2), api.Unavailable, 0, 0)
			if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Kind != api.NodeDown || alarms[0].Closed != nil {
				t.Fatalf("alarms: %+v", alarms)
			}
			b.tamper = nil
			b.run(30 * time.Second)
			if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Closed == nil {
				t.Fatalf("after it caught up: %+v", alarms)
			}
		})
	}
}

func size(d *disk.Memory) (bytes int) {
	d.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		bytes += len(key) + len(value)
		return true
	})
	return bytes
}

func TestACapturedNodeCannotFillOrStopItsNeighbour(t *testing.T) {
	t.Parallel()
	b := running(t, slow)
	// Reports forged for storage 1 to adopt, of the largest size.
	forged := func(i int) []byte {
		sealed := b.reading(11, 0, roster.Value(i)).Encode(b.plan, b.ring.For(0))
		return append(sealed, make([]byte, report.MaxSize-len(sealed))...)
	}
	var entries [][]byte
	for i := range 60 {
		entries = append(entries, forged(i))
	}
	// A batch that is refused is offered again, as a flood would.
	sent, head := 0, signedlog.Head{Incarnation: 1}
	flood := func() (taken bool) {
		batch := b.signedBy2(head, entries...)
		b.push(batch, center(0))
		if taken = b.logOn(center(0), 2).Has(batch.Head); taken {
			head = batch.Head
		}
		return taken
	}
	// A primary may have saved its ration up, for the backlog of an outage.
	const perSecond, seconds = 10 << 10, 30 * 60
	for saved := perSecond * seconds; flood(); saved -= len(entries) * report.MaxSize {
		if saved < 0 {
			t.Fatal("it takes more than can be saved up")
		}
	}
	before := size(b.disks[store(1)])
	for range 200 {
		flood()
		sent += len(entries) * report.MaxSize
		b.run(step)
	}
	r := b.skip(13)
	id := b.hear(1, r)
	b.run(b.plan.Lag)
	if b.expect(b.ask(1), api.Complete, 1, 0); !b.acknowledged(id, r) {
		t.Error("the neighbour's own reading got no receipt")
	}
	if written := size(b.disks[store(1)]) - before; written > sent/4 {
		t.Errorf("the neighbour wrote %d bytes of the %d sent", written, sent)
	}
}

// Each replica has a ration of its own, and reads whatever the other has let in.
func TestACheatGainsNoRationByTurningToAnotherReplica(t *testing.T) {
	t.Parallel()
	b := running(t)
	// A new chain costs 64 KiB of 10 KiB a second. A minute's worth can be saved up, and each replica lets in one on credit.
	const price, saved, lasts = 6400 * time.Millisecond, time.Minute, 3 * time.Minute
	taken := 0
	for i := range int(lasts / time.Second) {
		for c := range 2 {
			batch := b.signedBy2(signedlog.Head{Incarnation: signedlog.Incarnation(2*i + c + 1)})
			if b.push(batch, center(c)); b.logOn(center(c), 2).Has(batch.Head) {
				taken++
			}
		}
		b.run(time.Second)
	}
	if least, most := int(lasts/price)/2, int((saved+lasts)/price)+2; taken < least || taken > most {
		t.Errorf("it began %d chains, not %d to %d", taken, least, most)
	}
}
