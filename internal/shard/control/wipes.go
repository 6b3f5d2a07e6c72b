package control

import (
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/office"
)

// An enrolment is confirmed once most of the holders have it, and an available answer has read the primary and
// a backup, so the two meet. They need not if one has lost its disk since: this process refills that with only what
// it has itself. Such a holder stands in for no other until all that it may have held has been read from elsewhere.

// holdersKey holds each followed subregion's wipeState, by subregion.
var holdersKey = []byte("Holders")

// wipes knows which holders have come back with less than they had.
type wipes struct {
	plan     *roster.Plan
	disk     disk.Disk
	clock    *timekeeping
	layout   *layout
	probes   *prober
	peers    *peers
	office   *office.Office
	comparer *comparer

	of map[int]*wipeState
	// saveAt is when what the holders have is next saved.
	saveAt steady.Time
}

// wipeState is a stored format.
type wipeState struct {
	Holders []holderMemory `cbor:"1,keyasint"`
	// foundIn and foundAt are when a holder was last found wiped, or 0 if that was before the start.
	foundIn fresh.Round
	foundAt steady.Time
}

// holderMemory is a stored format.
type holderMemory struct {
	// Had is a batch of readings that the start of the node named by Incarnation has claimed.
	Incarnation signedlog.Incarnation `cbor:"1,keyasint,omitempty"`
	Had         signedlog.Head        `cbor:"2,keyasint"`
	Wiped       bool                  `cbor:"3,keyasint,omitempty"`
}

func (w *wipes) load() error {
	w.of = map[int]*wipeState{}
	if blob := w.disk.Get(holdersKey); blob != nil {
		if err := codec.DecodeOwn(blob, &w.of); err != nil {
			return fmt.Errorf("the record of the storage nodes' disks is damaged; empty this directory to rebuild it from storage: %w", err)
		}
	}
	for _, sub := range w.layout.subregions {
		if state := w.of[sub.index]; state == nil || len(state.Holders) != len(sub.holders) {
			w.of[sub.index] = &wipeState{Holders: make([]holderMemory, len(sub.holders))}
		}
	}
	return nil
}

func (w *wipes) save() { w.disk.Write(disk.Change{Key: holdersKey, Value: codec.Encode(w.of)}) }

// saveIfDue needs no sync: an older record only makes a short rollback harder to tell.
func (w *wipes) saveIfDue() {
	if now := w.clock.Steady(); now >= w.saveAt {
		w.saveAt = now.Add(checkpointEvery / 3)
		w.save()
	}
}

func (w *wipes) state(sub *subregion) *wipeState { return w.of[sub.index] }

// notice looks at the first claim of each start of a holder. It must be called before that is offered what it lacks.
// A process that began with an empty disk has nothing to hold that claim against, so it looks again as its own copy grows.
func (w *wipes) notice(sub *subregion) {
	state := w.state(sub)
	for place, h := range sub.holders {
		memory := &state.Holders[place]
		if h.node.replied == 0 || h.data.Listing() {
			continue
		}
		first, known := h.node.incarnation != memory.Incarnation, memory.Had.Seq != 0
		memory.Incarnation = h.node.incarnation
		guesses := first && !known || !memory.Wiped && !w.comparer.state(sub).stocked
		if first && known && h.data.Lacks(signedlog.Vector{memory.Had}) || guesses && h.seemsWiped() {
			w.mark(state, memory)
		}
	}
}

// seemsWiped reports whether a holder lacks what it would have unless it was away for very long, or has lost its disk.
// A primary leaves its chain when it meets an empty process, and claims are older than the batches that are pushed meanwhile.
// So the next chain shows nothing, and nor does any that the primary's present start has written.
func (h *holder) seemsWiped() bool {
	primary, claimed := h.sub.holders[0].node, h.data.Claimed()
	return slices.ContainsFunc(h.sub.data.Vector(), func(tip signedlog.Head) bool {
		chain := tip.Incarnation
		// The excuses cost a hash each, and a log can have hundreds of chains.
		if h.node == primary && h.sub.data.Includes(claimed, tip) || h.node != primary && claimed.Of(chain).Seq != 0 {
			return false
		}
		excused := chain == primary.chain || chain.Follows(primary.chain) || h.sub.data.Former(chain)
		if h.node == primary {
			return !excused && !primary.chain.Follows(chain) && !slices.Contains(primary.left, chain)
		}
		if primary.replied == 0 && !primary.down {
			excused = excused || slices.ContainsFunc(claimed, func(left signedlog.Head) bool { return chain.Follows(left.Incarnation) })
		}
		return len(claimed) == 0 || !excused
	})
}

// mark writes only for a new mark, since a captured node can pass for a new start in every reply.
func (w *wipes) mark(state *wipeState, memory *holderMemory) {
	was := memory.Wiped
	memory.Had, memory.Wiped, state.foundIn, state.foundAt = signedlog.Head{}, true, w.probes.nextRound(), w.clock.Steady()
	if !was {
		w.save()
		w.office.Sync()
	}
}

// note must be called once a heartbeat. It remembers what the holders have.
func (w *wipes) note(sub *subregion) {
	for place, h := range sub.holders {
		memory := &w.state(sub).Holders[place]
		if tip := h.data.Claimed().Of(sub.holders[0].node.chain); tip.Seq != 0 && h.node.incarnation == memory.Incarnation && sub.data.Has(tip) {
			memory.Had = tip
		}
	}
}

// review trusts wiped holders again once it can. Every list calls it for every subregion, so it must cost nothing while none is wiped.
func (w *wipes) review(sub *subregion) {
	state, othersRead := w.state(sub), true
	if !state.any() {
		return
	}
	for place, h := range sub.holders {
		othersRead = othersRead && (state.Holders[place].Wiped || h.node.replied > state.foundIn && h.office.Matched())
	}
	if othersRead || w.writersRead(sub, state.foundAt) {
		for place := range state.Holders {
			state.Holders[place].Wiped = false
		}
	}
}

func (s *wipeState) any() (wiped bool) {
	for _, memory := range s.Holders {
		wiped = wiped || memory.Wiped
	}
	return wiped
}

// writersRead reports whether every process that can file an enrolment in a subregion's log has kept
// its disk, and had no record that this one lacks after a given time.
func (w *wipes) writersRead(sub *subregion, since steady.Time) bool {
	for _, p := range w.peers.all {
		if w.plan.Widen(p.owned, w.plan.Reach).Contains(sub.index) {
			if word, level := w.comparer.levelWith(p, sub); !level || !word.Stocked || word.at < since {
				return false
			}
		}
	}
	return w.comparer.state(sub).stocked
}

// mayHideOrders reports whether an answer would rest on a wiped holder, in place of one that cannot be read.
func (w *wipes) mayHideOrders(sub *subregion) bool {
	state := w.state(sub)
	if !state.any() || w.writersRead(sub, 0) {
		return false
	}
	for place, h := range sub.holders {
		if !state.Holders[place].Wiped && (h.node.down || h.node.replied == 0 || h.lagging && !h.office.Matched()) {
			return true
		}
	}
	return false
}
