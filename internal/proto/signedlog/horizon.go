package signedlog

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// Horizon is the control center's permission to forget. No node expires anything
// by its own clock. A copy obeys the union of those that it has been given, so
// one need not name every chain.
type Horizon struct {
	Log Log
	// Time is the newest reading that may be forgotten.
	Time roster.Time
	// Floor has, for each chain, the last batch that may be deleted. Any authentic reading in
	// those batches that is newer than Time is in a segment, made no later than Sealed.
	Floor  Vector
	Sealed roster.Time `cbor:",omitzero"`
	// Ahead is the latest period of any report that was let go without being sealed, because it was dated
	// too far ahead to be honest.
	Ahead roster.Period `cbor:",omitzero"`
	// Era is the one in which it was signed. Earlier releases left it out.
	Era int `cbor:",omitzero"`
	// Packs has the batches that stand for the posts below Floor. A copy that lacks one of them may lack those posts.
	Packs Vector `cbor:",omitempty"`
}

// ErrOtherEra means that a horizon was signed on the other side of a restore.
var ErrOtherEra = errors.New("the horizon is of another era")

func (h Horizon) binds(present keys.Era) bool {
	return h.Era == present.Number || h.Era == 0 && !present.Marked
}

// Sign signs the horizon with the Authority's key.
func (h Horizon) Sign(key ed25519.PrivateKey) codec.Signed { return codec.Sign(key, kindHorizon, h) }

// OpenHorizon decodes a horizon and checks that the Authority signed it, in the present era. A thief may have a former
// signer, so a control process must not take one under that on a storage node's word alone.
func OpenHorizon(signed codec.Signed, public *keys.Public) (h Horizon, err error) {
	if !public.EverSigned(signed) {
		return h, codec.ErrSignature
	}
	if err = signed.Peek(kindHorizon, &h); err == nil && !h.binds(public.Era()) {
		err = ErrOtherEra
	}
	return h, err
}

// Covers reports whether h allows the deletion of everything that o does.
func (h Horizon) Covers(o Horizon) bool { return h.Time >= o.Time && h.Floor.Covers(o.Floor) }

// Merge returns the least horizon that covers both.
func (h Horizon) Merge(o Horizon) Horizon {
	h.Time, h.Sealed, h.Ahead = max(h.Time, o.Time), max(h.Sealed, o.Sealed), max(h.Ahead, o.Ahead)
	h.Floor, h.Packs = h.Floor.raisedTo(o.Floor), h.Packs.raisedTo(o.Packs)
	return h
}

// raisedTo returns v with each chain at least as high as it is in o.
func (v Vector) raisedTo(o Vector) Vector {
	for _, head := range o {
		if head.Seq > v.Of(head.Incarnation).Seq {
			v = v.With(head)
		}
	}
	return v
}

// Horizon returns how far this copy has expired, and the signed grant for its Time.
func (a *Archive) Horizon() (Horizon, codec.Signed) {
	h := a.horizon
	h.Log = a.Log
	return h, a.signedHorizon
}

// Each chain's floor is kept with a horizon that grants it, to show to a copy
// that lacks the chain. Format 1 had one for all, under the table's own key.
func (a *Archive) horizonKey(inc Incarnation) []byte {
	return binary.BigEndian.AppendUint64(a.key(tableHorizon), uint64(inc))
}

func (a *Archive) latestHorizonKey() []byte { return append(a.key(tableHorizon), 0) }

// GrantFor returns a signed horizon that grants a chain its floor.
func (a *Archive) GrantFor(inc Incarnation) codec.Signed {
	if signed := a.disk.Get(a.horizonKey(inc)); signed != nil {
		return signed
	}
	return a.disk.Get(a.key(tableHorizon))
}

// Reminder returns a signed horizon to send to a copy that has missed some, or nil. Turn 0 gives the
// latest, which usually covers all the others. Later turns give each chain's grant in rotation, so that
// none is left out.
func (a *Archive) Reminder(turn int) codec.Signed {
	if i := turn % (len(a.horizon.Floor) + 1); i > 0 {
		return a.GrantFor(a.horizon.Floor[i-1].Incarnation)
	}
	return a.signedHorizon
}

func (a *Archive) loadHorizon() (err error) {
	a.disk.Scan(a.key(tableHorizon), disk.End(a.key(tableHorizon)), func(_, value []byte) bool {
		var h Horizon
		err = codec.Signed(value).Peek(kindHorizon, &h)
		if h.Time >= a.horizon.Time {
			a.signedHorizon = slices.Clone(value)
		}
		a.horizon = a.horizon.Merge(h)
		return err == nil
	})
	return err
}

// Grant returns the horizons that move this copy's time and some of its floors
// on. They repeat as many other floors as fit, a different few for each turn,
// for a copy that has missed an earlier horizon.
func (a *Archive) Grant(time roster.Time, moved Vector, turn int) (all []Horizon) {
	floors, held := slices.Clone(moved), a.horizon.Floor
	for i := range min(len(held), maxChains-len(moved)%maxChains) {
		if floor := held[(turn*maxChains/2+i)%len(held)]; len(moved.Tips(floor.Incarnation)) == 0 {
			floors = append(floors, floor)
		}
	}
	for more := true; more; more = len(floors) > 0 {
		count := min(len(floors), maxChains)
		all = append(all, Horizon{Log: a.Log, Time: max(time, a.horizon.Time), Floor: Ordered(floors[:count]), Sealed: a.horizon.Sealed, Ahead: a.horizon.Ahead, Packs: a.horizon.Packs})
		floors = floors[count:]
	}
	return all
}

// Expire deletes what a signed horizon allows, if it is this log's and goes
// further than the earlier ones. A copy that is short of a floor moves up to it.
func (a *Archive) Expire(signed codec.Signed) bool {
	h, err := OpenHorizon(signed, a.public)
	if err != nil || h.Log != a.Log || a.horizon.Covers(h) {
		return false
	}
	var changes []disk.Change
	if h.Time >= a.horizon.Time {
		changes, a.signedHorizon = append(changes, disk.Change{Key: a.latestHorizonKey(), Value: signed}), signed
	}
	if from, to := a.plan.PeriodAt(a.horizon.Time), a.plan.PeriodAt(h.Time); to > max(from, 0) {
		changes = append(changes, disk.Change{Key: a.indexKey(0), End: a.indexKey(to)})
	}
	for _, floor := range h.Floor {
		if !a.Expired(floor) {
			changes = append(changes, disk.Change{Key: a.horizonKey(floor.Incarnation), Value: signed})
			changes = append(changes, a.forget(floor)...)
		}
	}
	rises := !a.horizon.Floor.Covers(h.Floor)
	a.horizon = a.horizon.Merge(h)
	if rises && h.Sealed != 0 {
		changes = append(changes, a.pruneIndex()...)
	}
	if a.disk.Write(changes...); a.older != nil {
		a.older.Expire(signed)
	}
	return true
}
