package control

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/office"
)

// Whoever stole a storage node's key can sign batches with any number and date.
// So after a rekey, one under the old key counts only if it is within a pinned head.
//
// The heads cannot be fixed at the moment of the rekey: a backup may have confirmed
// a batch that this process has not read, and one that is cut off may go on doing so.
// So each backup is read to its end once more, after it is known to refuse the old
// key. What the control center then holds is pinned, and that backup is accounted for.
//
// A captured backup can avoid that, and pass on the thief's batches for ever. So no answer waits
// for a batch under an old key as it would for another. A reading in one is a gap until it is read.

// pinner decides which batches under old keys count, and pins them.
type pinner struct {
	gossip *catchup.Gossip
	signer ed25519.PrivateKey
	public *keys.Public
	probes *prober
	log    *slog.Logger
}

// pinning is the pinner's record of one subregion.
type pinning struct {
	// generation is the primary's, as last seen.
	generation int
	// judgedBy is the revisions by which the holders' batches were last refused.
	judgedBy *revision.State
	// lastRound has, for each backup known to refuse the old keys, the round of the first
	// probe sent after that was known. Its reply names every batch that the backup took under
	// them.
	lastRound map[*holder]fresh.Round
	// grown is set if the copy may hold heads that are not pinned. A backup that is
	// not accounted for can keep it so, and each pin then waits twice as long as the last.
	grown   bool
	againAt roster.Time
	wait    time.Duration
}

// lockedOut reports whether a batch of readings is signed with a key that a rekey has ended.
func (p *pinner) lockedOut(b *signedlog.Batch) bool {
	return !b.Log.Office && b.SignedWithin(p.public, p.gossip.Book().State().KeysLockedOut(b.Log.Subregion))
}

// guard has the pinner judge what a holder sends.
func (p *pinner) guard(h *holder) {
	h.data.Admit = func(b *signedlog.Batch) bool {
		if !p.lockedOut(b) {
			return true
		}
		admitted := p.admits(h, b)
		h.sub.pinning.grown = h.sub.pinning.grown || admitted
		return admitted
	}
}

// guardPeer judges what another control process sends. One that has let in a batch under an old key pins it.
func (p *pinner) guardPeer(sub *subregion) func(*signedlog.Batch) bool {
	return func(b *signedlog.Batch) bool {
		return !p.lockedOut(b) || leadsToPin(p.gossip.Book().State().Pinned(sub.index), sub.data, b.Head)
	}
}

// admits judges a batch under an old key. The primary has shown its new
// certificate, and takes such batches only from the control center.
func (p *pinner) admits(h *holder, b *signedlog.Batch) bool {
	state, sub := p.gossip.Book().State(), h.sub
	if h == sub.holders[0] || !state.Accounted(sub.index, generationOf(state, sub), h.node.addr.Index) {
		return true
	}
	return leadsToPin(state.Pinned(sub.index), sub.data, b.Head)
}

// leadsToPin reports whether a batch may lie on the way to a pinned head that the copy lacks.
func leadsToPin(pinned signedlog.Vector, a *signedlog.Archive, h signedlog.Head) bool {
	return slices.ContainsFunc(pinned.Tips(h.Incarnation), func(pin signedlog.Head) bool { return (pin == h || pin.Seq > h.Seq) && !a.Has(pin) })
}

func generationOf(state *revision.State, sub *subregion) int {
	return state.Rekeys(sub.holders[0].node.addr.Process())
}

// tend must be called for each subregion once a heartbeat.
func (p *pinner) tend(now roster.Time, sub *subregion) {
	state, s := p.gossip.Book().State(), &sub.pinning
	if generation := generationOf(state, sub); generation != s.generation {
		*s = pinning{generation: generation, lastRound: map[*holder]fresh.Round{}, grown: true, wait: 5 * time.Second, againAt: now.Add(5 * time.Second)}
	}
	if s.generation == 0 {
		return
	}
	if s.judgedBy != state {
		s.judgedBy = state
		for _, h := range sub.holders {
			h.data.Reconsider() // another replica may have pinned more
		}
	}
	pin := revision.Pin{Subregion: sub.index, Generation: s.generation, Backups: p.readToEnd(state, sub)}
	if pin.Backups == nil && (!s.grown || now < s.againAt) {
		return
	}
	pin.Heads, s.grown = p.unpinned(state, sub), false
	if len(pin.Heads) > office.MaxHeads {
		pin.Heads, pin.Backups, s.grown = pin.Heads[:office.MaxHeads], nil, true
	}
	if pin.Heads == nil && pin.Backups == nil {
		return
	}
	s.againAt, s.wait = now.Add(s.wait), min(2*s.wait, time.Hour)
	if err := p.gossip.Book().Revise(p.signer, nil, revision.Change{Pin: &pin}); err != nil {
		p.log.Error("cannot pin a log", "subregion", sub.index, "error", err)
		return
	}
	p.log.Info("pinned the log under its old keys", "subregion", sub.index, "heads", len(pin.Heads), "backups", pin.Backups)
}

// readToEnd returns the backups that can now be accounted for.
func (p *pinner) readToEnd(state *revision.State, sub *subregion) (backups []int) {
	s := &sub.pinning
	for _, h := range sub.holders[1:] {
		agreed := p.gossip.Agreed(h.node.addr)
		switch round := s.lastRound[h]; {
		case state.Accounted(sub.index, s.generation, h.node.addr.Index):
		case round != 0 && h.reading.Round() >= round:
			backups = append(backups, h.node.addr.Index)
		case round == 0 && agreed != nil && generationOf(agreed, sub) >= s.generation:
			s.lastRound[h] = p.probes.nextRound()
		}
	}
	return backups
}

// unpinned returns the copy's tips under old keys that no pin covers.
func (p *pinner) unpinned(state *revision.State, sub *subregion) (heads signedlog.Vector) {
	pinned := state.Pinned(sub.index)
	for _, tip := range sub.data.Vector() {
		if pinned.Contains(tip) || leadsToPin(pinned, sub.data, tip) {
			continue
		}
		if b := sub.data.Batch(tip); b != nil && p.lockedOut(b) {
			heads = append(heads, tip)
		}
	}
	return heads
}

// LackedFormerTips returns those of a primary's chains under old keys that it has yet to copy. It is not asked to sign for them.
func (h *holder) LackedFormerTips() (lacked signedlog.Vector) {
	for _, tip := range h.sub.data.Vector() {
		if tip.Incarnation != h.node.chain && h.sub.data.Former(tip.Incarnation) && !h.sub.data.Includes(h.data.Claimed(), tip) {
			lacked = append(lacked, tip)
		}
	}
	return lacked
}

// mayBeThiefs reports whether a batch comes from a backup, under an old key.
func (p *pinner) mayBeThiefs(h *holder, b *signedlog.Batch) bool {
	return h != h.sub.holders[0] && b != nil && p.lockedOut(b)
}
