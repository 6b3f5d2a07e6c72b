package fresh

import (
	"slices"

	"example.com/levee/internal/proto/steady"
)

// maxUnread replies are kept while they wait for the ledger.
const maxUnread = 32

// Reading is how far the ledger has caught up with one holder's replies. Each names
// a position P in the logs. The ledger may always be a batch behind the newest, so a
// query waits only for the first that serves it.
//
// Invariant: the ledger has read all that was named by some reply that serves Round.
type Reading[P any] struct {
	read   Round
	unread []reply[P]
}

type reply[P any] struct {
	round Round
	came  steady.Time
	named P
}

// Round returns the last round of queries that may rely on the holder, or 0.
func (r *Reading[P]) Round() Round { return r.read }

// Replied takes a reply, which serves no earlier round than the last did.
func (r *Reading[P]) Replied(now steady.Time, round Round, named P) {
	if last := len(r.unread) - 1; last == maxUnread-1 {
		now, r.unread = r.unread[last].came, r.unread[:last] // its queries wait for the later one
	}
	r.unread = append(r.unread, reply[P]{round, now, named})
}

// Advance passes the replies, oldest first, whose positions have been read. It reports whether there were any.
func (r *Reading[P]) Advance(read func(P) bool) bool {
	count := 0
	for count < len(r.unread) && read(r.unread[count].named) {
		count++
	}
	return r.pass(count)
}

// CatchUp says that all that the latest reply named has been read. That reply stands for the earlier ones.
func (r *Reading[P]) CatchUp() bool { return r.pass(len(r.unread)) }

func (r *Reading[P]) pass(count int) bool {
	if count > 0 {
		r.read = r.unread[count-1].round
		r.unread = slices.Delete(r.unread, 0, count)
	}
	return count > 0
}

// BehindSince returns when the oldest reply came that has not been passed, or 0.
func (r *Reading[P]) BehindSince() steady.Time {
	if len(r.unread) == 0 {
		return 0
	}
	return r.unread[0].came
}
