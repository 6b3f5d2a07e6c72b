package catchup

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

const (
	// A holding of more than fewTips has a digest, so that it can be told without them.
	fewTips = 4
	// A holding takes up to holdingSize bytes, and each of its tips tipSize more. briefSize of them fit one packet, with the rest of a Status.
	holdingSize, tipSize, briefSize = 60, 50, 1100
	// maxKept is how many tips of one log Advanced carries over.
	maxKept = 4 * signedlog.MaxRecent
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
	if !all || len(recent) > fewTips {
		h.Digest = new(stepBack(a.Vector()).Digest())
	}
	return h
}

// Expired returns how far a copy has expired.
func Expired(a *signedlog.Archive) message.Expired {
	horizon, _ := a.Horizon()
	return ExpiredBy(horizon)
}

// ExpiredBy returns how far a copy has expired that has obeyed just one horizon.
func ExpiredBy(horizon signedlog.Horizon) message.Expired {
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
		tips := movedSince(old.Vector, h.Vector)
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

// movedSince returns the tips of the chains that differ from earlier ones.
func movedSince(earlier, later signedlog.Vector) (tips signedlog.Vector) {
	for _, tip := range later {
		if !slices.Equal(later.Tips(tip.Incarnation), earlier.Tips(tip.Incarnation)) {
			tips = append(tips, tip)
		}
	}
	return tips
}

// Brief is Moved, kept to one packet. A longer reply to a probe would queue, so a neighbour that kept many chains
// moving could make the node seem down. Such a log is told by its digest alone, and only its own subregion waits for the listing.
func Brief(earlier, later []message.Holding) (moved []message.Holding, ok bool) {
	if len(earlier) != len(later) {
		return nil, false
	}
	size := 0
	for i, h := range later {
		one, ok := Moved(earlier[i:i+1], later[i:i+1])
		if !ok && (h.Digest == nil || h.Log != earlier[i].Log) {
			return nil, false
		} else if !ok {
			h.Vector = nil
			one = []message.Holding{h}
		}
		for _, told := range one {
			moved, size = append(moved, told), size+holdingSize+tipSize*len(told.Vector)
		}
	}
	for size > briefSize {
		longest := &moved[0]
		for i := range moved {
			if len(moved[i].Vector) > len(longest.Vector) {
				longest = &moved[i]
			}
		}
		if len(longest.Vector) <= fewTips {
			break
		}
		size, longest.Vector = size-tipSize*len(longest.Vector), nil
	}
	return moved, true
}

// Advanced undoes Moved and Brief, and changes neither argument. Earlier tips are kept only while
// they are no more than an honest holding has, so that lies cannot pile up.
func Advanced(earlier, moved []message.Holding) []message.Holding {
	later := slices.Clone(earlier)
	for _, h := range moved {
		i := slices.IndexFunc(later, func(old message.Holding) bool { return old.Log == h.Log })
		if i < 0 {
			continue
		}
		old := later[i]
		untold := len(h.Vector) == 0 && h.Digest != nil && (old.Digest == nil || *h.Digest != *old.Digest)
		if len(old.Vector) <= maxKept && !untold {
			h.Vector = withChains(old.Vector, h.Vector)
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
