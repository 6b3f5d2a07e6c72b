package signedlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Bounds on one batch.
const (
	MaxEntries = 512
	// MaxBatchSize is for reports. An office batch may hold a Statement and a few of those.
	MaxBatchSize = MaxEntries*report.MaxSize + 4096
)

// Tables on disk. Every key is a table, the log, and then:
const (
	tableBatch     = 'b' // incarnation, seq: the first signed batch to come with that number
	tableFork      = 'f' // incarnation, seq, hash: any other
	tableHead      = 'h' // incarnation and, for a rival branch, its first hash: the branch's tip
	tableOlderHead = 'j' // the same, among skipped batches: see Older
	tableIndex     = 'i' // period, then a batch's or fork's key: its rows of that period
	tableHorizon   = 'x' // a signed Horizon: see horizonKey
)

// Archive is one node's copy of one log. Only Rows, Find and Touching are safe
// for concurrent use with the other methods.
type Archive struct {
	Log Log

	plan   *roster.Plan
	public *keys.Public
	disk   disk.Disk

	// tips is the end of every branch held.
	//
	// Invariant: a batch is written only if its parent is held or has expired, so each branch
	// is whole from its chain's floor to its tip. But see Skip.
	tips tips
	// horizon is the union of the horizons obeyed, and never moves back. signedHorizon is the
	// one that granted its Time.
	horizon       Horizon
	signedHorizon codec.Signed
	// skip is zero in a copy that is whole, and older is then nil.
	skip  skip
	older *Archive

	// lastRival is the end of the list that snapshots follow. It is never nil.
	lastRival *arrival
	// appended is the last batch that this copy signed itself.
	appended Head
	// unpruned is set while pruneIndex has more to do.
	unpruned bool
}

// Open reads the log's position from the disk.
func Open(plan *roster.Plan, public *keys.Public, d disk.Disk, log Log) (*Archive, error) {
	a := &Archive{Log: log, plan: plan, public: public, disk: d, lastRival: new(arrival)}
	a.tips.table = a.key(tableHead)
	err := a.tips.load(d)
	if err == nil {
		err = errors.Join(a.loadHorizon(), a.loadSkip())
	}
	if err != nil {
		return nil, fmt.Errorf("the log of subregion %d is damaged: %w", log.Subregion, err)
	}
	return a, nil
}

func (a *Archive) key(table byte) []byte {
	k := binary.BigEndian.AppendUint16(append(make([]byte, 0, 32), table), uint16(a.Log.Subregion))
	if a.Log.Office {
		return append(k, 1)
	}
	return append(k, 0)
}

func (a *Archive) position(table byte, inc Incarnation, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(a.key(table), uint64(inc)), seq)
}

func (a *Archive) forkKey(h Head) []byte {
	return append(a.position(tableFork, h.Incarnation, h.Seq), h.Hash[:]...)
}

// Vector returns how much of the log is held, expired batches included.
func (a *Archive) Vector() Vector { return a.tips.vector }

// Has reports whether the batch with this head, hash included, is held, has expired or has been skipped. If so,
// the same is true of all its ancestors.
func (a *Archive) Has(h Head) bool {
	switch {
	case h.Seq == 0:
		return h.Hash == Hash{}
	case a.Vector().Contains(h) || a.Expired(h) || a.Skipped(h):
		return true
	}
	return h.Seq < a.Vector().Of(h.Incarnation).Seq && a.signed(h) != nil
}

// Expired reports whether a batch's number is at or below its chain's floor.
func (a *Archive) Expired(h Head) bool { return h.Seq <= a.horizon.Floor.Of(h.Incarnation).Seq }

// signed returns the batch with this head as it is stored, or nil.
func (a *Archive) signed(h Head) []byte {
	if first := a.disk.Get(a.position(tableBatch, h.Incarnation, h.Seq)); sha256.Sum256(first) == h.Hash {
		return first
	}
	return a.disk.Get(a.forkKey(h))
}

// Outcome is what Add did with a batch.
type Outcome int

// The outcomes.
const (
	Added   Outcome = iota
	Forked          // kept beside a rival with the same number: its writer cheated
	Known           // held already
	Orphan          // its parent is not held
	Refused         // forged, expired, skipped or too large
)

// New reports whether the batch has just been written.
func (o Outcome) New() bool { return o == Added || o == Forked }

// Held reports whether the copy now holds the batch.
func (o Outcome) Held() bool { return o.New() || o == Known }

// Add writes a batch that came from another node. It does not sync.
func (a *Archive) Add(b *Batch) Outcome {
	switch {
	case b.Log != a.Log || len(b.Entries) > MaxEntries || !a.Log.Office && len(b.Signed) > MaxBatchSize, a.Expired(b.Head), a.Skipped(b.Head):
		return Refused
	case a.Has(b.Head):
		return Known
	case !b.Genuine(a.public):
		return Refused
	case !a.Has(b.Parent), a.Skipped(b.Parent) && !a.skip.Floors.Contains(b.Parent):
		return Orphan
	}
	return a.write(b)
}

// Append signs and writes the next batch of the writer's own chain. It does not sync.
func (a *Archive) Append(key ed25519.PrivateKey, inc Incarnation, entries [][]byte) *Batch {
	if a.appended.Incarnation != inc {
		a.appended = a.Vector().Of(inc)
	}
	b := Sign(key, Contents{Log: a.Log, Parent: a.appended, Entries: entries})
	a.write(b)
	a.appended = b.Head
	return b
}

func (a *Archive) write(b *Batch) Outcome {
	outcome, key := Added, a.position(tableBatch, b.Head.Incarnation, b.Head.Seq)
	if b.Head.Seq <= a.Vector().Of(b.Head.Incarnation).Seq {
		outcome, key = Forked, a.forkKey(b.Head)
		rival := &arrival{head: b.Head}
		a.lastRival.next.Store(rival)
		a.lastRival = rival
	}
	changes := make([]disk.Change, 0, 4) // a batch seldom tells of over two periods
	if a.unpruned {
		changes = a.pruneIndex()
	}
	a.disk.Write(a.index(b, key, append(changes, disk.Change{Key: key, Value: b.Signed}, a.tips.advance(a.tipBefore(b), b.Head))...)...)
	return outcome
}

// tipBefore returns the head that a batch replaces as a tip, if that is one. This is its
// parent, unless the parent has expired: the chain's floor then stands for all expired
// branches.
func (a *Archive) tipBefore(b *Batch) Head {
	if floor := a.horizon.Floor.Of(b.Head.Incarnation); floor.Seq == b.Parent.Seq && a.Vector().Contains(floor) {
		return floor
	}
	return b.Parent
}

// forget deletes a chain's batches up to its new floor.
func (a *Archive) forget(floor Head) []disk.Change {
	inc := floor.Incarnation
	changes := []disk.Change{{Key: a.position(tableBatch, inc, 0), End: a.position(tableBatch, inc, floor.Seq+1)}}
	rivals := disk.Change{Key: a.position(tableFork, inc, 0), End: a.position(tableFork, inc, floor.Seq+1)}
	a.disk.Scan(rivals.Key, rivals.End, func(_, _ []byte) bool {
		changes = append(changes, rivals)
		return false
	})
	return append(changes, a.tips.raise(floor)...)
}

// mustParse decodes a batch from the disk, whose checksums have passed it.
func mustParse(signed []byte) *Batch {
	b, err := ParseBatch(signed)
	if err != nil {
		panic(fmt.Errorf("a stored batch is damaged: %w", err))
	}
	return b
}
