package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A backup's shares make readings stored, and from then on only its replies
// keep the primary from hiding them. On a backhaul a captured primary could take
// the shares, swamp the link, and so pass the backup off as failed. So there a
// backup gives no shares until each control process that answers for the
// subregion has read the batch, or has been sent a copy ahead of them.

// copyFor is how long a follower that has stopped probing still gets copies,
// since the cause may be just such a flood.
const copyFor = time.Minute

// So many confirmations may wait for one partner, and each is looked at so often.
const (
	maxHeld    = 64
	retryEvery = 50 * time.Millisecond
)

// confirmation is a backup's reply to a push.
type confirmation struct {
	to    message.Addr
	batch *signedlog.Batch
	reply *message.Stored
	// until is when it is next looked at. Once overdue, it no longer waits for the followers.
	until   roster.Time
	overdue bool
}

// lacks reports whether the follower must be sent a copy of a batch. A large
// one is a record of the control center's, since no partner's is taken.
func (f *follower) lacks(now roster.Time, from message.Addr, b *signedlog.Batch) bool {
	return f.trip.Far() && f.owned.Contains(b.Log.Subregion) && f.addr != from && len(b.Signed) <= message.LargestUnasked &&
		now.Sub(f.probed) <= copyFor && !slices.Contains(f.has, message.IDOf(b))
}

// confirm sends a confirmation, or holds it for a moment while queries keep the
// probes coming: the link is then at its fullest, and the next is likely to
// say that no copy is needed.
func (fs *followers) confirm(now roster.Time, c confirmation) {
	for _, f := range fs.all {
		if wait := 2 * f.trip.Spacing(); f.lacks(now, c.to, c.batch) && now.Sub(f.probed) <= wait {
			c.until = max(c.until, now.Add(wait))
		}
	}
	waiting := 0
	for _, other := range fs.held {
		if other.to == c.to {
			waiting++
		}
	}
	if waiting < maxHeld {
		fs.held = append(fs.held, c)
	}
	fs.release(now)
}

// release sends the confirmations that need wait no longer. One that is beyond its partner's part
// of the link waits too. Refusing the push would cost more: it would come again, and its successors as orphans.
func (fs *followers) release(now roster.Time) {
	for i, c := range fs.held {
		if c.until <= now {
			fs.held[i].until, fs.held[i].overdue = now.Add(retryEvery), true
		}
	}
	fs.held = slices.DeleteFunc(fs.held, func(c confirmation) bool {
		if c.to.Role == message.Storage && !fs.uplink.allows(now, partnerWork{c.to, confirming}) {
			return false
		}
		if !c.overdue && slices.ContainsFunc(fs.all, func(f *follower) bool { return f.lacks(now, c.to, c.batch) }) {
			return false
		}
		fs.copy(now, c.to, c.batch)
		bulk := headSize + keys.TagSize*len(c.reply.Shares)
		fs.uplink.charge(now, partnerWork{c.to, confirming}, bulk)
		fs.uplink.send(now, c.to, &message.Message{Stored: c.reply}, bulk)
		return true
	})
}

// copy passes a batch from its writer on to the followers that lack it.
func (fs *followers) copy(now roster.Time, from message.Addr, b *signedlog.Batch) {
	for _, f := range fs.all {
		if f.lacks(now, from, b) {
			f.note(message.IDOf(b))
			fs.uplink.charge(now, partnerWork{from, confirming}, len(b.Signed))
			fs.uplink.send(now, f.addr, &message.Message{Copy: b}, len(b.Signed))
		}
	}
}
