package signedlog

// An office log also holds instruments' readings, which can be far more than all its other records. They go in chains
// of their own, whose ids say so. Those cross a link after everything else, and no answer about sensors waits for them.
//
// Such an id has bulkTag in its upper half. The lower half is random, but for its last bit.
const bulkTag = 0xffff_b01c

// Bulk reports whether a chain of the log holds only instruments' readings.
func (l Log) Bulk(chain Incarnation) bool { return l.Office && chain>>32 == bulkTag }

// BulkChains returns the two that a start of a control process writes. Posts go in the first, and are later packed into the second.
func (inc Incarnation) BulkChains() (posts, packs Incarnation) {
	posts = bulkTag<<32 | inc.Next()&0xffff_fffe
	return posts, posts + 1
}

// HoldsPacks tells the second of the BulkChains from the first.
func (inc Incarnation) HoldsPacks() bool { return inc&1 == 1 }
