package ledger

import (
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/availability"
	"example.com/levee/internal/codec"
)

// Standing is what the ledger cannot know of a subregion by itself.
type Standing struct {
	Facts availability.Facts
	// Doubts are the spans that misbehaviour alarms cover.
	Doubts []alarm.Doubt
}

// UnmarshalCBOR also reads the standing in a proof of version 1. That has no
// facts, only a sentence, which is empty if the subregion was available.
func (s *Standing) UnmarshalCBOR(blob []byte) error {
	var stored struct {
		Facts       availability.Facts
		Unavailable *string
		Doubts      []alarm.Doubt
	}
	err := codec.Decode(blob, &stored)
	*s = Standing{Facts: stored.Facts, Doubts: stored.Doubts}
	if stored.Unavailable != nil && *stored.Unavailable == "" {
		s.Facts = availability.Sound()
	}
	return err
}
