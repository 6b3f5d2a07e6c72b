package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
)

// loseEverywhere has a segment rot on its primary and one backup, and wipes the other backup and the control process.
func (b *bench) loseEverywhere(id segment.ID) (signed []byte) {
	signed = segment.Store{Disk: b.disks[center(0)]}.Get(id)
	b.work = nil
	for _, node := range []int{1, 2} {
		segment.Store{Disk: b.disks[store(node)]}.Put(id, signed[1:])
	}
	b.start(store(3), disk.NewMemory())
	b.start(center(0), disk.NewMemory())
	return signed
}

func (b *bench) intervalOf(s int, p roster.Period) query.Query {
	q := b.above80(s)
	from, until := segment.IntervalAt(b.plan, s, p).Times(b.plan)
	q.From, q.To = from-1, until-1
	return q
}

func TestALostSegmentBecomesGapsUntilItTurnsUp(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	r := b.skip(21)
	b.hear(2, r)
	b.run(sealedWithin)
	id, q := b.segments(center(0), 2, r.Period)[0], b.intervalOf(2, r.Period)
	signed := b.loseEverywhere(id)
	b.run(30 * time.Second)
	if a := b.askAt(0, q); a.Label != api.Unavailable {
		t.Errorf("while another process might still repair it: %+v", a)
	}
	b.run(45 * time.Second)
	b.expect(b.askAt(0, q), api.GapsExplained, 0, perSubregion/2)
	if !slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return strings.Contains(a.Reason+a.Detail, "No storage node has") }) {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
	backup := b.control(0).Begin(b.now, b.above80(2), func() {})
	late := b.plan.PeriodAt(b.now)
	b.witness(b.reading(22, r.Period, ordinary), 23) // news of the lost interval, which must be sealed too
	b.run(sealedWithin + time.Minute)
	for _, who := range []message.Addr{store(2), center(0)} {
		if b.original(who, 2, late) {
			t.Errorf("%v keeps its originals", who)
		}
	}
	if copies := b.control(0).Nodes(b.now)[2].Copies; copies != 3 || backup.Unsure() != nil {
		t.Errorf("%d copies, and a backup is unsure of %v", copies, backup.Unsure())
	}

	segment.Store{Disk: b.disks[store(3)]}.Put(id, signed)
	b.run(20 * time.Second)
	b.expect(b.askAt(0, q), api.Complete, 1, 0)
}

// The slot's first version is in another segment, so no gap shows what has gone.
func TestLosingASecondVersionMakesNoPartComplete(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.run(sealedWithin)
	first := b.segments(center(0), 2, 0)[0]
	b.hear(2, b.reading(21, 0, alarming))
	b.run(2 * time.Minute)
	ids := slices.DeleteFunc(b.segments(center(0), 2, 0), func(id segment.ID) bool { return id == first })
	b.run(sealedWithin)
	b.loseEverywhere(ids[0])
	b.run(75 * time.Second)
	for _, e := range b.control(0).Episodes() {
		if e.Kind != api.Misbehaviour {
			continue
		}
		if err := b.control(0).ActOnAlarm(b.now, e, api.Action{What: "clear"}, nil, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	b.run(time.Second)
	b.expect(b.askAt(0, b.intervalOf(2, 0)), api.Suspect, 0, 0)
}

// The other replica had just sealed it. The one whose store is restored had the entry, and had yet to fetch the segment.
func TestASegmentThatABackupLacksIsNotLostIfThatHasTheOriginals(t *testing.T) {
	t.Parallel()
	lost := running(t, sealsSoon)
	r := lost.skip(21)
	lost.hear(2, r)
	lost.run(time.Minute)
	q, backup := lost.intervalOf(2, r.Period), lost.saved()
	q.To = lost.plan.TimeOf(r.Slot)
	log, err := signedlog.Open(lost.plan, new(keys.Public), backup, signedlog.Log{Subregion: 2, Office: true})
	if err != nil {
		t.Fatal(err)
	}
	entry := catalog.Entry{ID: segment.IntervalAt(lost.plan, 2, r.Period).IDOf([]byte("unfetched")), Size: 100, Made: lost.now}
	log.Append(lost.authority.Signer(), 7, [][]byte{office.EntryRecord(entry)})

	b, _ := lost.restore(lost.plan, backup)
	for _, when := range []string{"at first", "on an empty disk"} {
		b.run(sealedWithin + 2*time.Minute)
		if b.original(store(2), 2, r.Period) {
			t.Errorf("%s, the originals have not been sealed again", when)
		}
		if slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind == api.Disk }) {
			t.Errorf("%s, the alarms are %+v", when, b.alarms(0))
		}
		b.expect(b.askAt(0, q), api.Complete, 1, 0)
		b.startInEra(center(0), disk.NewMemory())
	}
}
