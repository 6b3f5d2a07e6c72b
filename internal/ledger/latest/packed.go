package latest

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// places are packed by hand, since every query decodes all of a shard's, and reflection took a fifth of its time.
type places []Place

// MarshalBinary packs the places.
func (all places) MarshalBinary() ([]byte, error) {
	const usualBytes = 96
	p := packer{buf: make([]byte, 0, usualBytes*len(all))}
	p.places(&all)
	return p.buf, nil
}

// UnmarshalBinary unpacks the places.
func (all *places) UnmarshalBinary(b []byte) error {
	p := packer{buf: b, reads: true}
	if p.places(all); p.broken || len(p.buf) > 0 {
		return errors.New("the places are damaged")
	}
	return nil
}

// packer appends to buf, or reads from its front. Both take the same walk, so they cannot disagree.
type packer struct {
	buf           []byte
	reads, broken bool
}

func (p *packer) places(all *places) {
	packList(p, (*[]Place)(all), func(place *Place) {
		packNumber(p, &place.Subregion)
		packNumber(p, &place.First)
		packNumber(p, &place.Last)
		c := &place.Census
		for _, count := range [...]*int{&c.Reporting, &c.Over, &c.Silent, &c.Retired, &c.Revoked, &c.Unlocated, &place.UnlocatedOver} {
			packNumber(p, count)
		}
		for _, t := range [...]*tally{&place.Reporting, &place.Chosen, &place.Silent} {
			packNumber(p, &t.Count)
			packNumber(p, &t.Sum)
			packNumber(p, &t.Highest)
			packNumber(p, &t.Newest)
		}
		packList(p, &place.Words, func(w *word) {
			packNumber(p, &w.Taken)
			packNumber(p, &w.Value)
			if silent := p.flag(w.Silent); p.reads {
				w.Silent = silent
			}
		})
		if p.flag(place.Rate != nil) {
			if p.reads {
				place.Rate = new(api.Rate)
			}
			p.rate(place.Rate)
		}
	})
}

var directions = []api.Direction{api.Unclear, api.Steady, api.Rising, api.Falling}

func (p *packer) rate(r *api.Rate) {
	direction := p.number(int64(slices.Index(directions, r.Direction)))
	perMinute, margin := p.number(int64(math.Float64bits(r.PerMinute))), p.number(int64(math.Float64bits(r.Margin)))
	if p.reads {
		r.Direction = directions[uint64(direction)%uint64(len(directions))]
		r.PerMinute, r.Margin = math.Float64frombits(uint64(perMinute)), math.Float64frombits(uint64(margin))
	}
	packNumber(p, &r.From)
	packNumber(p, &r.To)
	packNumber(p, &r.Readings)
}

// number writes n, or reads a number instead. It returns either.
func (p *packer) number(n int64) int64 {
	if !p.reads {
		p.buf = binary.AppendVarint(p.buf, n)
		return n
	}
	n, size := binary.Varint(p.buf)
	p.buf, p.broken = p.buf[max(0, size):], p.broken || size <= 0
	return n
}

func (p *packer) flag(set bool) bool {
	if set {
		return p.number(1) != 0
	}
	return p.number(0) != 0
}

// packNumber changes nothing while it writes, since other queries may be reading the same memory.
func packNumber[T ~int | ~int64 | uint8 | roster.Value](p *packer, n *T) {
	if found := p.number(int64(*n)); p.reads {
		*n = T(found)
	}
}

func packList[T any](p *packer, list *[]T, each func(*T)) {
	switch n := p.number(int64(len(*list))); {
	case !p.reads || n == 0:
	case n < 0 || n > int64(len(p.buf)): // an item takes a byte or more
		p.broken = true
	default:
		*list = make([]T, n)
	}
	for i := range *list {
		each(&(*list)[i])
	}
}
