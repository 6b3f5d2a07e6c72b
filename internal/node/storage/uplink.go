package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// On a backhaul, a reply to a probe waits behind whatever the node has just
// sent, and one batch makes it send a dozen messages. So those wait here, and go
// at a pace that leaves the link's own queue empty. The pace suits the narrowest
// backhaul. It quickens only while it holds the node back, and until the probes
// say that replies are late.
const (
	// usualPace, in bytes a second, leaves two fifths of 256 kbit/s for replies and audits.
	usualPace = 19 << 10
	leastPace = 16 << 10
	mostPace  = 8 << 20
	// A queue that has not been empty for heldBackAfter holds the node back.
	heldBackAfter = time.Second
	// Nothing waits for longer than longestWait, whatever the pace: receipts
	// would be late, and sensors would send their reports again.
	longestWait = 250 * time.Millisecond
	// Once the node is busyAt behind its pace, it sends nothing twice. If replies
	// are late too, it takes on no more work. More than mostBehind is forgiven.
	busyAt     = 300 * time.Millisecond
	mostBehind = time.Second

	// messageCost stands for a message's headers and its small fields.
	messageCost = 90
)

// uplink is the node's way out for all that may have to wait its turn.
type uplink struct {
	out message.Sender
	// paced is set while the node is on a backhaul.
	paced bool
	// late is set while the probes say that replies are.
	late        bool
	pace        int
	workRations map[partnerWork]*catchup.Ration

	// The first hurried of the queue go ahead of the rest, which keep their order.
	queue   []outgoing
	hurried int
	bytes   int
	// freeAt is when the next may go. The queue has not been empty since busySince.
	freeAt, busySince roster.Time
	// steadyUntil is when the last change of pace will have shown in the replies.
	steadyUntil roster.Time

	bulk bulk
}

type outgoing struct {
	to      message.Addr
	message *message.Message
	size    int
	queued  roster.Time
}

func newUplink(out message.Sender) *uplink {
	return &uplink{out: out, pace: usualPace, workRations: map[partnerWork]*catchup.Ration{}}
}

// send queues a message whose bulk has a given number of bytes.
func (u *uplink) send(now roster.Time, to message.Addr, m *message.Message, bulk int) {
	u.insert(now, len(u.queue), outgoing{to, m, bulk + messageCost, now})
}

// hurry is send, ahead of what that has queued.
func (u *uplink) hurry(now roster.Time, to message.Addr, m *message.Message, bulk int) {
	u.hurried++
	u.insert(now, u.hurried-1, outgoing{to, m, bulk + messageCost, now})
}

// sendNow does not wait, but makes the others wait for it.
func (u *uplink) sendNow(now roster.Time, to message.Addr, m *message.Message, bulk int) {
	u.transmit(now, outgoing{to, m, bulk + messageCost, now})
}

// transmit goes by when the message was due, since a timer may ring late.
func (u *uplink) transmit(now roster.Time, o outgoing) {
	const timerError = 2 * time.Millisecond
	if u.paced {
		u.freeAt = min(max(u.freeAt, now.Add(-timerError)).Add(u.timeFor(o.size)), now.Add(mostBehind))
	}
	u.out.Send(o.to, o.message)
}

func (u *uplink) insert(now roster.Time, at int, o outgoing) {
	if len(u.queue) == 0 {
		u.busySince = now
	}
	u.queue, u.bytes = slices.Insert(u.queue, at, o), u.bytes+o.size
	u.tick(now)
}

func (u *uplink) due() roster.Time { return min(u.queueDue(), u.bulkDue()) }

func (u *uplink) queueDue() roster.Time {
	if len(u.queue) == 0 {
		return roster.Never
	}
	oldest := u.queue[min(u.hurried, len(u.queue)-1)]
	return min(u.freeAt, oldest.queued.Add(longestWait))
}

func (u *uplink) tick(now roster.Time) {
	for len(u.queue) > 0 && (u.queueDue() <= now || !u.paced) {
		o := u.queue[0]
		u.queue, u.bytes, u.hurried = slices.Delete(u.queue, 0, 1), u.bytes-o.size, max(u.hurried-1, 0)
		u.transmit(now, o)
	}
	u.tickBulk(now)
}

func (u *uplink) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(u.pace)
}

// behind returns how long the pace needs for all that has been sent or queued.
func (u *uplink) behind(now roster.Time) time.Duration {
	return max(0, u.freeAt.Sub(now)) + u.timeFor(u.bytes)
}

func (u *uplink) busy(now roster.Time) bool { return u.behind(now) >= busyAt }

func (u *uplink) overfull(now roster.Time) bool { return u.late && u.busy(now) }

// hear takes what a probe says of the link.
func (u *uplink) hear(now roster.Time, p *message.Probe) {
	slack := p.Trip.Slack()
	u.late = p.Trip.Far() && p.Late > 2*slack
	if p.Trip.Far() && p.Late > slack {
		u.bulk.tightUntil = now.Add(tightFor)
	}
	switch {
	case !p.Trip.Far() || now < u.steadyUntil:
		return
	case p.Late > slack:
		u.pace = max(u.pace*2/3, leastPace)
	case p.Late >= slack/2:
		return
	case u.pace < usualPace:
		u.pace = min(u.pace*9/8, usualPace)
	case u.holdsBack(now):
		u.pace = min(u.pace*9/8, mostPace)
	default:
		return
	}
	u.steadyUntil = now.Add(time.Duration(p.Trip) + p.Trip.Slack())
}
