package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Each control process sizes its fetches to the link, but six of them, with six logs each, overfill
// a narrow one even with their smallest. Only the node sees them all. So once replies
// to probes have been late, what they fetch gets what the pace has left, and a quarter of it at least.
const (
	tightFor         = 10 * time.Second
	leastBulkPercent = 25
	// maxBulk is more than the control processes have out at a time. Beyond it the oldest is dropped.
	maxBulk = 128
)

// bulk is the replies to the control center that wait for the link.
type bulk struct {
	waiting []bulkReply
	// tightUntil is when replies go at once again.
	tightUntil roster.Time
	// shareAt is when the next may go, however busy the link.
	shareAt roster.Time
}

type bulkReply struct {
	outgoing
	// log is the one that was fetched, or nil.
	log *signedlog.Log
}

// sendBatches answers a fetch of the control center's. One that is asked again keeps its place.
func (u *uplink) sendBatches(now roster.Time, to message.Addr, m *message.Message) {
	reply := bulkReply{outgoing{to, m, catchup.Size(m.Batches) + messageCost, now}, &m.Batches.Fetch.Log}
	i := slices.IndexFunc(u.bulk.waiting, func(r bulkReply) bool { return r.to == to && r.log != nil && *r.log == *reply.log })
	if i >= 0 {
		u.bulk.waiting[i] = reply
		return
	}
	u.queueBulk(now, reply)
}

// sendPiece sends the control center part of a segment.
func (u *uplink) sendPiece(now roster.Time, to message.Addr, m *message.Message) {
	u.queueBulk(now, bulkReply{outgoing: outgoing{to, m, len(m.SegmentReply.Bytes) + messageCost, now}})
}

func (u *uplink) queueBulk(now roster.Time, r bulkReply) {
	b := &u.bulk
	if now >= b.tightUntil && len(b.waiting) == 0 {
		u.out.Send(r.to, r.message)
		return
	}
	b.waiting = append(b.waiting[max(0, len(b.waiting)+1-maxBulk):], r)
	u.tickBulk(now)
}

func (u *uplink) bulkDue() roster.Time {
	switch {
	case len(u.bulk.waiting) == 0:
		return roster.Never
	case len(u.queue) > 0 || u.late:
		return u.bulk.shareAt
	}
	return min(u.freeAt, u.bulk.shareAt)
}

func (u *uplink) tickBulk(now roster.Time) {
	for b := &u.bulk; u.bulkDue() <= now; {
		r := b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
		b.shareAt = now.Add(min(u.timeFor(r.size)*100/leastBulkPercent, mostBehind))
		u.transmit(now, r.outgoing)
	}
}

// holdsBack reports whether anything has had to wait for the pace for long.
func (u *uplink) holdsBack(now roster.Time) bool {
	return len(u.queue) > 0 && now.Sub(u.busySince) >= heldBackAfter || len(u.bulk.waiting) > 0 && now.Sub(u.bulk.waiting[0].queued) >= longestWait
}
