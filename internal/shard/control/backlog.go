package control

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A process with an empty disk has hundreds of logs to read. Asked all at
// once, the batches would queue for its lock ahead of the replies to its
// probes, and every node would seem to be down. So long fetches take turns.
const (
	maxTurns = 4
	// wakingTurns is for a standby until it has caught up. On links that take a beat to reply, each turn brings under 1 MB a second,
	// and ten minutes of a flooded shard are 500 MB.
	wakingTurns = 24
)

type backlog struct {
	firstTurns int
	queued     []turn
	// taken are the fetches of the present beat that are unanswered. A slow link holds a turn no longer than that.
	taken []*holder
}

// ofReadings counts the turns that are for data logs. They are last in the queue.
func (b *backlog) ofReadings() (n int) {
	for _, t := range b.queued {
		if t.source == &t.holder.data {
			n++
		}
	}
	return n
}

type turn struct {
	holder *holder
	source *source
}

// aim gives a holder a chain that no other has been asked for, since both would send the same batches.
// It reports whether there is one. A holder that stalls keeps its chain for only so long.
func (f *follower) aim(t turn) bool {
	return !f.busy(t.holder.node) && t.source.Sidestep(func(chain signedlog.Incarnation) bool {
		return slices.ContainsFunc(t.holder.sub.holders, func(other *holder) bool {
			s, _ := other.node.source(t.source.Archive.Log)
			return s != t.source && s.Chain() == chain && s.Awaited(f.clock.Steady(), min(f.deadline.Length+8*other.node.probing.allowed(), steady.Patience))
		})
	})
}

// busy reports whether a node's link is taken up with a long fetch.
func (f *follower) busy(node *storageNode) bool {
	for _, h := range node.holders {
		for _, s := range h.sources() {
			if s.FarAhead() && s.Awaited(f.clock.Steady(), steady.Patience) {
				return true
			}
		}
	}
	return false
}

// pressing reports whether a backup is asked out of turn, since its subregion waits for nothing else.
// Its time must then count, and it could keep itself waiting at will.
func (f *follower) pressing(h *holder) bool {
	primary := h.sub.holders[0]
	return f.holdsUp(h) && !primary.data.FarAhead() && !primary.office.FarAhead() && !primary.LacksEarlierStarts()
}

// nextTurn returns the place in the queue of a fetch that may go now, or -1.
func (f *follower) nextTurn() int {
	i := slices.IndexFunc(f.backlog.queued, func(t turn) bool { return f.pressing(t.holder) })
	free := len(f.backlog.taken) < maxTurns || len(f.backlog.taken) < f.backlog.firstTurns && !f.startup.ready.Load()
	if i < 0 && free && f.unwritten() < unwrittenForBacklogs {
		return slices.IndexFunc(f.backlog.queued, f.aim)
	}
	return i
}

func (f *follower) awaitTurn(h *holder, s *source) {
	if s.queuedAt == 0 && s.Idle(f.clock.Steady()) && !f.overdrawn(h, s) && !f.rests(h, s) {
		place := len(f.backlog.queued)
		if s == &h.office { // alarms and operators' actions come before old readings
			place = len(f.backlog.queued) - f.backlog.ofReadings()
		}
		s.queuedAt, f.backlog.queued = f.clock.Steady(), slices.Insert(f.backlog.queued, place, turn{h, s})
		f.takeTurns()
	}
}

func (f *follower) endTurn(h *holder) {
	f.backlog.taken = slices.DeleteFunc(f.backlog.taken, func(other *holder) bool { return other == h })
	f.takeTurns()
}

// fillsWay reports whether a process that catches up after a cut has fetches out by a leader whose words stand in a queue.
func (f *follower) fillsWay() bool {
	queued := func(h *holder) bool { return h.node.leader != nil && h.node.leader.way.Queued(f.clock.Steady()) }
	return f.startup.trailing.Load() && slices.ContainsFunc(f.backlog.taken, queued)
}

// renewTurns must be called once a beat.
func (f *follower) renewTurns() {
	f.backlog.taken = nil
	f.takeTurns()
}

func (f *follower) takeTurns() {
	for i := f.nextTurn(); i >= 0; i = f.nextTurn() {
		h, s := f.backlog.queued[i].holder, f.backlog.queued[i].source
		f.backlog.queued = slices.Delete(f.backlog.queued, i, i+1)
		// A holder that was delivering still is, however long it has waited for its turn.
		wait := f.clock.Steady().Sub(s.queuedAt)
		if h.waited, s.queuedAt = h.waited+wait, 0; !h.fruitless {
			h.progressAt = min(h.progressAt.Add(wait), f.clock.Steady())
		}
		if !s.Matched() && !h.node.down {
			f.backlog.taken, h.fruitless = append(f.backlog.taken, h), true
			f.pull(h, s)
		}
	}
}

// queuedAt returns when the holder began to wait for a turn, or 0.
func (h *holder) queuedAt() steady.Time { return cmp.Or(h.data.queuedAt, h.office.queuedAt) }

// delivering reports whether a holder's fetches have lately brought something new.
func (f *follower) delivering(h *holder) bool {
	until := f.clock.Steady()
	if !h.fruitless {
		until = cmp.Or(h.queuedAt(), until)
	}
	return until.Sub(h.progressAt) < steady.Patience
}
