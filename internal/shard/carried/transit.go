package carried

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A ledger keeps a carried digest only while that adds to its own shard's answers. Another shard may have
// missed it, and have no other source. So where there are shards, each process keeps all that come its way.

const (
	// tableTransit has, by subregion, period and sensor, the versions of that slot's digest.
	tableTransit = 'Q'
	// transitKept is how long another shard can be away and still get them.
	transitKept = 24 * time.Hour
)

// transit is the carried digests that have passed through the process.
type transit struct {
	plan *roster.Plan
	disk disk.Disk
}

func transitKey(s int, p roster.Period) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{tableTransit}, uint16(s)), uint32(p))
}

// keep stores vouched digests, and returns those that it did not have.
func (t transit) keep(vouched []report.Digest) (news []report.Digest) {
	if t.plan.Shards() == 1 {
		return nil
	}
	for _, d := range vouched {
		key := binary.BigEndian.AppendUint32(transitKey(d.Subregion, d.Period), uint32(d.Sensor))
		versions, err := decodeVersions(t.disk.Get(key))
		if err != nil {
			t.disk.Damaged(err)
		}
		if len(versions) < ledger.MaxCarriedVersions && !slices.Contains(versions, d) {
			t.disk.Write(disk.Change{Key: key, Value: codec.Encode(append(versions, d))})
			news = append(news, d)
		}
	}
	return news
}

func decodeVersions(blob []byte) (versions []report.Digest, err error) {
	if blob != nil {
		if err = codec.DecodeOwn(blob, &versions); err != nil {
			err = fmt.Errorf("the carried digests that are kept for other shards are damaged: %w", err)
		}
	}
	return versions, err
}

// between returns about so many of a subregion's, of the periods from <= p < until, and the period before which that is all.
func (t transit) between(s int, from, until roster.Period, about int) (some []report.Digest, next roster.Period) {
	var err error
	next = until
	t.disk.Scan(transitKey(s, from), transitKey(s, until), func(_, blob []byte) bool {
		var versions []report.Digest
		if versions, err = decodeVersions(blob); len(versions) > 0 && len(some) >= about && versions[0].Period > some[len(some)-1].Period {
			next = versions[0].Period
			return false
		}
		some = append(some, versions...)
		return err == nil
	})
	if err != nil {
		t.disk.Damaged(err)
	}
	return some, next
}

func (t transit) expire(agreed roster.Time) {
	floor := t.plan.PeriodAt(agreed.Add(-min(transitKept, t.plan.InForce().Retention)))
	for s, oldest, found := t.first(0); found; s, oldest, found = t.first(s + 1) {
		if oldest < floor {
			disk.Clear(t.disk, transitKey(s, 0), transitKey(s, floor))
		}
	}
}

// first returns the first subregion from a given one on that has digests, and its oldest period. So the work follows what has
// passed through the process, and not the width of the network.
func (t transit) first(from int) (s int, oldest roster.Period, found bool) {
	t.disk.Scan(transitKey(from, 0), []byte{tableTransit + 1}, func(key, _ []byte) bool {
		s, oldest, found = int(binary.BigEndian.Uint16(key[1:])), roster.Period(binary.BigEndian.Uint32(key[3:])), true
		return false
	})
	return s, oldest, found && s >= from
}

// Expire deletes the old digests that are kept for other shards. It is given a time that the sensors agree with.
func (t *Receiver) Expire(agreed roster.Time) { t.transit.expire(agreed) }
