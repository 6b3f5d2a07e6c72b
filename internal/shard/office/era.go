package office

import (
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// saved is a record of how much of its office log the backup had, from which an era began. It is a stored format.
type saved struct {
	Era     revision.Era
	Records signedlog.Vector
}

// EraKey holds the last era in which the store has been opened. A claimed store without it is taken for a backup's.
var EraKey = []byte("Era")

// MarkNew must be called before a store is claimed. Only a store that begins in this era is not a backup's.
func MarkNew(d disk.Disk, book *revision.Book) {
	if book != nil && d.Get(disk.OwnerKey) == nil {
		d.Write(disk.Change{Key: EraKey, Value: codec.Encode(book.State().MarkedEra)})
	}
}

// EnterEra has the logs read. A store that was opened before the era is the backup's, even if it holds nothing.
// It says in the logs how far that went, since a captured node may have kept later records of the lost network.
// It also names the segments that it can do without, as unneeded gives them.
func (o *Office) EnterEra(read func() error, unneeded func(*view.Subregion) []segment.ID) error {
	era, opened := o.book.State().MarkedEra, revision.Era(0)
	if blob := o.disk.Get(EraKey); blob != nil {
		if err := codec.DecodeOwn(blob, &opened); err != nil {
			return fmt.Errorf("the store's era is damaged; empty this directory to rebuild it from storage: %w", err)
		}
	}
	if opened >= era {
		return read()
	}
	for _, sub := range o.layout.OwnedSubregions() {
		r := Record{Saved: &saved{era, sub.Office.Vector()}}
		sub.Office.Append(o.signer, o.incarnation, [][]byte{codec.Encode(r)})
	}
	if err := read(); err != nil {
		return err
	}
	o.dateBackup(era)
	for _, sub := range o.layout.OwnedSubregions() {
		for ids := range slices.Chunk(unneeded(sub), segment.MaxListed) {
			o.Record(sub, Record{Forgone: ids}, nil)
		}
	}
	o.disk.Write(disk.Change{Key: EraKey, Value: codec.Encode(era)})
	return nil
}
