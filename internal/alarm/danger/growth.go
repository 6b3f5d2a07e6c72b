package danger

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// While an alarm stands, one reading asks too, if it is half as far again as the limit and no ask has shown the like.
// A captured sensor can claim any value, so an ask's highest readings alone do not speak for the others.

const (
	// leaders is how many of the highest sensors are held against those of an ask, rank by rank.
	leaders = 4
	// risenRest is how long an ask about one sensor's rise stands for others to about that size.
	// Sensors that walk into the lesser of two boils rise just so, for as long as it lasts.
	risenRest = 30 * time.Minute
	// surgePeriods is for how many periods around an ask a sensor's rise can be a part of that, since sensors report in turn.
	surgePeriods = 2
	// growthEvery is how far apart the past windows are that are tried for growth. Each reading is in several.
	growthEvery = defaultOver / 4
)

// Mark is a sensor's furthest reading. It is a stored format.
type Mark struct {
	_      struct{} `cbor:",toarray"`
	Sensor roster.SensorID
	Value  roster.Value
}

// limit returns the value from which growth is measured. A rise has none, and takes the alarm limit.
func (r *Rule) limit() roster.Value {
	if limit := cmp.Or(r.Above, r.Below); limit != nil {
		return roster.ValueOf(*limit)
	}
	return r.normal.Max
}

// size is a value that is beyond the limit. A low one is mirrored in the limit, so that further is always larger.
func (a *Ask) size(v roster.Value) int {
	if a.Rule.Below != nil {
		return 2*int(a.Limit) - int(v)
	}
	return int(v)
}

// margin is half of a size, and 3 kPa or percent at least.
func margin(size int) int { return max(30, size/2) }

func grown(size, before int) bool { return size >= before+margin(before) }

func alike(a, b int) bool { return !grown(a, b) && !grown(b, a) }

func (a *Ask) markFor(h *Reading) Mark {
	return Mark{Sensor: h.Sensor, Value: certain(h, a.Rule.Below != nil)}
}

// marksOf returns what an ask keeps of some readings.
func (a *Ask) marksOf(readings []Reading) (marks []Mark) {
	for i := range readings {
		if m := a.markFor(&readings[i]); a.size(m.Value) > int(a.Limit) {
			marks = append(marks, m)
		}
	}
	slices.SortFunc(marks, func(x, y Mark) int {
		return cmp.Or(cmp.Compare(a.size(y.Value), a.size(x.Value)), cmp.Compare(x.Sensor, y.Sensor))
	})
	seen := map[roster.SensorID]bool{}
	return slices.DeleteFunc(marks, func(m Mark) bool {
		again := seen[m.Sensor]
		seen[m.Sensor] = true
		return again
	})
}

func (a *Ask) markOf(sensor roster.SensorID) (rank int) {
	return slices.IndexFunc(a.Marks, func(m Mark) bool { return m.Sensor == sensor })
}

// growth is how a reading goes beyond what an ask has shown.
type growth int

const (
	none growth = iota
	// risen says that its own sensor has risen by half, and outranks that it ranks half as high again as the one in its place did.
	risen
	outranks
	// unlike says that the ask showed no value within a half of it.
	unlike
)

// growthOver holds the mark of one rank against an earlier ask, by the limit of this one. Their times are so far apart.
// elsewhere reports whether the earlier one showed that size only for other places, and inPlace whether the sensor has risen where it stood.
func (a *Ask) growthOver(earlier *Ask, marks []Mark, rank int, apart time.Duration, elsewhere, inPlace func() bool) growth {
	size := a.size(marks[rank].Value)
	was := func(rank int) int {
		if rank < 0 || rank >= len(earlier.Marks) {
			return int(a.Limit)
		}
		return max(int(a.Limit), a.size(earlier.Marks[rank].Value))
	}
	switch {
	case !slices.ContainsFunc(earlier.Marks, func(m Mark) bool { return alike(size, a.size(m.Value)) }):
		return unlike
	case earlier.Grown != 0 && alike(size, earlier.Grown) && apart < defaultOver: // one surge reaches sensor after sensor
		return none
	case rank < leaders && grown(size, was(rank)):
		return outranks
	case !grown(size, was(earlier.markOf(marks[rank].Sensor))):
		return none
	case inPlace(): // what follows excuses only sensors that walk
		return risen
	case earlier.Risen && alike(size, earlier.Grown) && apart < risenRest:
		return none
	// Sensors rise as they walk into the very boil that was shown. One sensor's word is not enough to say that it was.
	case alike(size, was(0)) && alike(size, was(1)) && !elsewhere():
		return none
	}
	return risen
}

// heights returns the readings by which growth is measured at some time.
func (t *trial) heights(end roster.Time) []Reading {
	all, known := t.heightsAt[end]
	if known {
		return all
	}
	all = t.uncounted(0, end.Add(-t.memory), end)
	if t.Beyond != nil {
		own := len(all)
		all = append(slices.Clip(all), t.Beyond(end.Add(-t.memory), end)...)
		for i := own; i < len(all); i++ {
			all[i].Placed = false // its cell is the neighbour's
		}
	}
	t.heightsAt[end] = all
	return all
}

// grown returns an ask if the danger stands at some time, and has a reading that every ask of its
// spell or window falls short of. A rise's spell is over long before its water has gone, so there any ask counts.
func (t *trial) grown(end roster.Time) *Ask {
	ask := &Ask{Rule: t.Threshold, Limit: t.limit()}
	high := t.farBeyond(ask, end)
	if len(high) == 0 {
		return nil
	}
	met := t.metAt(end, t.AtLeast)
	if ask.Unmet = !met; !met && !t.stood(end) {
		return nil
	}
	places := map[Mark]uint64{}
	for i := range high {
		places[ask.markFor(&high[i])] |= t.spells().of(high[i])
	}
	marks, lively := ask.marksOf(high), t.spells().lively(end)
	for rank, m := range marks {
		least, where := unlike, places[m]
		if where&^lively != 0 {
			where = t.spells().all() // it is in no spell of its own, so any will do
		}
		// Lively strips that lie side by side are one danger, even if an ask came before some of them stirred.
		where |= adjoining(where, lively)
		for a, strips := range t.inForce(end) {
			if since := end.Sub(a.At).Abs(); strips&where != 0 || since <= t.memory || t.Rise != nil {
				least = min(least, ask.growthOver(a, marks, rank, since,
					func() bool { return t.wasFarLower(ask, a, m, places[m]) }, func() bool { return t.roseInPlace(ask, a, m, end) }))
			}
			if least == none {
				break
			}
		}
		if least == none {
			continue
		}
		switch value := fmt.Sprint(m.Value.Float(), " ", api.Units[t.Kind]); least {
		case risen:
			ask.Why = fmt.Sprintf("It may have grown below its peak: sensor %d has risen to %s.", m.Sensor, value)
		case outranks:
			ask.Why = fmt.Sprintf("It has grown: %d of its sensors have now reached %s.", rank+1, value)
		default:
			ask.Why = fmt.Sprintf("Sensor %d has read %s, and nothing like that has been shown lately.", m.Sensor, value)
		}
		ask.Grown, ask.Risen = ask.size(m.Value), least == risen
		for _, h := range high {
			if km := t.Plan.KM(t.Subregion, h.X); h.Placed && ask.markFor(&h) == m && places[m]&lively != 0 {
				ask.KM = ask.KM.Join(api.KMRange{From: km, To: km}) // the ask will cover that place, so it must show it
			}
		}
		ask.Strips = t.within(ask.KM)&lively | t.goingOn(ask.Unmet, end)
		return ask
	}
	return nil
}

// wasFarLower reports whether, at an earlier ask, a mark's own sensor was beyond the limit in or beside some strips, and nothing there was near the mark's size.
// That place has then grown, whatever was shown or claimed elsewhere.
func (t *trial) wasFarLower(ask, earlier *Ask, m Mark, strips uint64) bool {
	near := strips | strips<<1 | strips>>1
	for strip, size := range t.highestAt(ask, earlier.At) {
		if near&(1<<strip) != 0 && !grown(ask.size(m.Value), size) {
			return false
		}
	}
	return slices.ContainsFunc(t.heights(earlier.At), func(h Reading) bool {
		return h.Sensor == m.Sensor && h.Placed && near&t.grid.of(h) != 0 && ask.size(ask.markFor(&h).Value) > int(ask.Limit)
	})
}

// highestAt returns, for each strip, the largest size among the heights of some time that may lie there.
func (t *trial) highestAt(ask *Ask, end roster.Time) []int {
	if highest, known := t.highest[end]; known {
		return highest
	}
	highest, unplaced := slices.Repeat([]int{math.MinInt32}, int(t.grid)), math.MinInt32
	for _, h := range t.heights(end) {
		here := &unplaced
		if h.Placed {
			here = &highest[t.grid.index(h.X)]
		}
		*here = max(*here, ask.size(ask.markFor(&h).Value))
	}
	for strip := range highest {
		highest[strip] = max(highest[strip], unplaced)
	}
	t.highest[end] = highest
	return highest
}

// roseInPlace reports whether a mark's sensor has risen by half without leaving its cell, from beyond the limit or in one leap that has lasted.
// It has then walked into nothing, whatever the sensors beside it have claimed. A rise just as the earlier ask was made
// is a part of the same surge, if that ask was about such growth, or about new water and the sensor was still dry.
func (t *trial) roseInPlace(ask, earlier *Ask, m Mark, end roster.Time) bool {
	var next *Reading
	lasted, surge := 0, false
	for h := range t.trail(m.Sensor, earlier, end) {
		size := ask.size(ask.markFor(h).Value)
		lower := grown(ask.size(m.Value), size)
		switch {
		case next == nil && lower:
			continue
		case next != nil && h.X != next.X:
			return false
		case lower && size > int(ask.Limit):
			return !surge || earlier.Grown == 0 || !alike(ask.size(m.Value), earlier.Grown)
		case lower:
			return (!surge || earlier.Reminder) && lasted > 1 && grown(ask.size(ask.markFor(next).Value), int(ask.Limit))
		}
		next, lasted, surge = h, lasted+1, surge || h.Taken.Sub(earlier.At).Abs() <= surgePeriods*t.Plan.Period
	}
	return false
}

// trail yields a sensor's readings whose places are sure, the newest first: those of the last risenRest, and then those of an older ask.
func (t *trial) trail(sensor roster.SensorID, earlier *Ask, end roster.Time) iter.Seq[*Reading] {
	return func(yield func(*Reading) bool) {
		read := func(to roster.Time) bool {
			heard := t.uncounted(0, to.Add(-t.memory), to)
			for i := len(heard) - 1; i >= 0; i-- {
				// A band has only the last known place.
				if h := &heard[i]; h.Sensor == sensor && h.Placed && h.Value.Min == h.Value.Max && !yield(h) {
					return false
				}
			}
			return true
		}
		to := end
		for ; end.Sub(to) < risenRest; to = to.Add(-t.memory) {
			if !read(to) {
				return
			}
		}
		read(min(to, earlier.At))
	}
}

// goingOn returns the strips that an ask about growth takes over from earlier ones. One that is unmet covers no
// reading, so its strips only say for which spells its sizes stand.
func (t *trial) goingOn(unmet bool, end roster.Time) uint64 {
	if !unmet {
		_, covered := t.rest(end)
		return covered
	}
	var km api.KMRange
	for _, place := range t.Places(t.Plan, t.Subregion, t.window(end)) {
		km = km.Join(place)
	}
	return adjoining(t.within(km), t.spells().lively(end))
}

// farBeyond returns the readings that can count as growth at some time.
func (t *trial) farBeyond(ask *Ask, end roster.Time) (high []Reading) {
	all := t.heights(end)
	for i := range all {
		if grown(ask.size(ask.markFor(&all[i]).Value), int(ask.Limit)) {
			high = append(high, all[i])
		}
	}
	return high
}

// DateOfGrowth returns when the danger was that an ask about growth tells of. That is the ask's own time,
// unless its window no longer has any such reading, since those are remembered for longer.
func (r *Rule) DateOfGrowth(c Case, ask Ask) roster.Time {
	var last roster.Time
	for _, h := range r.try(c, Span{ask.At, ask.At}).farBeyond(&ask, ask.At) {
		last = max(last, h.Taken)
	}
	if last == 0 || ask.At.Sub(last) < r.Window() {
		return ask.At
	}
	return last
}
