// Package posts is a control process's part in instruments. It files their readings, keeps the table that answers are
// read from, and raises their alarms.
//
// A post is a record in the office log of its instrument's subregion. So it is confirmed, copied, backed up and restored as an
// operator's note is. It differs in three ways, since there are millions:
//
//   - It goes in a bulk chain, for which no answer about sensors waits: see signedlog.Log.Bulk.
//   - It is read once, into an instrument.Table on the disk. A start passes over all that has been read.
//   - Its batch takes some 150 bytes, so it is later packed with many others and deleted: see packing.go.
//
// journal/instruments.md has the reasons.
package posts

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// MostInBatch is how many readings one call of File may bring. More would hold the process's lock, or a narrow link, for too long.
const MostInBatch = 2048

// Host is what a Desk needs of its process.
type Host interface {
	// TakeHorizon obeys one, and passes it on.
	TakeHorizon(codec.Signed)
	// HasRecords reports whether the latest comparisons have found the process's copy of an office log whole.
	HasRecords(*view.Subregion) bool
}

// Desk takes the posts of the owned subregions.
type Desk struct {
	plan    *roster.Plan
	disk    disk.Disk
	clock   view.Clock
	process view.Process
	layout  *view.Layout
	book    *revision.Book
	public  *keys.Public
	signer  ed25519.PrivateKey
	office  *office.Office
	host    Host
	// postChain and packChain are the ones that this start writes.
	postChain, packChain signedlog.Incarnation

	packings view.Table[packing]
	// round is the one packing that has readings in memory, or nil.
	round   *round
	shelf   instrument.Shelf
	watches view.Table[watch]
}

// New returns a desk for a start of the process.
func New(e view.Env, o *office.Office, host Host) *Desk {
	d := &Desk{plan: e.Plan, disk: e.Disk, clock: e.Clock, process: e.Process, layout: e.Layout, book: e.Revisions, public: e.Public, signer: e.Signer,
		office: o, host: host, packings: view.NewTable[packing](e.Layout), watches: view.NewTable[watch](e.Layout)}
	d.postChain, d.packChain = e.Incarnation.BulkChains()
	return d
}

func (d *Desk) table(sub *view.Subregion) instrument.Table {
	return instrument.Table{Disk: d.disk, Subregion: sub.Index}
}

// BulkTips returns how far a log's bulk chains go.
func BulkTips(sub *view.Subregion) (tips signedlog.Vector) {
	for _, tip := range sub.Office.Vector() {
		if sub.Office.Log.Bulk(tip.Incarnation) {
			tips = append(tips, tip)
		}
	}
	return tips
}

// File records some readings of an owned subregion. It calls confirmed, if not nil, once they are all on two disks, and says whether one is a storage node's.
func (d *Desk) File(sub *view.Subregion, runs []instrument.Run, confirmed func(stored bool)) {
	var news []instrument.Run
	for _, run := range runs {
		if lacking := d.table(sub).Lacks(run.Key, run.Readings.AppendTo(nil)); len(lacking) > 0 {
			news = append(news, instrument.Run{Key: run.Key, Readings: instrument.Pack(lacking)})
			d.noteReadings(sub, run.Key, lacking, postedHere)
		}
	}
	// A reading that is in the table may still be on one disk only, so a repeat is always filed. It can
	// be filed without its readings if the disks that confirm it will have those from earlier records.
	if d.holdersHaveOtherChains(sub) {
		runs = news
	}
	d.office.RecordBulk(sub, d.postChain, runs, confirmed)
}

// holdersHaveOtherChains reports whether some holders are up, and each claims all the bulk chains but the
// one that a post goes in. Whoever confirms a post has the whole of that one.
func (d *Desk) holdersHaveOtherChains(sub *view.Subregion) bool {
	others := slices.DeleteFunc(BulkTips(sub), func(tip signedlog.Head) bool { return tip.Incarnation == d.postChain })
	up := slices.DeleteFunc(slices.Clone(sub.Holders), func(h view.Holder) bool { return h.Node().Down() })
	return len(up) > 0 && !slices.ContainsFunc(up, func(h view.Holder) bool { return h.Stale() || h.LacksRecords(others) })
}

// cursorKey holds the number of the last batch of a chain that is in the table.
func cursorKey(sub *view.Subregion, chain signedlog.Incarnation) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte("m/c"), uint16(sub.Index)), uint64(chain))
}

// Apply takes a batch of a bulk chain, whichever replica wrote it. The disk keeps its
// writes in order, so after a power cut no cursor is ahead of the table, or of the log.
func (d *Desk) Apply(sub *view.Subregion, b *signedlog.Batch) {
	if !d.layout.Owned.Contains(sub.Index) {
		return
	}
	for _, r := range office.RecordsOf(b) {
		for _, run := range r.Posted {
			set := run.Readings.AppendTo(nil)
			if changes := d.table(sub).Add(run.Key, set); len(changes) > 0 {
				d.disk.Write(changes...)
				d.noteReadings(sub, run.Key, set, readHere)
			}
		}
	}
	d.disk.Write(disk.Change{Key: cursorKey(sub, b.Head.Incarnation), Value: binary.BigEndian.AppendUint64(nil, b.Head.Seq)})
}

// PassOver adds to a position in an office log the part of its bulk chains that need not be read again.
func (d *Desk) PassOver(sub *view.Subregion, passed signedlog.Vector) signedlog.Vector {
	for _, tip := range BulkTips(sub) {
		if !d.layout.Owned.Contains(sub.Index) {
			passed = passed.With(tip)
		} else if cursor := d.disk.Get(cursorKey(sub, tip.Incarnation)); cursor != nil {
			passed = passed.With(signedlog.Head{Incarnation: tip.Incarnation, Seq: binary.BigEndian.Uint64(cursor)})
		}
	}
	return passed
}

// LacksPacks reports whether the process has deleted or never read some posts, and has yet to get the packs that stand for them.
func LacksPacks(sub *view.Subregion) bool {
	horizon, _ := sub.Office.Horizon()
	return slices.ContainsFunc(horizon.Packs, func(pack signedlog.Head) bool { return !sub.Office.Has(pack) })
}

// Tend must be called once a heartbeat for each owned subregion.
func (d *Desk) Tend(sub *view.Subregion) {
	d.watch(sub)
	d.pack(sub)
}
