package office

import (
	"hash/crc32"

	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/shard/view"
)

// BestHeld returns the owned subregions that have the most storage nodes up, for a record that may go in any log.
func (o *Office) BestHeld() (best []*view.Subregion) {
	most := 0
	for _, sub := range o.layout.OwnedSubregions() {
		up := 0
		for _, h := range sub.Holders {
			if !h.Node().Down() {
				up++
			}
		}
		if up > most {
			best, most = nil, up
		}
		if up == most {
			best = append(best, sub)
		}
	}
	return best
}

// KeepAnswer stores a checked record. With file, its signed head goes in an office log too, so that the label and
// counts outlast every control disk. Heads are spread over the logs, so that hundreds at once fill no one link.
func (o *Office) KeepAnswer(r kept.Record, file bool) {
	if stored := (kept.Store{Disk: o.disk}).Put(r); file {
		logs := o.BestHeld()
		o.Record(logs[crc32.ChecksumIEEE(r.Head)%uint32(len(logs))], Record{Kept: r.Head}, nil)
	} else if stored {
		o.Sync()
	}
}
