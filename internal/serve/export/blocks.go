package export

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/serve/deflate"
)

// generationBytes is half of what Blocks may keep. That is room for the example query all over a flooded shard.
const generationBytes = 16 << 20

// Blocks keeps compressed rows for answers to share. The zero Blocks is empty, and it is safe for concurrent use. All its answers must be of one network.
//
// A block is found by its rows themselves. So a late reading, a second version or an expiry only leads to another block, and none can be stale.
type Blocks struct {
	mu sync.Mutex
	// Once young is full it becomes old, and what was old is dropped. A block that is used moves to young.
	young, old map[string]deflate.Segment
	youngBytes int
	// asked has the hashes of some keys that were not found. Most bounds are asked for once, so a block is kept only the second time.
	asked *[1 << 16]uint32
}

var keySeed = maphash.MakeSeed()

// appendKey appends all that the text of a block's rows follows from.
func appendKey(key []byte, w *rowWords, rows []excerpt.Row) []byte {
	key = append(key, w.beforeSensor.length, w.beforeTime.length) // these two have the format, the subregion and any label
	key = append(append(key, w.beforeSensor.text[:w.beforeSensor.length]...), w.beforeTime.text[:w.beforeTime.length]...)
	key = binary.LittleEndian.AppendUint64(key, uint64(rows[0].Time))
	for _, r := range rows {
		key = binary.LittleEndian.AppendUint64(key, uint64(uint32(r.Sensor))<<32|uint64(uint32(r.Time-rows[0].Time)))
		key = append(key, r.X, byte(r.Value), byte(r.Value>>8))
	}
	return key
}

// find returns the block with a key. If there is none, it reports whether one would be worth keeping.
func (b *Blocks) find(key []byte) (block deflate.Segment, found, wanted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if block, found = b.young[string(key)]; found {
		return block, true, false
	}
	if block, found = b.old[string(key)]; found {
		b.add(key, block)
		return block, true, false
	}
	if b.asked == nil {
		b.asked = new([1 << 16]uint32)
	}
	hash := maphash.Bytes(keySeed, key)
	last := &b.asked[uint16(hash)]
	wanted, *last = *last == uint32(hash>>32), uint32(hash>>32)
	return block, false, wanted
}

// keep takes a copy of a block.
func (b *Blocks) keep(key []byte, block deflate.Segment) {
	block.Blocks = bytes.Clone(block.Blocks)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(key, block)
}

func (b *Blocks) add(key []byte, block deflate.Segment) {
	const entryBytes = 128
	size := entryBytes + len(key) + cap(block.Blocks)
	if b.young == nil || b.youngBytes+size > generationBytes {
		b.young, b.old, b.youngBytes = map[string]deflate.Segment{}, b.young, 0
	}
	b.young[string(key)], b.youngBytes = block, b.youngBytes+size
}
