package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Apply adds a stream's next event to the answer that its earlier ones add up
// to. The answer keeps the promises just after a label; between labels it only
// gains news. A part that a label does not list is Complete, and counts only its retired sensors.
//
// Its work follows the size of the answer. For a large one, use a Sum.
//
// It fails if the event does not fit what went before, and the answer is then of no use.
func (a *Answer) Apply(e Event) (err error) {
	switch {
	case e.Answer != nil:
		*a = *e.Answer
		a.Subregions, a.Gaps = slices.Clone(a.Subregions), slices.Clone(a.Gaps)
		a.Pending, a.Readings = slices.Clone(a.Pending), slices.Clone(a.Readings)
		a.Sort()
	case a.Subregions == nil:
		return errors.New("the stream did not begin with an answer")
	case e.Change != nil:
		var errs [3]error
		a.Gaps, errs[0] = edit(a.Gaps, e.Change.Gone.Gaps, e.Change.Gaps, compareGaps)
		a.Pending, errs[1] = edit(a.Pending, e.Change.Gone.Pending, e.Change.Pending, comparePending)
		a.Readings, errs[2] = edit(a.Readings, e.Change.Gone.Readings, e.Change.Readings, compareReadings)
		return errors.Join(errs[:]...)
	case e.Label != nil:
		return a.relabel(e.Label)
	}
	return nil
}

func (a *Answer) relabel(l *Labeling) error {
	a.Label, a.Watermark, a.From, a.To, a.Totals = l.Label, l.Watermark, l.From, l.To, Totals{}
	if l.Totals != nil {
		a.Totals = *l.Totals
	}
	listed := l.Subregions
	for i := range a.Subregions {
		p := &a.Subregions[i]
		started := p.Started
		*p = Part{Subregion: p.Subregion, Label: Complete, Retired: l.Retired[p.Subregion]}
		if len(listed) > 0 && listed[0].Subregion == p.Subregion {
			*p, listed = listed[0], listed[1:]
		}
		if started > l.From {
			p.Started = started
		}
	}
	if len(listed) > 0 {
		return fmt.Errorf("the label's subregion %d is out of order, or not in the answer", listed[0].Subregion)
	}
	return nil
}

// ChangeTo returns the Change that turns the answer's entries into the next
// one's. Both answers must have come from Apply, which puts entries in order.
func (a *Answer) ChangeTo(next *Answer) (c Change) {
	c.Gone.Gaps, c.Gaps = differ(a.Gaps, next.Gaps, compareGaps, sameGap)
	c.Gone.Pending, c.Pending = differ(a.Pending, next.Pending, comparePending, samePending)
	c.Gone.Readings, c.Readings = differ(a.Readings, next.Readings, compareReadings, func(a, b *Reading) bool { return *a == *b })
	return c
}

// ChangeFor returns the Change that adds the readings and pending entries that
// the answer lacks. A reading takes the place of its pending entry.
func (a *Answer) ChangeFor(news Entries) (c Change) {
	c.Readings = slices.DeleteFunc(slices.Clone(news.Readings), func(r Reading) bool {
		_, known := slices.BinarySearchFunc(a.Readings, r, compareReadings)
		return known
	})
	slices.SortFunc(c.Readings, compareReadings)
	rest := a.Pending
	for _, r := range c.Readings {
		first, _ := slices.BinarySearchFunc(rest, r, Pending.compareSlot)
		for rest = rest[first:]; len(rest) > 0 && rest[0].compareSlot(r) == 0; rest = rest[1:] {
			if rest[0].deliveredIn(c.Readings) {
				c.Gone.Pending = append(c.Gone.Pending, rest[0])
			}
		}
	}
	for _, p := range slices.SortedFunc(slices.Values(news.Pending), comparePending) {
		_, known := slices.BinarySearchFunc(a.Pending, p, comparePending)
		if !known && !p.deliveredIn(a.Readings) && !p.deliveredIn(c.Readings) {
			c.Pending = append(c.Pending, p)
		}
	}
	return c
}

// deliveredIn reports whether sorted readings have one for the entry's slot and band.
func (p *Pending) deliveredIn(readings []Reading) bool {
	lowest := Reading{Subregion: p.Subregion, Time: p.Time, Sensor: p.Sensor, Value: math.Nextafter(p.Band.low(), math.Inf(1))}
	i, _ := slices.BinarySearchFunc(readings, lowest, compareReadings)
	if i == len(readings) {
		return false
	}
	return p.compareSlot(readings[i]) == 0 && p.Band.Holds(readings[i].Value)
}

func (p Pending) compareSlot(r Reading) int {
	return cmp.Or(p.Subregion-r.Subregion, cmp.Compare(p.Time, r.Time), p.Sensor-r.Sensor)
}

// Holds reports whether a value lies in the band.
func (b Band) Holds(value float64) bool {
	return (b[0] == nil || value > *b[0]) && (b[1] == nil || value <= *b[1])
}

// Answers promise only the order of subregion and time. These orders refine
// that until no two entries of one answer are equal.

// Sort puts the entries in the order in which Apply keeps them.
func (a *Answer) Sort() {
	slices.SortFunc(a.Gaps, compareGaps)
	slices.SortFunc(a.Pending, comparePending)
	slices.SortFunc(a.Readings, compareReadings)
}

// Compare orders readings as Apply keeps them: by subregion, time, sensor, value and place.
func (r Reading) Compare(o Reading) int { return compareReadings(r, o) }

func compareReadings(a, b Reading) int {
	switch {
	case a.Subregion != b.Subregion:
		return a.Subregion - b.Subregion
	case a.Time != b.Time:
		return cmp.Compare(a.Time, b.Time)
	}
	// A captured sensor can give one slot two versions that differ only in their place.
	return cmp.Or(a.Sensor-b.Sensor, cmp.Compare(a.Value, b.Value), cmp.Compare(a.KM, b.KM))
}

func comparePending(a, b Pending) int {
	return cmp.Or(a.Subregion-b.Subregion, cmp.Compare(a.Time, b.Time), a.Sensor-b.Sensor, cmp.Compare(a.Band.low(), b.Band.low()))
}

func compareGaps(a, b Gap) int {
	if order := cmp.Or(a.Subregion-b.Subregion, cmp.Compare(a.From, b.From), a.Sensor-b.Sensor); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Band.low(), b.Band.low()), cmp.Compare(orLowest(a.Value), orLowest(b.Value)))
}

func (b *Band) low() float64 {
	if b == nil {
		return math.NaN() // sorts before every number
	}
	return orLowest(b[0])
}

func orLowest(x *float64) float64 {
	if x == nil {
		return math.Inf(-1)
	}
	return *x
}

func sameGap(a, b *Gap) bool {
	plain := func(g Gap) Gap {
		g.Band, g.KM, g.Value = nil, nil, nil
		return g
	}
	return plain(*a) == plain(*b) && sameBand(a.Band, b.Band) && sameNumber(a.KM, b.KM) && sameNumber(a.Value, b.Value)
}

func samePending(a, b *Pending) bool {
	return a.Sensor == b.Sensor && a.Subregion == b.Subregion && a.Time == b.Time && sameBand(&a.Band, &b.Band) && sameNumber(a.KM, b.KM)
}

func sameBand(a, b *Band) bool {
	return a == b || a != nil && b != nil && sameNumber(a[0], b[0]) && sameNumber(a[1], b[1])
}

func sameNumber(a, b *float64) bool { return a == b || a != nil && b != nil && *a == *b }

// differ returns the entries that only the first, and only the second, of two sorted lists has.
func differ[T any](before, after []T, compare func(a, b T) int, same func(a, b *T) bool) (gone, added []T) {
	for len(before) > 0 && len(after) > 0 {
		if same(&before[0], &after[0]) {
			before, after = before[1:], after[1:]
			continue
		}
		switch order := compare(before[0], after[0]); {
		case order < 0:
			gone, before = append(gone, before[0]), before[1:]
		case order > 0:
			added, after = append(added, after[0]), after[1:]
		default:
			gone, added, before, after = append(gone, before[0]), append(added, after[0]), before[1:], after[1:]
		}
	}
	return append(gone, before...), append(added, after...)
}

// edit removes and then inserts entries in place. All three lists are sorted,
// so each entry that stays is moved at most twice.
func edit[T any](list, gone, added []T, compare func(a, b T) int) ([]T, error) {
	kept, next := 0, 0
	for _, entry := range gone {
		i, found := slices.BinarySearchFunc(list[next:], entry, compare)
		if !found {
			return list, fmt.Errorf("%+v is gone, but did not stand", entry)
		}
		kept += copy(list[kept:], list[next:next+i])
		next += i + 1
	}
	list = slices.Delete(list, kept, next)

	end := len(list)
	list = append(list, added...)
	for n, entry := range slices.Backward(added) {
		i, found := slices.BinarySearchFunc(list[:end], entry, compare)
		if found || n > 0 && compare(added[n-1], entry) >= 0 {
			return list, fmt.Errorf("%+v is new, but stands already or is out of order", entry)
		}
		copy(list[i+n+1:], list[i:end])
		list[i+n], end = entry, i
	}
	return list, nil
}
