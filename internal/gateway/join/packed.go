package join

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/packed"
)

// AppendPacked appends a shard's reply: its packed answer, and then the rows of a list, which may be nil.
func AppendPacked(buf []byte, a *api.Answer, rows *excerpt.List) []byte {
	const partBytes, gapBytes, readingBytes = 16, 24, 12
	size := partBytes*len(a.Subregions) + gapBytes*(len(a.Gaps)+len(a.Pending)) + readingBytes*(len(a.Readings)+len(a.Counted)) + packedRowBytes*rows.Len()
	return appendRuns(packed.AppendAnswer(slices.Grow(buf, size+size/8), a), rows)
}
