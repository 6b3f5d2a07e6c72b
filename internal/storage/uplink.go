package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/replica"
)

// On a backhaul, a reply to a probe waits behind whatever the node has just
// sent, and one batch makes it send a dozen messages. So those wait here, and go
// at a pace that leaves the link's own queue empty. The pace suits the narrowest
// backhaul. It quickens only while it holds the node back, and until the probes
// say that replies are late.
const (
	// usualPace, in bytes a second, leaves two fifths of 256 kbit/s for replies and audits.
	usualPace = 19 << 10
	leastPace = 12 << 10
	mostPace  = 8 << 20
	// A queue that has not been empty for heldBackAfter holds the node back.
	heldBackAfter = time.Second
	// With a queue of busyAt, the node sends nothing twice.
	busyAt = 300 * time.Millisecond
	// With one of overfullAt, it takes on no more work.
	overfullAt = 2 * time.Second

	// messageCost stands for a message's headers and its small fields.
	messageCost = 90
)

// uplink is the node's way out for all that may have to wait its turn.
type uplink struct {
	out peer.Sender
	// paced is set while the node is on a backhaul.
	paced bool
	// late is set while the probes say that replies are.
	late    bool
	pace    int
	burdens map[burden]*replica.Ration

	// The first hurried of the queue go ahead of the rest, which keep their order.
	queue   []outgoing
	hurried int
	bytes   int
	// freeAt is when the next may go. The queue has not been empty since busySince.
	freeAt, busySince network.Time
	// steadyUntil is when the last change of pace will have shown in the replies.
	steadyUntil network.Time
}

type outgoing struct {
	to      peer.Addr
	message *peer.Message
	size    int
}

func newUplink(out peer.Sender) *uplink {
	return &uplink{out: out, pace: usualPace, burdens: map[burden]*replica.Ration{}}
}

// send queues a message whose bulk has so many bytes.
func (u *uplink) send(now network.Time, to peer.Addr, m *peer.Message, bulk int) {
	u.insert(now, len(u.queue), outgoing{to, m, bulk + messageCost})
}

// hurry is send, ahead of what that has queued.
func (u *uplink) hurry(now network.Time, to peer.Addr, m *peer.Message, bulk int) {
	u.hurried++
	u.insert(now, u.hurried-1, outgoing{to, m, bulk + messageCost})
}

// sendNow does not wait, but makes the others wait for it.
func (u *uplink) sendNow(now network.Time, to peer.Addr, m *peer.Message, bulk int) {
	if u.paced {
		u.freeAt = max(u.freeAt, now).Add(u.timeFor(bulk + messageCost))
	}
	u.out.Send(to, m)
}

func (u *uplink) insert(now network.Time, at int, o outgoing) {
	if len(u.queue) == 0 {
		u.busySince = now
	}
	u.queue, u.bytes = slices.Insert(u.queue, at, o), u.bytes+o.size
	u.tick(now)
}

func (u *uplink) due() network.Time {
	if len(u.queue) == 0 {
		return network.Never
	}
	return u.freeAt
}

// tick goes by when each message was due, since a timer may ring late.
func (u *uplink) tick(now network.Time) {
	const timerError = 2 * time.Millisecond
	for len(u.queue) > 0 && (u.freeAt <= now || !u.paced) {
		o := u.queue[0]
		u.queue, u.bytes, u.hurried = slices.Delete(u.queue, 0, 1), u.bytes-o.size, max(u.hurried-1, 0)
		if u.paced {
			u.freeAt = max(u.freeAt, now.Add(-timerError)).Add(u.timeFor(o.size))
		}
		u.out.Send(o.to, o.message)
	}
}

func (u *uplink) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(u.pace)
}

// emptyAt returns when all that is queued will have gone.
func (u *uplink) emptyAt(now network.Time) network.Time {
	return max(now, u.freeAt).Add(u.timeFor(u.bytes))
}

func (u *uplink) busy() bool { return u.timeFor(u.bytes) >= busyAt }

func (u *uplink) overfull() bool { return u.timeFor(u.bytes) >= overfullAt }

// hear takes what a probe says of the link.
func (u *uplink) hear(now network.Time, p *peer.Probe) {
	slack := p.Trip.Slack()
	u.late = p.Late > 2*slack
	switch {
	case !p.Trip.Far() || now < u.steadyUntil:
		return
	case p.Late > slack:
		u.pace = max(u.pace*2/3, leastPace)
	case p.Late >= slack/2:
		return
	case u.pace < usualPace:
		u.pace = min(u.pace*9/8, usualPace)
	case len(u.queue) > 0 && now.Sub(u.busySince) >= heldBackAfter:
		u.pace = min(u.pace*9/8, mostPace)
	default:
		return
	}
	u.steadyUntil = now.Add(time.Duration(p.Trip) + p.Trip.Slack())
}
