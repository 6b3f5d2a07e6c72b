// Package packed is the form that carries an answer's label and lists from a shard to a gateway of the same release. It is never stored.
// It has none of Arrow's fixed cost, and takes a quarter of its bytes.
package packed

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"unique"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/platform/piecewise"
)

// finest is the parts of a km to which places are usually rounded.
const finest = 10_000

var errNotPacked = errors.New("the reply is not a packed answer")

// AppendAnswer appends an answer's watermark, label and lists.
func AppendAnswer(buf []byte, a *api.Answer) []byte {
	p := packer{buf: buf}
	p.answer(a)
	return p.buf
}

// ReadAnswer replaces the watermark, the label and the lists of a, and reuses their room. It returns what follows them.
func ReadAnswer(packed []byte, a *api.Answer) (rest []byte, _ error) {
	p := packer{buf: packed, reads: true}
	if p.answer(a); p.broken {
		return nil, errNotPacked
	}
	return p.buf[p.at:], nil
}

// packer appends to buf, or reads from it. Both take the same walk, so they cannot disagree.
type packer struct {
	buf           []byte
	reads, broken bool
	// at is how much has been read.
	at int
	// texts are those that have been given in full.
	texts []string
	// numbers and bands are room for those that entries point to, so that they need no allocation each.
	numbers []float64
	bands   []api.Band
}

// takeOne returns the next item of some room, which it renews as needed.
func takeOne[T any](room *[]T) *T {
	const atOnce = 32
	if len(*room) == 0 {
		*room = make([]T, atOnce)
	}
	item := &(*room)[0]
	*room = (*room)[1:]
	return item
}

func (p *packer) answer(a *api.Answer) {
	packStep(p, &a.Watermark, 0)
	packList(p, &a.Readings, func(r, last *api.Reading) {
		packStep(p, &r.Sensor, last.Sensor)
		packStep(p, &r.Subregion, last.Subregion)
		packStep(p, &r.Time, last.Time)
		p.decimal(&r.Value, 10)
		p.decimal(&r.KM, finest)
	})
	packText(p, &a.Label)
	packList(p, &a.Subregions, func(part, last *api.Part) {
		packStep(p, &part.Subregion, last.Subregion)
		packStep(p, &part.Started, last.Started)
		packText(p, &part.Label)
		packText(p, &part.Reason)
		p.counts(&part.Expected, &part.Delivered, &part.WitnessedOnly, &part.Silent, &part.OutOfRange, &part.Retired)
	})
	p.texts = p.texts[:0] // in an outage each part has a reason of its own, and those would leave no place for the gaps'
	packListIn(p, &a.Gaps, excerpt.GrowGaps, p.gap)
	packList(p, &a.Pending, func(e, last *api.Pending) {
		packStep(p, &e.Sensor, last.Sensor)
		packStep(p, &e.Subregion, last.Subregion)
		packStep(p, &e.Time, last.Time)
		p.optional(&e.Band[0], &e.Band[1], &e.KM)
	})
	packList(p, &a.Counted, func(c, last *api.Counted) {
		packStep(p, &c.Sensor, last.Sensor)
		packStep(p, &c.From, last.From)
		packStep(p, &c.To, c.From)
		p.flags(&c.Missing, &c.OutOfRange, &c.Heard, &c.Again)
	})
	packList(p, &a.Tallies, func(t, last *api.Tally) {
		packStep(p, &t.Subregion, last.Subregion)
		packStep(p, &t.Readings, 0)
		packStep(p, &t.Newest, last.Newest)
		p.decimal(&t.Lowest, 10)
		p.decimal(&t.Highest, 10)
	})
	p.unlisted(&a.Unlisted)
	packList(p, &a.Latest, func(found, _ *[]byte) {
		if b := p.bytes(*found); p.reads {
			*found = slices.Clone(b)
		}
	})
	packList(p, &a.Sheets, p.sheet)
	packList(p, &a.GapSheets, p.sheet)
}

func (p *packer) sheet(sheet, _ *unique.Handle[string]) {
	if p.reads {
		*sheet = unique.Make(string(p.bytes(nil)))
	} else {
		p.length(len(sheet.Value()))
		p.buf = append(p.buf, sheet.Value()...)
	}
}

func (p *packer) unlisted(u *api.Unlisted) {
	packList(p, &u.Parts, func(n, last *api.PartEntries) {
		packStep(p, &n.Subregion, last.Subregion)
		p.counts(&n.Gaps, &n.Banded, &n.Recovered, &n.Pending)
	})
	t := &u.Totals
	p.counts(&t.Expected, &t.Delivered, &t.WitnessedOnly, &t.Silent, &t.OutOfRange)
	packList(p, &u.Sheeted, func(part, last *api.SheetedPart) {
		packStep(p, &part.Subregion, last.Subregion)
		packStep(p, &part.From, last.From)
		packStep(p, &part.SilentFrom, part.From)
		packStep(p, &part.To, last.To)
		p.counts(&part.LowestBand, &part.HighestBand, &part.Gaps, &part.Carried)
	})
	packStep(p, &u.Newest, 0)
}

func (p *packer) counts(all ...*int) {
	for _, count := range all {
		packStep(p, count, 0)
	}
}

func (p *packer) gap(g, last *api.Gap) {
	packStep(p, &g.Sensor, last.Sensor)
	packStep(p, &g.Subregion, last.Subregion)
	packStep(p, &g.From, last.From)
	packStep(p, &g.To, g.From)
	packStep(p, &g.Witnesses, 0)
	packText(p, &g.Cause)
	packText(p, &g.Reason)
	p.optional(&g.KM, &g.Value)
	banded := g.Band != nil
	if p.flags(&banded, &g.Recovered, &g.OutOfRange); banded {
		if p.reads {
			g.Band = takeOne(&p.bands)
		}
		p.optional(&g.Band[0], &g.Band[1])
	}
}

// number writes n, or reads a number instead. It returns either.
func (p *packer) number(n int64) int64 {
	if !p.reads {
		p.buf = binary.AppendVarint(p.buf, n)
		return n
	}
	if len(p.buf)-p.at >= 4 { // nearly all are shorter, and a loop over their bytes would often be mispredicted
		word := binary.LittleEndian.Uint32(p.buf[p.at:])
		if ends := ^word & 0x80808080; ends != 0 {
			p.at += bits.TrailingZeros32(ends)/8 + 1
			word &= ends ^ (ends - 1)
			word = word&0x7f | word>>1&0x3f80 | word>>2&0x1fc000 | word>>3&0xfe00000
			return int64(word>>1) ^ -int64(word&1)
		}
	}
	n, size := binary.Varint(p.buf[p.at:])
	p.at, p.broken = p.at+max(0, size), p.broken || size <= 0
	return n
}

// length is number for a count of things that take a byte or more each.
func (p *packer) length(n int) int {
	if n = int(p.number(int64(n))); p.reads && (n < 0 || n > len(p.buf)-p.at) {
		p.broken = true
		return 0
	}
	return n
}

// packStep packs a number by its distance from another.
func packStep[T ~int | ~int64](p *packer, n *T, from T) {
	if step := p.number(int64(*n - from)); p.reads {
		*n = from + T(step)
	}
}

func packList[T any](p *packer, list *[]T, each func(item, last *T)) {
	packListIn(p, list, piecewise.Grow, each)
}

// packListIn is packList for a list that gets its room from grow.
func packListIn[T any](p *packer, list *[]T, grow func([]T, int) []T, each func(item, last *T)) {
	if n := p.length(len(*list)); p.reads {
		*list = grow((*list)[:0], n)[:n]
		clear(*list)
	}
	var last *T
	for i := range *list {
		if i == 0 {
			last = new(T)
		}
		each(&(*list)[i], last)
		last = &(*list)[i]
	}
}

// bytes returns what it has written, or a part of buf.
func (p *packer) bytes(b []byte) []byte {
	if n := p.length(len(b)); p.reads {
		b, p.at = p.buf[p.at:p.at+n], p.at+n
	} else {
		p.buf = append(p.buf, b...)
	}
	return b
}

// packText gives a text by its place among the earlier ones, if it has one.
func packText[T ~string](p *packer, text *T) {
	const mostTexts = 64 // so that searching them stays cheap
	found := string(*text)
	switch i := p.number(int64(slices.Index(p.texts, found))); {
	case i < 0:
		if b := p.bytes([]byte(found)); p.reads {
			found = string(b)
		}
		if len(p.texts) < mostTexts {
			p.texts = append(p.texts, found)
		}
	case i < int64(len(p.texts)):
		found = p.texts[i]
	default:
		p.broken = true
	}
	if p.reads {
		*text = T(found)
	}
}

// decimal keeps every bit of any number, and is short for a whole number of parts of a unit.
func (p *packer) decimal(x *float64, parts float64) {
	const inexact = -1
	whole := int64(*x*parts + 0.5)
	if math.Float64bits(float64(whole)/parts) != math.Float64bits(*x) {
		whole = inexact
	}
	whole = p.number(whole)
	found := float64(whole) / parts
	if whole == inexact {
		found = math.Float64frombits(uint64(p.number(int64(math.Float64bits(*x)))))
	}
	if p.reads {
		*x = found
	}
}

func (p *packer) optional(numbers ...**float64) {
	for _, x := range numbers {
		given := *x != nil
		if p.flags(&given); given {
			if p.reads {
				*x = takeOne(&p.numbers)
			}
			p.decimal(*x, finest)
		}
	}
}

func (p *packer) flags(flags ...*bool) {
	var all int64
	for i, set := range flags {
		if *set {
			all |= 1 << i
		}
	}
	if all = p.number(all); p.reads {
		for i, set := range flags {
			*set = all&(1<<i) != 0
		}
	}
}
