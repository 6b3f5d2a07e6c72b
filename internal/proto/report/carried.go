package report

import (
	"encoding/binary"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// CarriedSize is the length of a Carried.
const CarriedSize = 6 + keys.TagSize

// Carried is an alarming reading's digest as it travels along the levee. It has the sensor (24 bits), the low
// bits of the period (12), the band (5), the subregion as a step from the sensor's first (6), the mark of a
// standby (1), and the tag. Storage passes it on unread, so a wrong clock there cannot spoil it.
type Carried [CarriedSize]byte

const carriedPeriods = 1 << 12

// MaxCarriedAge is how many periods old a digest may be as it boards. That leaves it time for the longest journey, before it would be dated ahead.
const MaxCarriedAge = carriedPeriods/2 - 256

// Carried packs a digest that the roster allows.
func (d Digest) Carried(plan *roster.Plan) (c Carried) {
	home, _ := plan.Home(d.Sensor)
	fields := uint32(d.Period%carriedPeriods)<<12 | uint32(d.Band)<<7 | uint32(d.Subregion-home+roster.MaxReach)<<1
	binary.BigEndian.AppendUint64(appendUint24(appendUint24(c[:0], uint32(d.Sensor)), fields), uint64(d.Tag))
	return c
}

// Digest unpacks it, taking the period that is nearest to now. It reports false unless that is
// an alarming reading which the roster allows. The tag is not checked.
func (c Carried) Digest(plan *roster.Plan, now roster.Time) (d Digest, ok bool) {
	in := reader{rest: c[:]}
	d.Sensor = roster.SensorID(in.uint(3))
	if !plan.Exists(d.Sensor) {
		return d, false
	}
	home, _ := plan.Home(d.Sensor)
	fields, latest := in.uint(3), plan.PeriodAt(now)+carriedPeriods/2
	d.Period = latest - (latest-roster.Period(fields>>12))&(carriedPeriods-1)
	d.Band, d.Subregion = roster.Band(fields>>7&31), home+int(fields>>1&63)-roster.MaxReach
	d.Tag = keys.Tag(in.uint(keys.TagSize))
	return d, d.Possible(plan) && plan.Scale(d.Sensor).Alarming(d.Band)
}

// Sensor returns the digest's origin, which need not exist.
func (c Carried) Sensor() roster.SensorID {
	in := reader{rest: c[:]}
	return roster.SensorID(in.uint(3))
}

// Standby reports whether it goes only where there is room.
func (c Carried) Standby() bool { return c[5]&1 != 0 }

// Marked returns it with the mark of a standby set or cleared.
func (c Carried) Marked(standby bool) Carried {
	c[5] = c[5]&^1 | flag(1, standby)
	return c
}

// Repeats tells which digests have come lately. It remembers between one and two times
// its Size of them, so junk can cause repeats but cannot keep a digest out.
type Repeats struct {
	Size          int
	recent, older map[Carried]bool
}

// Has reports whether a digest has been noted.
func (r *Repeats) Has(c Carried) bool { return r.recent[c.Marked(false)] || r.older[c.Marked(false)] }

// Forget lets every digest come anew.
func (r *Repeats) Forget() { r.recent, r.older = nil, nil }

// Note remembers a digest.
func (r *Repeats) Note(c Carried) {
	if r.recent == nil || len(r.recent) >= r.Size {
		r.recent, r.older = map[Carried]bool{}, r.recent
	}
	r.recent[c.Marked(false)] = true
}
