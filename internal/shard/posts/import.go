package posts

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// Import files what the table lacks of at most MostInBatch sifted readings of an owned subregion, and counts them in a reply.
func (d *Desk) Import(sub *view.Subregion, runs []instrument.Run, reply *api.Imported) {
	var news []instrument.Run
	for _, run := range runs {
		set := run.Readings.AppendTo(nil)
		lacking := d.table(sub).Adds(run.Key, set)
		reply.Posts.New, reply.Posts.Known = reply.Posts.New+len(lacking), reply.Posts.Known+len(set)-len(lacking)
		if len(lacking) > 0 {
			news = append(news, instrument.Run{Key: run.Key, Readings: instrument.Pack(lacking)})
		}
	}
	if len(news) > 0 {
		d.File(sub, news, nil)
	}
}

// HeldByAll reports whether every holder is up, and has some posts. What the table has from a backup may so far be on no storage node.
func HeldByAll(sub *view.Subregion, tips signedlog.Vector) bool {
	return !slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return !h.IsCopy() || !h.HasBeenRead() || h.LacksRecords(tips) })
}
