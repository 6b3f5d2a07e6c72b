package storage

import (
	"time"

	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// On a backhaul the node's replies to probes share one narrow queue with all
// that its partners make it send. Nobody knows the link's rate, but each probe
// says how late the replies are. So each partner gets an allowance, in bytes a
// second, that grows while one of them uses it up and halves when replies are late.
const (
	// leastAllowance is a fifth of 256 kbit/s, and twice what an honest partner needs in a flood.
	leastAllowance = 6 << 10
	mostAllowance  = 1 << 20
	allowanceSaved = time.Second
	// messageCost stands for a message's headers, and for the reply if that is short.
	messageCost = 150
	// timesSent is how often a report that the node logs goes up the link: to two
	// backups, and with its repeats to two control processes.
	timesSent = 2 + 2*(1+repeats)
	// largestCopied is the largest batch that is passed on, and so the largest
	// that gets this node's shares. Partners make theirs smaller still.
	largestCopied = 2 << 10
)

// uplink is what the node knows of its own backhaul.
type uplink struct {
	// allowance is less leastAllowance, so that the zero value is the start.
	extra int
	// usedUp is set if a partner has been refused since the allowance changed.
	usedUp bool
	// steadyUntil is when the last change will have shown in the replies.
	steadyUntil network.Time
	// Until overfullUntil the node takes no new reports, and repeats no batch.
	overfullUntil network.Time
}

func (u *uplink) allowance() int { return leastAllowance + u.extra }

func (u *uplink) overfull(now network.Time) bool { return now < u.overfullUntil }

// hear takes what a probe says of the link.
func (u *uplink) hear(now network.Time, p *peer.Probe) {
	if !p.Trip.Far() {
		return
	}
	slack := p.Trip.Slack()
	settling := now.Add(time.Duration(p.Trip) + slack)
	if p.Late > 2*slack {
		u.overfullUntil = now.Add(slack)
	}
	switch {
	case now < u.steadyUntil:
		return
	case p.Late > slack:
		u.extra = max(u.allowance()/2-leastAllowance, 0)
	case u.usedUp && p.Late < slack/2:
		u.extra = min(u.allowance()*9/8, mostAllowance) - leastAllowance
	default:
		return
	}
	u.usedUp, u.steadyUntil = false, settling
}
