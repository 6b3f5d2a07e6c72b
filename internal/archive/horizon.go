package archive

import (
	"crypto/ed25519"

	"example.com/levee/internal/codec"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/network"
)

// Horizon is the control center's leave to forget. No node expires anything
// by its own clock.
type Horizon struct {
	Log Log
	// Time is the newest reading that may be forgotten.
	Time network.Time
	// Floor is the batches that may be deleted: none has a newer authentic reading.
	Floor Vector
}

// Sign signs the horizon with the Authority's key.
func (h Horizon) Sign(key ed25519.PrivateKey) codec.Signed { return codec.Sign(key, kindHorizon, h) }

// OpenHorizon decodes a horizon and checks that the Authority signed it.
func OpenHorizon(signed codec.Signed, public *keys.Public) (h Horizon, err error) {
	if !signed.By(public.Authority) {
		return h, codec.ErrSignature
	}
	err = signed.Peek(kindHorizon, &h)
	return h, err
}

// Covers reports whether h lets go of all that o does.
func (h Horizon) Covers(o Horizon) bool { return h.Time >= o.Time && h.Floor.Covers(o.Floor) }

// Merge returns the least horizon that covers both.
func (h Horizon) Merge(o Horizon) Horizon {
	h.Time = max(h.Time, o.Time)
	for _, head := range o.Floor {
		if head.Seq > h.Floor.Of(head.Incarnation).Seq {
			h.Floor = h.Floor.With(head)
		}
	}
	return h
}

// Horizon returns how far this copy has expired, and the signed leave for it.
func (a *Archive) Horizon() (Horizon, codec.Signed) {
	h := a.horizon
	h.Log = a.Log
	return h, a.signedHorizon
}

// Expire deletes what a signed horizon allows, if it is this log's and goes
// further than the last. A copy that is short of the floor moves up to it.
func (a *Archive) Expire(signed codec.Signed) bool {
	h, err := OpenHorizon(signed, a.public)
	if err != nil || h.Log != a.Log || !h.Covers(a.horizon) || a.horizon.Covers(h) {
		return false
	}
	changes := []disk.Change{{Key: a.key(tableHorizon), Value: signed}}
	if from, to := a.plan.PeriodAt(a.horizon.Time), a.plan.PeriodAt(h.Time); to > max(from, 0) {
		changes = append(changes, disk.Change{Key: a.indexKey(0), End: a.indexKey(to)})
	}
	for _, floor := range h.Floor {
		if !a.Expired(floor) {
			changes = append(changes, a.forget(floor)...)
		}
	}
	a.disk.Write(changes...)
	a.horizon, a.signedHorizon = h, signed
	return true
}
