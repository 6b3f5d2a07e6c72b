package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/signedlog"
)

// A process with an empty disk has hundreds of logs to read. Asked all at
// once, the batches would queue for its lock ahead of the replies to its
// probes, and every node would seem to be down. So long fetches take turns.
const (
	// maxFetching is the bytes that may be on their way.
	maxFetching = 4 * catchup.MaxPortion
	// turnLength, with a round trip, frees the turn of a holder that is slow, or stalls on purpose.
	turnLength = 200 * time.Millisecond
	// farTurnLength allows for a reply that waits for a backhaul.
	farTurnLength = time.Second
	// progressWindow is how long after its last batch a holder counts as still delivering.
	progressWindow = 2 * time.Second
)

// turn returns how long a fetch from the node may keep others of the same log waiting.
func (node *storageNode) turn() time.Duration {
	if node.far() {
		return farTurnLength + node.trip()
	}
	return turnLength + node.trip()
}

type backlog struct {
	queued, fetching []*holder
}

func (b *backlog) bytes() (sum int) {
	for _, h := range b.fetching {
		if h.node.far() {
			sum += h.data.Portion()
		} else {
			sum += catchup.MaxPortion // as its portion soon will be
		}
	}
	return sum
}

// aim gives a holder a chain that no other is sending, since both would send the same batches.
// It reports whether there is one.
func (b *backlog) aim(h *holder) bool {
	return h.data.Sidestep(func(chain signedlog.Incarnation) bool {
		return slices.ContainsFunc(b.fetching, func(other *holder) bool { return other.sub == h.sub && other.data.Chain() == chain })
	})
}

func (f *follower) awaitTurn(h *holder) {
	if h.queuedAt == 0 && (f.owned.Contains(h.sub.index) || !h.node.crowded()) && h.data.Idle(f.clock.Now()) {
		h.queuedAt, f.backlog.queued = f.clock.Now(), append(f.backlog.queued, h)
		f.takeTurns()
	}
}

func (f *follower) endTurn(h *holder) {
	f.backlog.fetching = slices.DeleteFunc(f.backlog.fetching, func(other *holder) bool { return other == h })
	f.takeTurns()
}

func (f *follower) takeTurns() {
	f.backlog.fetching = slices.DeleteFunc(f.backlog.fetching, func(h *holder) bool { return f.clock.Now().Sub(h.turnAt) >= h.node.turn() })
	for f.backlog.bytes() < maxFetching {
		i := slices.IndexFunc(f.backlog.queued, f.backlog.aim)
		if i < 0 {
			return
		}
		h := f.backlog.queued[i]
		f.backlog.queued = slices.Delete(f.backlog.queued, i, i+1)
		// Time spent waiting for a turn is not the holder's fault.
		wait := f.clock.Now().Sub(h.queuedAt)
		h.progressAt, h.waited, h.queuedAt = h.progressAt.Add(wait), h.waited+wait, 0
		if !h.data.Matched() && !h.node.down {
			h.turnAt, f.backlog.fetching = f.clock.Now(), append(f.backlog.fetching, h)
			f.pull(h, &h.data)
		}
	}
}

// delivering reports whether a holder's fetches have lately brought something new.
func (f *follower) delivering(h *holder) bool {
	return cmp.Or(h.queuedAt, f.clock.Now()).Sub(h.progressAt) < progressWindow
}
