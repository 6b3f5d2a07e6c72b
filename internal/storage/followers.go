package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// A reply to a probe is of no use until the control center has the batches
// that it names, and on a backhaul fetching a lost one would double a query's
// wait. So there a new batch goes again before the next replies, unless the
// probe says that it has arrived. An alarming one goes again in any case.
const (
	repeats = 2
	maxTail = 8
	// smallBatch is the reports' bytes, with entryOverhead for each, that leave
	// room in a datagram for the rest of a batch.
	smallBatch    = peer.MaxDatagram - 140
	entryOverhead = 3

	// A follower gets no more new batches once it has not probed for pushFor. But
	// the cause may be a partner's flood, so it gets the partners' for copyFor.
	pushFor = 8 * time.Second
	copyFor = time.Minute
)

// followers are the control processes that have probed.
type followers struct {
	out peer.Sender
	all []*follower
}

type follower struct {
	addr   peer.Addr
	probed network.Time
	trip   peer.Trip
	// tail is the node's newest batches that may go to it again, oldest first.
	tail []repeat
}

type repeat struct {
	push *peer.Message
	left int
	// due is when it goes without a probe, which is Never unless it is urgent.
	due network.Time
}

// probedBy notes a probe, and returns its sender.
func (fs *followers) probedBy(now network.Time, from peer.Addr, p *peer.Probe) *follower {
	i := slices.IndexFunc(fs.all, func(f *follower) bool { return f.addr == from })
	if i < 0 {
		i, fs.all = len(fs.all), append(fs.all, &follower{addr: from})
	}
	f := fs.all[i]
	f.probed, f.trip = now, p.Trip
	f.tail = slices.DeleteFunc(f.tail, func(r repeat) bool {
		head := r.push.Push.Head
		return head.Incarnation == p.Incarnation && head.Seq <= p.Read
	})
	return f
}

// far reports whether any follower is at the other end of a backhaul.
func (fs *followers) far() bool {
	return slices.ContainsFunc(fs.all, func(f *follower) bool { return f.trip.Far() })
}

// push sends a batch that the node has just sealed.
func (fs *followers) push(now network.Time, push *peer.Message, urgent bool) {
	for _, f := range fs.all {
		if now.Sub(f.probed) > pushFor {
			continue
		}
		fs.out.Send(f.addr, push)
		if f.trip.Far() && len(push.Push.Signed) < peer.MaxDatagram {
			r := repeat{push: push, left: repeats, due: network.Never}
			if urgent {
				r.due = now.Add(f.trip.Spacing())
			}
			f.tail = append(f.tail[max(0, len(f.tail)+1-maxTail):], r)
		}
	}
}

// repeat sends a follower's tail again, in order.
func (fs *followers) repeat(now network.Time, f *follower) {
	for i := range f.tail {
		r := &f.tail[i]
		fs.out.Send(f.addr, r.push)
		r.left--
		if r.due != network.Never {
			r.due = now.Add(f.trip.Spacing())
		}
	}
	f.tail = slices.DeleteFunc(f.tail, func(r repeat) bool { return r.left == 0 })
}

func (f *follower) due() network.Time {
	due := network.Never
	for _, r := range f.tail {
		due = min(due, r.due)
	}
	return due
}

func (fs *followers) due() network.Time {
	due := network.Never
	for _, f := range fs.all {
		due = min(due, f.due())
	}
	return due
}

func (fs *followers) tick(now network.Time) {
	for _, f := range fs.all {
		if now >= f.due() {
			fs.repeat(now, f)
		}
	}
}

// copy passes another writer's batch on to the followers that are far, and
// returns the bytes sent.
func (fs *followers) copy(now network.Time, from peer.Addr, b *archive.Batch) (sent int) {
	for _, f := range fs.all {
		if f.trip.Far() && f.addr != from && now.Sub(f.probed) <= copyFor {
			fs.out.Send(f.addr, &peer.Message{Copy: b})
			sent += len(b.Signed)
		}
	}
	return sent
}
