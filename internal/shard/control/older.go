package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// The batches that a standby has skipped are fetched at a pace that leaves it room for the present: about 8 MB a second.
// Nothing is sealed or expires until every log is whole.

const (
	// fillsEachBeat are begun at most, and only while fewer than mostFills are unanswered.
	fillsEachBeat, mostFills = 8, 16
)

// filler does that fetching.
type filler struct {
	out    message.Sender
	clock  *timekeeping
	layout *layout
	// next is the place among the subregions of the one to be asked first.
	next int
}

// filling is the fetching of one log's skipped batches, from one holder at a time.
type filling struct {
	from   *holder
	source catchup.Source
	// direct is set once the holder's leader has said that it lacks them too.
	direct bool
}

// skipsAny reports whether some log is not whole.
func (l *layout) skipsAny() bool {
	return slices.ContainsFunc(l.subregions, func(sub *subregion) bool { return sub.data.SkippedBefore() != 0 })
}

// mayFill reports whether the process has room for history, and a use for it.
func (n *Node) mayFill() bool {
	short := n.behind() || n.shortOfCPU() || n.unwritten() >= unwrittenForSegments
	return n.Ready() && !short && n.duty.readsHistory(n.clock.Steady())
}

// beat sends the next fetches.
func (f *filler) beat() {
	now, room := f.clock.Steady(), mostFills
	for _, sub := range f.layout.subregions {
		if sub.filling != nil && sub.filling.source.Awaited(now, steady.Patience) {
			room--
		}
	}
	room = min(room, fillsEachBeat)
	for range f.layout.subregions {
		if room <= 0 {
			return
		}
		if sub := f.layout.subregions[f.next]; sub.data.SkippedBefore() != 0 && f.fetch(sub) {
			room--
		}
		f.next = (f.next + 1) % len(f.layout.subregions)
	}
}

// fetch reports whether it has sent one. It turns to another holder once one has failed to bring anything.
func (f *filler) fetch(sub *subregion) bool {
	now, fill := f.clock.Steady(), sub.filling
	if sub.data.Filled() || fill != nil && !fill.from.node.down && !fill.source.Idle(now) {
		return false
	}
	if fill == nil || fill.from.node.down || !fill.source.Credible() || fill.source.Awaited(now, 2*steady.Timeout) {
		if fill = f.turnToNext(sub); fill == nil {
			return false
		}
	}
	fetch := fill.source.Pull(now)
	switch {
	case fetch == nil:
		return false
	case fill.direct:
		f.out.Send(fill.from.node.addr, &message.Message{Fetch: fetch})
	default:
		fill.from.node.send(f.out, &message.Message{Fetch: fetch})
	}
	return true
}

// turnToNext begins with the backups, whose copies have passed the log's ration already. A primary gets a ration of its own, so as to spend none of the present's.
func (f *filler) turnToNext(sub *subregion) *filling {
	last := 0
	if sub.filling != nil {
		last = slices.Index(sub.holders, sub.filling.from)
	}
	sub.filling = nil
	for step := range sub.holders {
		h := sub.holders[(last+1+step)%len(sub.holders)]
		if h.node.down || h.node.replied == 0 {
			continue
		}
		sub.filling = &filling{from: h, source: catchup.Source{Archive: sub.data.Older(), Admit: h.data.Admit, Prepare: h.data.Prepare}}
		if h == sub.holders[0] {
			sub.filling.source.Ration = sub.repeats
		}
		sub.filling.source.Claim(message.Holding{Log: sub.data.Log, Vector: sub.data.SkippedUpTo()})
		break
	}
	return sub.filling
}

// fills reports whether a reply is the one that the filling of a holder's log awaits.
func (h *holder) fills(reply *message.Batches) bool {
	fill := h.sub.filling
	return fill != nil && fill.from == h && fill.source.Asked(reply)
}

// takeOlder takes that reply. Nobody is told of its readings: the replicas had them before the standby woke.
func (in *intake) takeOlder(leader *peer, h *holder, reply *message.Batches) {
	sub, skipped := h.sub, *reply
	skipped.Batches = slices.DeleteFunc(slices.Clone(reply.Batches), func(b *signedlog.Batch) bool { return !sub.data.Skipped(b.Head) })
	sub.filling.direct = sub.filling.direct || reply.Declined == message.AskHolder
	sub.filling.source.Take(in.clock.Steady(), bearer(leader), &skipped, func(b *signedlog.Batch, outcome signedlog.Outcome) {
		if leader == nil {
			h.node.door.brought()
		}
		if outcome == signedlog.Forked {
			in.auditor.NoteFork(sub.view, sub.data.Older().Rivals(b), false)
		}
		in.reader.enterOlder(sub, b)
	})
	in.reader.checkpointIfFull()
}

// rejoinFilled makes whole the logs that have been filled. The ledger is saved first, since a start would not enter those batches again.
// A query that is waiting may rest on a reply which named a skipped rival, so that log waits for it.
func (n *Node) rejoinFilled() {
	filled := slices.DeleteFunc(slices.Clone(n.layout.subregions), func(sub *subregion) bool {
		return sub.data.SkippedBefore() == 0 || !sub.data.Filled() || len(sub.waiting) > 0 && slices.ContainsFunc(sub.holders, (*holder).maySkipRecent)
	})
	if len(filled) == 0 {
		return
	}
	n.reader.checkpoint()
	for _, sub := range filled {
		sub.data.Rejoin()
		sub.filling = nil
		for _, h := range sub.holders {
			h.data.Reconsider()
		}
		n.auditor.Reaudit(sub.view, n.Plan.Start)
		n.intake.grown(sub)
	}
	if !n.layout.skipsAny() {
		n.Log.Info("read the rest of every log", "after", n.clock.Steady().Sub(n.startup.began))
	}
}

// agreed is the time by which readings may be sealed and deleted, or 0. A deletion would pass over skipped batches unchecked.
func (n *Node) agreed() roster.Time {
	if n.skipper.skips && n.layout.skipsAny() {
		return 0
	}
	return n.history.Agreed()
}
