package danger

import (
	"iter"
)

// cells is how many positions along a subregion a report can give.
const cells = 256

// count counts readings: all, those that are beyond a limit, those that may be, and those that carried ones are among.
type count struct{ heard, beyond, maybe, among int32 }

func (c count) plus(o count) count {
	return count{c.heard + o.heard, c.beyond + o.beyond, c.maybe + o.maybe, c.among + o.among}
}

func (c count) times(n int32) count {
	return count{n * c.heard, n * c.beyond, n * c.maybe, n * c.among}
}

func (c count) minus(o count) count { return c.plus(o.times(-1)) }

// all returns how many readings there were, heard or not.
func (c count) all() int32 { return c.heard + max(0, c.among) }

func (r *Rule) countOf(reading *Reading) count {
	c := count{heard: 1, among: reading.Among}
	if r.beyond.Overlaps(reading.Value) {
		c.maybe = 1
	}
	if r.isBeyond(reading) {
		c.beyond = 1
	}
	return c
}

// isBeyond reports whether all of a reading's band is beyond the limit. For a rise that is always so.
func (r *Rule) isBeyond(reading *Reading) bool {
	return r.beyond.Min <= reading.Value.Min && reading.Value.Max <= r.beyond.Max
}

func (r *Rule) count(readings []Reading) (all count) {
	for i := range readings {
		all = all.plus(r.countOf(&readings[i]))
	}
	return all
}

// counts is the count of some readings, and how it divides among the cells. Only the total says how many others they are among.
type counts struct {
	total, unplaced count
	placed          [cells]count
}

func (c *counts) add(reading *Reading, sign, beyond, maybe int32) {
	here := &c.unplaced
	if reading.Placed {
		here = &c.placed[reading.X]
	}
	here.heard, here.beyond, here.maybe = here.heard+sign, here.beyond+beyond, here.maybe+maybe
	all := &c.total
	all.heard, all.beyond, all.maybe = all.heard+sign, all.beyond+beyond, all.maybe+maybe
}

// Tally counts the readings of one subregion and window against one limit. It is all that
// a rule needs to be judged, so that costs the same however many readings there are.
type Tally struct {
	counts
	// carried counts again those of them that were carried, and strays says how many of those are Stray.
	carried counts
	strays  int32
	// readings are for a rise, which is fitted to them.
	readings []Reading
}

// tally counts a window afresh. Tallies keeps such counts running.
func (r *Rule) tally(readings []Reading) *Tally {
	t := &Tally{readings: readings}
	t.add(r, readings, +1)
	return t
}

// add counts some readings in, or for a sign of -1 out.
func (t *Tally) add(r *Rule, readings []Reading, sign int32) {
	for i := range readings {
		reading := &readings[i]
		one := r.countOf(reading)
		t.counts.add(reading, sign, sign*one.beyond, sign*one.maybe)
		if !reading.Carried {
			continue
		}
		t.carried.add(reading, sign, sign*one.beyond, sign*one.maybe)
		if t.total.among += sign * reading.Among; reading.Stray {
			t.strays += sign
		}
	}
}

// logged returns the tally without the readings that were carried.
func (t *Tally) logged() *Tally {
	logged := &Tally{counts: t.counts}
	logged.total, logged.unplaced = t.total.minus(t.carried.total), t.unplaced.minus(t.carried.unplaced)
	logged.total.among = 0
	for x, carried := range &t.carried.placed {
		logged.placed[x] = t.placed[x].minus(carried)
	}
	return logged
}

func (t *Tally) hasCarried() bool { return t.carried.total.heard > 0 }

// loose counts the carried readings that are beyond the limit and have no place.
func (t *Tally) loose() int32 { return t.carried.unplaced.beyond }

// cell returns the count of one. Those that nobody has heard are taken to fill the
// subregion evenly. A cell may have more than its share, and so be among fewer than none.
func (t *Tally) cell(x int) count {
	here := t.placed[x]
	if t.hasCarried() {
		all := int(t.total.all())
		here.among = int32((x+1)*all/cells-x*all/cells) - here.heard
	}
	return here
}

// mostBeyond returns the most readings beyond the limit that can lie in one length which the rule judges on its own.
func (r *Rule) mostBeyond(t *Tally) int32 {
	if r.cells == cells {
		return t.total.beyond
	}
	var here, most int32
	for x := range cells {
		if here += t.placed[x].beyond; x >= r.cells {
			here -= t.placed[x-r.cells].beyond
		}
		most = max(most, here)
	}
	return most + t.unplaced.beyond
}

// anywhere reports whether a test holds for some length that the rule judges on
// its own. The test is also given the readings that may or may not lie there.
func (r *Rule) anywhere(t *Tally, test func(here, unplaced count) bool) bool {
	for range r.lengthsWhere(t, test) {
		return true
	}
	return false
}

// lengthsWhere yields the last cell of each such length.
func (r *Rule) lengthsWhere(t *Tally, test func(here, unplaced count) bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		if r.cells == cells {
			if test(t.total, count{}) {
				yield(cells - 1)
			}
			return
		}
		var here count
		for x := range cells {
			here = here.plus(t.cell(x))
			if x >= r.cells {
				here = here.minus(t.cell(x - r.cells))
			}
			if x >= r.cells-1 && test(here, t.unplaced) && !yield(x) {
				return
			}
		}
	}
}
