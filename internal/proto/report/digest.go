package report

import (
	"encoding/binary"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// Claim says that a slot's reading lay in a band and was taken in a subregion.
type Claim struct {
	roster.Slot
	Band      roster.Band
	Subregion int
}

// Digest is a Claim under its origin's tag.
type Digest struct {
	Claim
	Tag keys.Tag
}

// Possible reports whether the roster allows the claim.
func (c Claim) Possible(plan *roster.Plan) bool {
	return plan.Allows(c.Slot, c.Subregion) && int(c.Band) < plan.Scale(c.Sensor).Bands()
}

// Digest tags the claim with its origin's key.
func (c Claim) Digest(own *keys.MAC) Digest {
	var buf [10]byte
	b := binary.BigEndian.AppendUint16(append(appendSlot(buf[:0], c.Slot), byte(c.Band)), uint16(c.Subregion))
	if c.Period >= roster.NarrowPeriods {
		b = append(b, byte(c.Period/roster.NarrowPeriods))
	}
	return Digest{c, own.Tag(keys.ForDigest, b)}
}
