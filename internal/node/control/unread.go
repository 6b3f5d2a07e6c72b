package control

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// maxReplies is how many of a holder's replies are kept while they wait for the ledger.
const maxReplies = 32

// reply is the log positions that a holder gave in answer to a probe. On a backhaul the ledger
// may always be a batch or two behind the newest reply. So a query waits only for the first
// reply to a probe sent after it arrived.
type reply struct {
	round        uint64
	probed       roster.Time
	data, office signedlog.Vector
}

// noteReply keeps the holder's latest reply until the ledger has read what it names.
func (h *holder) noteReply() {
	if h.data.Listing() || h.office.Listing() {
		return
	}
	r := reply{h.node.replied, h.node.probing.answeredAt, h.data.Claimed(), h.office.Claimed()}
	if last := len(h.unread) - 1; last == maxReplies-1 {
		r.probed, h.unread = h.unread[last].probed, h.unread[:last]
	}
	h.unread = append(h.unread, r)
}

// passReplies advances fresh over the older replies whose batches have all been read, and
// reports whether it moved. The newest reply is left to follower.catchUp.
func (h *holder) passReplies() (passed bool) {
	holds := func(log *signedlog.Archive, tips signedlog.Vector) bool {
		return !slices.ContainsFunc(tips, func(tip signedlog.Head) bool { return !log.Has(tip) })
	}
	for len(h.unread) > 1 && holds(h.sub.data, h.unread[0].data) && holds(h.sub.office, h.unread[0].office) {
		h.fresh, h.behindSince, passed = h.unread[0].round, max(h.behindSince, h.unread[1].probed), true
		h.unread = slices.Delete(h.unread, 0, 1)
	}
	return passed
}
