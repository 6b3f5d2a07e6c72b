package report

import (
	"encoding/binary"
	"math/bits"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

const (
	// RollNames is how many sensors one Roll has room for.
	RollNames = 8 * rollBits
	// RollSize is the length of a Roll. Three fit in a frame.
	RollSize = rollTagAt + rollTagSize

	rollBitsAt, rollBits   = 7, 26
	rollTagAt, rollTagSize = rollBitsAt + rollBits, 4
	// A roll is dated in steps of rollTick, of which it has the low 8 bits.
	rollTick = 4 * time.Second
)

// Roll names the sensors of one Page whose beacons have been heard in the last period. In an outage it travels along the
// levee, and each relay near the page adds its own neighbours. It has the page (24 bits), the last of those relays (24),
// the date (8), a bit for each sensor, and that relay's tag (32). Storage passes it on unread.
type Roll [RollSize]byte

// Page is a run of RollNames among the Members of one subregion.
type Page struct{ Home, Part int }

// PageOf returns an existing sensor's page, and its place there.
func PageOf(plan *roster.Plan, id roster.SensorID) (_ Page, place int) {
	home, member := plan.Home(id)
	return Page{home, member / RollNames}, member % RollNames
}

// NewRoll returns one that names nobody.
func NewRoll(p Page) (r Roll) {
	binary.BigEndian.PutUint16(r[:], uint16(p.Home))
	r[2] = byte(p.Part)
	return r
}

// Page need not exist in the plan.
func (r *Roll) Page() Page { return Page{int(binary.BigEndian.Uint16(r[:])), int(r[2])} }

// Names reports whether the sensor at a place in the page has been heard.
func (r *Roll) Names(place int) bool { return r[rollBitsAt+place/8]>>(place%8)&1 != 0 }

// Add names a sensor. The roll must then be sealed again.
func (r *Roll) Add(place int) { r[rollBitsAt+place/8] |= 1 << (place % 8) }

// Join adds all that another roll of the same page names.
func (r *Roll) Join(other *Roll) {
	for i := rollBitsAt; i < rollTagAt; i++ {
		r[i] |= other[i]
	}
}

// Adds returns how many sensors it names that another roll of the same page does not.
func (r *Roll) Adds(to *Roll) (names int) {
	for i := rollBitsAt; i < rollTagAt; i++ {
		names += bits.OnesCount8(r[i] &^ to[i])
	}
	return names
}

// Sealer returns the sensor that is said to have sealed it, which need not exist.
func (r *Roll) Sealer() roster.SensorID {
	in := reader{rest: r[3:]}
	return roster.SensorID(in.uint(3))
}

// Seal dates the roll, and tags it with a sensor's own key.
func (r *Roll) Seal(plan *roster.Plan, now roster.Time, by roster.SensorID, key *keys.MAC) {
	tick := int64(now.Sub(plan.Start) / rollTick)
	_ = append(appendUint24(r[:3], uint32(by)), byte(tick))
	binary.BigEndian.PutUint32(r[rollTagAt:], r.tag(tick, key))
}

// tag covers the whole date, so no roll can be replayed.
func (r *Roll) tag(tick int64, key *keys.MAC) uint32 {
	return uint32(key.Tag(keys.ForRoll, binary.BigEndian.AppendUint64(r[:rollTagAt:rollTagAt], uint64(tick))))
}

// Possible reports whether the page exists, and its sealer is a sensor that can have been near it.
func (r *Roll) Possible(plan *roster.Plan) bool {
	home := r.Page().Home
	if home >= plan.Subregions() || !plan.Exists(r.Sealer()) {
		return false
	}
	near, territory := plan.Around(home), plan.Territory(r.Sealer())
	return territory.First <= near.Last && near.First <= territory.Last
}

// Open returns when the roll was sealed, taking the date that is nearest to now, and reports whether the tag is the sealer's.
func (r *Roll) Open(plan *roster.Plan, now roster.Time, sealers *keys.MAC) (sealed roster.Time, genuine bool) {
	tick := int64(now.Sub(plan.Start) / rollTick)
	tick += int64(int8(r[rollBitsAt-1] - byte(tick)))
	return plan.Start.Add(time.Duration(tick) * rollTick), binary.BigEndian.Uint32(r[rollTagAt:]) == r.tag(tick, sealers)
}
