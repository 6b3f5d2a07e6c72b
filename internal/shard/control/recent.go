package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A standby that has woken cannot wait until it has read hours of every log. It asks each holder where the recent past
// begins, and skips to there. Earlier times are unavailable until older.go has fetched the rest.
//
// A place is believed only if the primary and a backup name the same batch. One of those two is honest, so
// nothing that leads up to that batch is recent. Any other branch down there must be vouched for by the holder that claims it.

const (
	// recentPast is what can be answered for first. It is the window of most queries and streams.
	recentPast = 10 * time.Minute
	// startPatience is how long a log's fetches wait for its holders to agree.
	startPatience = steady.Stall
)

// skipper does that asking.
type skipper struct {
	plan  *roster.Plan
	out   message.Sender
	clock *timekeeping
	// skips is set in a standby.
	skips bool
	// from is the first period of the recent past, or 0 until a holder has been asked.
	from roster.Period
}

// recentStart is a holder's word on where the recent past begins in its copy of a subregion's readings.
type recentStart struct {
	floors signedlog.Vector
	told   bool
	// firstAskedAt and askedAt are 0 until it has been asked. awaited is set from then until it replies.
	firstAskedAt, askedAt steady.Time
	awaited               *message.Fetch
}

// recentFrom is not positive while the network has no older past. The reports of one period can witness the next, and a window may end at the watermark.
func (sk *skipper) recentFrom() roster.Period {
	return cmp.Or(sk.from, sk.plan.PeriodAt(sk.clock.steadyAt.Add(-recentPast-sk.plan.Lag))-1)
}

// holdsBack asks a holder that has more readings than the ledger, and reports whether fetching them should wait for the answers.
func (sk *skipper) holdsBack(h *holder) bool {
	if !sk.skips || h.data.Matched() || sk.recentFrom() <= 0 {
		return false
	}
	if !h.start.told {
		sk.ask(h)
	}
	told := func(h *holder) bool { return h.start.told }
	agreed := told(h.sub.holders[0]) && slices.ContainsFunc(h.sub.holders[1:], told)
	return !agreed && sk.clock.Steady().Sub(h.start.firstAskedAt) < startPatience
}

// ask turns to the node's leader if it has no link of its own. That answers from its own copy.
func (sk *skipper) ask(h *holder) {
	now := sk.clock.Steady()
	if now.Sub(h.start.askedAt) < steady.Lapse {
		return
	}
	sk.from = max(1, sk.recentFrom())
	h.start.firstAskedAt, h.start.askedAt = cmp.Or(h.start.firstAskedAt, now), now
	h.start.awaited = &message.Fetch{Log: h.sub.data.Log, Tips: true, OlderThan: sk.from}
	m := &message.Message{Fetch: h.start.awaited}
	if h.node.disconnected {
		h.node.send(sk.out, m)
	} else {
		sk.out.Send(h.node.addr, m)
	}
}

func (s *recentStart) answeredBy(reply *message.Batches) bool {
	return s.awaited != nil && reply.Fetch == *s.awaited
}

// take skips as far as a holder's word and the others' agree.
func (sk *skipper) take(h *holder, reply *message.Batches) {
	if h.start.awaited = nil; reply.Declined != message.Served {
		return
	}
	h.start.floors, h.start.told = signedlog.Ordered(reply.Tips), true

	holders := h.sub.holders
	agreed := slices.DeleteFunc(slices.Clone(holders[0].start.floors), func(floor signedlog.Head) bool {
		return !slices.ContainsFunc(holders[1:], func(backup *holder) bool { return backup.start.floors.Contains(floor) })
	})
	if h.sub.data.Skip(sk.from, agreed) {
		for _, h := range holders {
			h.data.Reset() // a reply that is on its way would seem to refute the holder's claim
		}
	}
}

// tend must be called once a heartbeat for each holder that is up.
func (sk *skipper) tend(h *holder) {
	if h.maySkipRecent() {
		sk.ask(h)
	}
}

// maySkipRecent reports whether the holder claims a batch among the skipped numbers that nobody has called old. That is
// an ancestor of the skip's floor if the holder only lags. But a cheating primary may have signed it as a rival, with a recent reading.
func (h *holder) maySkipRecent() bool {
	log := h.sub.data
	return log.SkippedBefore() != 0 && !h.node.down && slices.ContainsFunc(h.data.Claimed(), func(tip signedlog.Head) bool {
		return log.Skipped(tip) && !log.SkippedUpTo().Contains(tip) && !h.start.floors.Contains(tip)
	})
}
