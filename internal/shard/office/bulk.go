package office

import (
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// RecordBulk files instruments' readings in a bulk chain. It calls confirmed, if not nil,
// once they are on this disk and enough others, and says whether one of those is a holder's.
func (o *Office) RecordBulk(sub *view.Subregion, chain signedlog.Incarnation, runs []instrument.Run, confirmed func(stored bool)) {
	b := sub.Office.Append(o.signer, chain, [][]byte{codec.Encode(Record{Posted: runs})})
	ticket := o.Sync()
	o.host.SendRecords(sub, b)
	o.host.ReadRecords(sub, b)
	if confirmed != nil {
		o.unconfirmed = append(o.unconfirmed, &pendingRecord{sub: sub, batch: b, ticket: ticket, filed: o.clock.Steady(), confirmed: confirmed,
			replicas: o.host.Replicas(sub), starts: map[view.Node]signedlog.Incarnation{}})
	}
}
