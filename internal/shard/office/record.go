package office

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
)

// What cannot be rebuilt from the sensors' reports goes in the subregion's
// office log, which its storage nodes hold like any other. Replicas pass
// their records to each other too, and an empty one gets them all back from either.

// Record is an entry of an office log. It is a stored format.
type Record struct {
	Event   *alarm.Event    `cbor:"1,keyasint,omitempty"`
	OrderV1 *ledger.OrderV1 `cbor:"2,keyasint,omitempty"`
	Action  *api.Action     `cbor:"3,keyasint,omitempty"`
	Proof   *Proof          `cbor:"4,keyasint,omitempty"`
	Order   *ledger.Order   `cbor:"5,keyasint,omitempty"`
	// Asker is set if the action must be withdrawn should its token turn out to have been ended.
	Asker    *asker    `cbor:"6,keyasint,omitempty"`
	Saved    *saved    `cbor:"7,keyasint,omitempty"`
	TrueDate *trueDate `cbor:"9,keyasint,omitempty"`
	Resumed  *eraDate  `cbor:"10,keyasint,omitempty"`
	BackedUp *eraDate  `cbor:"11,keyasint,omitempty"`
	// Kept is the signed head of a kept answer.
	Kept codec.Signed `cbor:"12,keyasint,omitempty"`
	// Places say where some silent sensors were last heard.
	Places  []ledger.Sighting `cbor:"13,keyasint,omitempty"`
	Cut     *Cut              `cbor:"14,keyasint,omitempty"`
	Segment *catalog.Entry    `cbor:"20,keyasint,omitempty"`
	// Forgone names segments that an era's backup lacked while it had their originals.
	Forgone []segment.ID `cbor:"21,keyasint,omitempty"`
	// Posted has instruments' readings. Such a record has nothing else, and lies in a bulk chain.
	Posted []instrument.Run `cbor:"30,keyasint,omitempty"`
}

// Cut names heads of the office log that count, though they are under a former signer of the Authority.
type Cut struct {
	Heads signedlog.Vector `cbor:"1,keyasint,omitempty"`
}

// Proof is signed evidence against a primary: a statement with the batches
// that it contradicts, or two batches with one number.
type Proof struct {
	Statement codec.Signed       `cbor:"1,keyasint,omitempty"`
	Batches   []*signedlog.Batch `cbor:"2,keyasint,omitempty"`
}

// RecordsOf decodes a batch of an office log.
func RecordsOf(b *signedlog.Batch) []Record {
	records := make([]Record, len(b.Entries))
	for i, entry := range b.Entries {
		if err := codec.DecodeOwn(entry, &records[i]); err != nil {
			panic(fmt.Errorf("a record that the Authority signed cannot be read: %w", err))
		}
	}
	return records
}

// EntryRecord returns a segment's entry as an office log holds it.
func EntryRecord(e catalog.Entry) []byte { return codec.Encode(Record{Segment: &e}) }
