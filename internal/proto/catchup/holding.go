package catchup

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// Holding describes a copy to its peers.
func Holding(a *signedlog.Archive) message.Holding { return HoldingBefore(a, nil) }

// HoldingBefore describes a copy as it was before its newest batches, which come oldest first.
func HoldingBefore(a *signedlog.Archive, newest []*signedlog.Batch) message.Holding {
	stepBack := func(tips signedlog.Vector) signedlog.Vector {
		for _, b := range slices.Backward(newest) {
			if i := slices.Index(tips, b.Head); i >= 0 {
				tips = slices.Clone(tips)
				tips[i] = b.Parent
				tips = signedlog.Ordered(slices.DeleteFunc(tips, func(tip signedlog.Head) bool { return tip.Seq == 0 }))
			}
		}
		return tips
	}
	expired := Expired(a)
	recent, all := a.Recent()
	h := message.Holding{Log: a.Log, Vector: stepBack(recent), Horizon: expired.Time, Deleted: expired.Batches}
	if !all {
		h.Digest = new(stepBack(a.Vector()).Digest())
	}
	return h
}

// Expired returns how far a copy has expired.
func Expired(a *signedlog.Archive) message.Expired {
	horizon, _ := a.Horizon()
	e := message.Expired{Time: horizon.Time}
	for _, floor := range horizon.Floor {
		e.Batches += floor.Seq
	}
	return e
}

// Moved returns what must be told of some holdings to a peer that knows earlier
// ones: the chains that have moved. It reports false if that would not do.
func Moved(earlier, later []message.Holding) (moved []message.Holding, ok bool) {
	if len(earlier) != len(later) {
		return nil, false
	}
	for i, h := range later {
		old := earlier[i]
		var tips signedlog.Vector
		for _, tip := range h.Vector {
			if !slices.Equal(h.Vector.Tips(tip.Incarnation), old.Vector.Tips(tip.Incarnation)) {
				tips = append(tips, tip)
			}
		}
		gone := func(tip signedlog.Head) bool { return len(h.Vector.Tips(tip.Incarnation)) == 0 }
		// With a digest, a chain drops out once enough others have moved after it. If most have, so may it.
		stale := (h.Digest == nil || 2*len(tips) > len(h.Vector)) && slices.ContainsFunc(old.Vector, gone)
		switch {
		case h.Log != old.Log, h.Digest == nil && old.Digest != nil, stale:
			return nil, false
		case tips != nil, h.Expired() != old.Expired(), h.Digest != nil && (old.Digest == nil || *h.Digest != *old.Digest):
			h.Vector = tips
			moved = append(moved, h)
		}
	}
	return moved, true
}

// Advanced undoes Moved, and changes neither argument. Earlier tips are kept only while
// they are no more than an honest holding has, so that lies cannot pile up.
func Advanced(earlier, moved []message.Holding) []message.Holding {
	later := slices.Clone(earlier)
	for _, h := range moved {
		i := slices.IndexFunc(later, func(old message.Holding) bool { return old.Log == h.Log })
		if i < 0 {
			continue
		}
		if len(later[i].Vector) <= pageSize {
			h.Vector = withChains(later[i].Vector, h.Vector)
		}
		later[i] = h
	}
	return later
}

// withChains returns tips with those of some chains replaced.
func withChains(tips signedlog.Vector, moved []signedlog.Head) signedlog.Vector {
	recent := signedlog.Ordered(moved)
	kept := slices.DeleteFunc(slices.Clone(tips), func(t signedlog.Head) bool { return len(recent.Tips(t.Incarnation)) > 0 })
	return signedlog.Ordered(append(kept, recent...))
}
