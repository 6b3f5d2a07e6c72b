package storage

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
)

// maxTold is how many versions a follower can be behind, and still be told only what has moved.
const maxTold = 32

// holdings is what the node tells its peers that it holds.
type holdings struct {
	// version rises with any change to a copy.
	version uint64
	// told is the latest versions that a peer has been told of, oldest first.
	told []told
}

type told struct {
	version  uint64
	holdings []message.Holding
}

func (h *holdings) current(copies []*logCopy) []message.Holding {
	if len(h.told) == 0 || h.told[len(h.told)-1].version != h.version {
		now := told{version: h.version}
		for _, c := range copies {
			if held := catchup.Holding(c.Archive); len(c.Vector()) > 0 || held.Horizon != 0 {
				now.holdings = append(now.holdings, held)
			}
		}
		h.told = append(h.told[max(0, len(h.told)+1-maxTold):], now)
	}
	return h.told[len(h.told)-1].holdings
}

// since returns what has moved since a version, and that version; or else everything, and 0.
func (h *holdings) since(version uint64, copies []*logCopy) ([]message.Holding, uint64) {
	if version == h.version {
		return nil, version
	}
	current := h.current(copies)
	if i := slices.IndexFunc(h.told, func(t told) bool { return t.version == version }); i >= 0 {
		if moved, ok := catchup.Moved(h.told[i].holdings, current); ok {
			return moved, version
		}
	}
	return current, 0
}
