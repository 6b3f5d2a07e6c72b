package alarm

import (
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
)

// Weights is the probability that each node is a culprit.
type Weights map[message.Name]float64

// IsZero has an event leave out weights that name nobody.
func (w Weights) IsZero() bool { return len(w) == 0 }

// MarshalCBOR puts the nodes in order. In a map's own order, the hash of the batch with the event would differ between two runs of a seed.
func (w Weights) MarshalCBOR() ([]byte, error) {
	return codec.EncodeInOrder(map[message.Name]float64(w))
}
