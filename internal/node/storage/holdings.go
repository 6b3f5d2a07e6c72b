package storage

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
)

// maxAnnounced is how many versions a follower can be behind, and still be told only what has moved.
const maxAnnounced = 32

// holdings is what the node tells its peers that it holds.
type holdings struct {
	// version rises with any change to a copy.
	version uint64
	// announced is the latest versions that a peer has been told of, oldest first.
	announced []announcement
}

type announcement struct {
	version  uint64
	holdings []message.Holding
}

func (h *holdings) current(copies []*logCopy) []message.Holding {
	if len(h.announced) == 0 || h.announced[len(h.announced)-1].version != h.version {
		now := announcement{version: h.version}
		for _, c := range copies {
			if held := catchup.Holding(c.Archive); len(c.Vector()) > 0 || held.Horizon != 0 {
				now.holdings = append(now.holdings, held)
			}
		}
		h.announced = append(h.announced[max(0, len(h.announced)+1-maxAnnounced):], now)
	}
	return h.announced[len(h.announced)-1].holdings
}

// since returns what has moved since a version, and that version; or else everything, and 0.
func (h *holdings) since(version uint64, copies []*logCopy) ([]message.Holding, uint64) {
	if version == h.version {
		return nil, version
	}
	current := h.current(copies)
	if i := slices.IndexFunc(h.announced, func(t announcement) bool { return t.version == version }); i >= 0 {
		if moved, ok := catchup.Moved(h.announced[i].holdings, current); ok {
			return moved, version
		}
	}
	return current, 0
}
