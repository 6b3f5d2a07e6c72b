package report

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// aggregate is witness records under one tag, the XOR of their origins' tags.
// Its members are a bitmap over the roster, sent as the gaps between set bits,
// so it needs no neighbour table and cannot name a sensor twice. That matters:
// a claim listed twice would cancel its own tag, and so need none.
type aggregate struct {
	// members ascend strictly by sensor. Each is for its sensor's latest slot
	// at the time of the carrier's, so no period is sent.
	members []Claim
	tag     keys.Tag
}

// Widths in bits.
const (
	countBits     = 5
	orderBits     = 4
	bandBits      = 5
	subregionBits = 3

	maxMembers = 1 << countBits
	// The first member lies up to a few subregions' worth of ids from the carrier.
	firstOrder = 3
)

// Aggregate adds a record without its own tag, for the report with the given
// header, and reports whether the format has room for it. One bad tag spoils
// every record added this way.
func (b *Block) Aggregate(plan *roster.Plan, carrier *Header, d Digest) bool {
	a := &b.aggregate
	i, taken := slices.BinarySearchFunc(a.members, d.Sensor, func(c Claim, id roster.SensorID) int { return cmp.Compare(c.Sensor, id) })
	if taken || len(a.members) == maxMembers || !CanCarry(carrier.Subregion, d.Claim) ||
		d.Period != plan.LastDue(d.Sensor, plan.TimeOf(carrier.Slot)) {
		return false
	}
	if a.members == nil {
		a.members = make([]Claim, 0, plan.Witnesses*3/2)
	}
	a.members, a.tag = slices.Insert(a.members, i, d.Claim), a.tag^d.Tag
	return true
}

func (a *aggregate) authentic(plan *roster.Plan, ring *keys.Ring) bool {
	rest := a.tag
	for _, c := range a.members {
		if !c.Possible(plan) {
			return false
		}
		rest ^= c.Digest(ring.For(c.Sensor)).Tag
	}
	return rest == 0
}

func (a *aggregate) append(out []byte, carrier *Header) []byte {
	first, last := a.members[0].Sensor, a.members[len(a.members)-1].Sensor
	// The code's order follows the mean gap, which grows with the roster's density.
	order := min(1<<orderBits-1, bits.Len(uint(last-first)/uint(max(1, len(a.members)-1))*2/3))
	border := slices.ContainsFunc(a.members, func(c Claim) bool { return c.Subregion != carrier.Subregion })

	w := bitWriter{out: out}
	w.write(uint64(len(a.members)-1), countBits)
	w.write(uint64(order), orderBits)
	w.write(uint64(flag(1, border)), 1)
	for i, c := range a.members {
		if i == 0 {
			w.golomb(zigzag(int64(first)-int64(carrier.Sensor)), order+firstOrder)
		} else {
			w.golomb(uint64(c.Sensor-a.members[i-1].Sensor-1), order)
		}
		w.write(uint64(c.Band), bandBits)
		if border {
			w.write(uint64(c.Subregion-carrier.Subregion-minSubregionStep), subregionBits)
		}
	}
	return binary.BigEndian.AppendUint64(w.out, uint64(a.tag))
}

func (a *aggregate) parse(in *reader, plan *roster.Plan, carrier *Header) {
	r := bitReader{in: in}
	a.members = make([]Claim, r.read(countBits)+1)
	order, border := int(r.read(orderBits)), r.read(1) == 1
	taken, id := plan.TimeOf(carrier.Slot), int64(carrier.Sensor)
	for i := range a.members {
		if i == 0 {
			id += unzigzag(r.golomb(order + firstOrder))
		} else {
			id += int64(r.golomb(order)) + 1
		}
		if id < 0 || id >= roster.MaxSensors {
			in.bad = true
			return
		}
		c := &a.members[i]
		c.Sensor = roster.SensorID(id)
		c.Period, c.Band, c.Subregion = plan.LastDue(c.Sensor, taken), roster.Band(r.read(bandBits)), carrier.Subregion
		if border {
			c.Subregion += int(r.read(subregionBits)) + minSubregionStep
		}
	}
	a.tag = keys.Tag(in.uint(keys.TagSize))
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
