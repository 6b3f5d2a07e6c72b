package storage

import (
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// workBurst is how much of each kind of work a partner may save up.
//
// A partner can make this node send in four ways. On a backhaul each way gets a part of the
// uplink's pace. So a captured partner cannot fill the queue, and an honest one that is
// catching up still has its new batches confirmed.
const workBurst = 2 * time.Second

// percentOfPace is the part of the uplink's pace that one partner gets for each kind of work.
var percentOfPace = [...]int{confirming: 40, serving: 15, adopting: 20, relaying: 40}

type work uint8

const (
	confirming work = iota
	serving
	adopting
	relaying
)

// partnerWork is one kind of work for one partner.
type partnerWork struct {
	partner message.Addr
	work    work
}

// allows reports whether more of the work may begin.
func (u *uplink) allows(now roster.Time, b partnerWork) bool {
	return !u.paced || !u.overfull(now) && u.workRations[b].Left(now)
}

// charge counts a message, with a given number of bytes of bulk, that the work has caused.
func (u *uplink) charge(now roster.Time, b partnerWork, bulk int) {
	if !u.paced {
		return
	}
	if u.workRations[b] == nil {
		u.workRations[b] = &catchup.Ration{Saved: workBurst}
	}
	u.workRations[b].PerSecond = u.pace * percentOfPace[b.work] / 100
	u.workRations[b].Spend(now, bulk+messageCost)
}
