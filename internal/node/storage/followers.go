package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A reply to a probe is of no use until the control center has the batches
// that it names, and on a backhaul fetching a lost one would double a query's
// wait. So there a new batch goes again with the next replies, unless the
// probe says that it has arrived. An alarming one goes again in any case.
const (
	repeats = 2
	maxTail = 8
	// smallBatch is the reports' bytes, with entryOverhead for each, that leave
	// room in a datagram for the rest of a batch.
	smallBatch    = message.MaxDatagram - 140
	entryOverhead = 3

	// A follower gets no more new batches once it has not probed for pushFor.
	pushFor  = 8 * time.Second
	maxNoted = 64
	// largestRelayed has room for the proof of one audit.
	largestRelayed = 8 << 10
)

// followers are the control processes that have probed.
type followers struct {
	plan   *roster.Plan
	uplink *uplink
	all    []*follower
	// held are the confirmations that wait to learn what the followers have read.
	held []confirmation
}

type follower struct {
	addr message.Addr
	// owned is the subregions that it answers for. No query waits for it to read another's log.
	owned  roster.Span
	probed roster.Time
	trip   message.Trip
	relay  message.Neighbours
	// tail is the node's newest batches that may go to it again, oldest first.
	tail []repeat
	// has is the latest batches that it has read, or been sent on the stream.
	has []message.BatchID
}

type repeat struct {
	push *message.Message
	left int
	// due is when it goes without a probe, which is Never unless it is urgent.
	due roster.Time
}

func (f *follower) note(id message.BatchID) {
	if !slices.Contains(f.has, id) {
		f.has = append(f.has[max(0, len(f.has)+1-maxNoted):], id)
	}
}

// find returns nil for a process that has never probed.
func (fs *followers) find(addr message.Addr) *follower {
	if i := slices.IndexFunc(fs.all, func(f *follower) bool { return f.addr == addr }); i >= 0 {
		return fs.all[i]
	}
	return nil
}

// probedBy notes a probe, and returns its sender.
func (fs *followers) probedBy(now roster.Time, from message.Addr, p *message.Probe) *follower {
	f := fs.find(from)
	if f == nil {
		f = &follower{addr: from, owned: fs.plan.Owned(from.Index)}
		fs.all = append(fs.all, f)
	}
	f.probed, f.trip, f.relay = now, p.Trip, p.Relay
	for _, id := range p.Read {
		f.note(id)
	}
	f.tail = slices.DeleteFunc(f.tail, func(r repeat) bool { return slices.Contains(p.Read, message.IDOf(r.push.Push)) })
	return f
}

// tripTo returns the round trip that a peer has last named, or 0 if it is no follower.
func (fs *followers) tripTo(peer message.Addr) message.Trip {
	if i := slices.IndexFunc(fs.all, func(f *follower) bool { return f.addr == peer }); i >= 0 {
		return fs.all[i].trip
	}
	return 0
}

// far reports whether any follower is at the other end of a backhaul.
func (fs *followers) far() bool {
	return slices.ContainsFunc(fs.all, func(f *follower) bool { return f.trip.Far() })
}

// push sends a batch that the node has just flushed. While the link is full,
// followers that no query waits on are left to fetch it later.
func (fs *followers) push(now roster.Time, push *message.Message, urgent bool) {
	for _, f := range fs.all {
		owner := f.owned.Contains(push.Push.Log.Subregion)
		if now.Sub(f.probed) > pushFor || !owner && fs.uplink.late {
			continue
		}
		fs.uplink.sendNow(now, f.addr, push, len(push.Push.Signed))
		if f.trip.Far() && owner && len(push.Push.Signed) < message.MaxDatagram {
			r := repeat{push: push, left: repeats, due: roster.Never}
			if urgent {
				r.due = now.Add(f.trip.Spacing())
			}
			f.tail = append(f.tail[max(0, len(f.tail)+1-maxTail):], r)
		}
	}
}

// relay pushes a new batch of a partner's log to the followers that have asked for that, ahead
// of any reply that names it. The other backup does too, which makes up for a loss. It is
// worth the bytes only while queries keep the probes coming.
func (fs *followers) relay(now roster.Time, from message.Addr, distance int, b *signedlog.Batch) {
	work := partnerWork{storageAddr(b.Log.Subregion), relaying}
	for _, f := range fs.all {
		wanted := f.relay.Has(distance) && f.addr != from && now.Sub(f.probed) <= 2*f.trip.Spacing() && !slices.Contains(f.has, message.IDOf(b))
		if wanted && len(b.Signed) <= largestRelayed && !fs.uplink.late && fs.uplink.allows(now, work) {
			fs.uplink.charge(now, work, len(b.Signed))
			fs.uplink.sendNow(now, f.addr, &message.Message{Push: b}, len(b.Signed))
		}
	}
}

// repeat sends a follower's tail again, in order.
func (fs *followers) repeat(now roster.Time, f *follower) {
	if fs.uplink.busy(now) || fs.uplink.late {
		f.tail = nil
	}
	for i := range f.tail {
		r := &f.tail[i]
		fs.uplink.hurry(now, f.addr, r.push, len(r.push.Push.Signed))
		r.left--
		if r.due != roster.Never {
			r.due = now.Add(f.trip.Spacing())
		}
	}
	f.tail = slices.DeleteFunc(f.tail, func(r repeat) bool { return r.left == 0 })
}

func (f *follower) due() roster.Time {
	due := roster.Never
	for _, r := range f.tail {
		due = min(due, r.due)
	}
	return due
}

func (fs *followers) due() roster.Time {
	due := roster.Never
	for _, f := range fs.all {
		due = min(due, f.due())
	}
	for _, c := range fs.held {
		due = min(due, c.until)
	}
	return due
}

func (fs *followers) tick(now roster.Time) {
	fs.release(now)
	for _, f := range fs.all {
		if now >= f.due() {
			fs.repeat(now, f)
		}
	}
}
