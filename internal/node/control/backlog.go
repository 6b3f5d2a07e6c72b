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
)

type backlog struct {
	queued []turn
	// taken are the fetches of the present beat that are unanswered. A slow link holds a turn no longer than that.
	taken []*holder
}

type turn struct {
	holder *holder
	source *source
}

// aim gives a holder a chain that no other has been asked for, since both would send the same batches.
// It reports whether there is one. A holder that stalls keeps its chain for only so long.
func (f *follower) aim(t turn) bool {
	for _, h := range t.holder.node.holders {
		for _, s := range h.sources() {
			if s.FarAhead() && s.Awaited(f.clock.Steady(), steady.Patience) {
				return false // its link is busy with one
			}
		}
	}
	return t.source.Sidestep(func(chain signedlog.Incarnation) bool {
		return slices.ContainsFunc(t.holder.sub.holders, func(other *holder) bool {
			s, _ := other.node.source(t.source.Archive.Log)
			return s != t.source && s.Chain() == chain && s.Awaited(f.clock.Steady(), min(f.deadline.length+8*other.node.probing.allowed(), steady.Patience))
		})
	})
}

func (f *follower) awaitTurn(h *holder, s *source) {
	if s.queuedAt == 0 && s.Idle(f.clock.Steady()) && !f.overdrawn(h, s) {
		s.queuedAt, f.backlog.queued = f.clock.Steady(), append(f.backlog.queued, turn{h, s})
		f.takeTurns()
	}
}

func (f *follower) endTurn(h *holder) {
	f.backlog.taken = slices.DeleteFunc(f.backlog.taken, func(other *holder) bool { return other == h })
	f.takeTurns()
}

// renewTurns must be called once a beat.
func (f *follower) renewTurns() {
	f.backlog.taken = nil
	f.takeTurns()
}

func (f *follower) takeTurns() {
	for len(f.backlog.taken) < maxTurns {
		i := slices.IndexFunc(f.backlog.queued, f.aim)
		if i < 0 {
			return
		}
		h, s := f.backlog.queued[i].holder, f.backlog.queued[i].source
		f.backlog.queued = slices.Delete(f.backlog.queued, i, i+1)
		// Time spent waiting for a turn is not the holder's fault.
		wait := f.clock.Steady().Sub(s.queuedAt)
		h.progressAt, h.waited, s.queuedAt = min(h.progressAt.Add(wait), f.clock.Steady()), h.waited+wait, 0
		if !s.Matched() && !h.node.down {
			f.backlog.taken = append(f.backlog.taken, h)
			f.pull(h, s)
		}
	}
}

// queuedAt returns when the holder began to wait for a turn, or 0.
func (h *holder) queuedAt() steady.Time { return cmp.Or(h.data.queuedAt, h.office.queuedAt) }

// delivering reports whether a holder's fetches have lately brought something new.
func (f *follower) delivering(h *holder) bool {
	return cmp.Or(h.queuedAt(), f.clock.Steady()).Sub(h.progressAt) < steady.Patience
}
