package control_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// format1Query is the pressure query whose answer was recorded.
func format1Query(t *testing.T) (query.Query, api.Answer) {
	was := readStored[api.Answer](t, format1, "pressure.json")
	return query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: api.Span(0, 3), AllGaps: true,
		From: roster.TimeOf(was.From.UTC()), To: roster.TimeOf(was.To.UTC())}, was
}

// withHole returns a copy of a store without a few keys from the middle of a table, in subregion 1.
func withHole(d *disk.Memory, table byte) *disk.Memory {
	var keys [][]byte
	prefix := binary.BigEndian.AppendUint16([]byte{table}, 1)
	d.Scan(prefix, disk.End(append(slices.Clone(prefix), 0)), func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	})
	d = d.Copy(0)
	d.Write(disk.Change{Key: keys[len(keys)/3], End: keys[len(keys)/2]})
	return d.Copy(0)
}

// Format 1 kept no list of its pages, so a query over the hole was complete without their rows.
func TestNothingDerivedInAFormat1StoreIsTrusted(t *testing.T) {
	t.Parallel()
	q, was := format1Query(t)
	stored := loadStored(t, format1)
	for _, hole := range []struct {
		who   message.Addr
		table byte
	}{{center(0), 'P'}, {center(0), 'i'}, {store(1), 'i'}} {
		b := stored()
		b.disks[hole.who] = withHole(b.disks[hole.who], hole.table)
		b.resume()
		sameAnswer(t, &was, b.askAt(0, q))
	}
}

func TestAFormat1StoreThatLacksABatchIsSetAside(t *testing.T) {
	t.Parallel()
	b := loadStored(t, format1)()
	for _, who := range []message.Addr{center(0), store(1)} {
		b.requireStop("lacks batch", func() { b.start(who, withHole(b.disks[who], 'b')) })
	}
}

func TestFormat1KeepsItsCausesWithoutAnotherChallenge(t *testing.T) {
	t.Parallel()
	q, was := format1Query(t)
	b := loadStored(t, format1)()
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Inquiry != nil && len(m.Inquiry.Slots) > 0 {
			return nil
		}
		return m
	}
	b.resume()
	lost := func(a *api.Answer) int {
		return len(slices.DeleteFunc(a.Gaps, func(g api.Gap) bool { return g.Cause != api.LostInTransit }))
	}
	if want, got := lost(&was), lost(b.askAt(0, q)); want == 0 || got < want {
		t.Errorf("%d gaps were lost in transit, and %d are", want, got)
	}
}

func TestFormat1SurvivesAPowerCutAtAnyWriteOfItsMigration(t *testing.T) {
	t.Parallel()
	q, was := format1Query(t)
	stored := loadStored(t, format1)
	for _, who := range []message.Addr{center(0), store(1)} {
		migrated := stored()
		migrated.start(who, migrated.disks[who])
		for lost := range migrated.disks[who].Unflushed() {
			b := stored()
			b.starts, b.disks[who] = migrated.starts, migrated.disks[who].Copy(lost)
			b.resume()
			sameAnswer(t, &was, b.askAt(0, q))
		}
	}
}

func TestFormat1IsSealedWhole(t *testing.T) {
	t.Parallel()
	q, was := format1Query(t)
	b := loadStored(t, format1)()
	b.plan.SealAfter = 2 * time.Minute
	b.resume()
	b.run(sealedWithin)
	b.requireSealed(2, b.plan.PeriodAt(q.To))
	b.wipeControls()
	sameAnswer(t, &was, b.askAt(0, q))
}
