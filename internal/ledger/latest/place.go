package latest

import (
	"cmp"
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// Cells is how many positions a subregion has.
	Cells = 256

	// A length is a place of its own if it and the rest each have fewestApart sensors, and their
	// means are leastStep and standsOut standard errors apart. See journal/latest.md.
	fewestApart = 3
	leastStep   = 10
	standsOut   = 5
)

// Place is the cells First to Last of a subregion.
type Place struct {
	Subregion   int
	First, Last uint8
	Rate        *api.Rate
	// Census counts each sensor whose last position is here. UnlocatedOver is how many of its Unlocated are beyond a limit.
	Census        api.Census
	UnlocatedOver int
	// Reporting has the newest values of the reporting sensors, and Chosen those among them that are Chosen.
	// Silent has the last that the others measured here.
	Reporting, Chosen, Silent tally
	// Words are the alarming readings of those sensors which do not speak for the place.
	Words []word
	// unknown is set if this stands for high ground that is somewhere in the subregion. Other places have counted its sensors.
	unknown bool
	// silentBoil is as in api.Place.
	silentBoil bool
}

// tally sums up some values.
type tally struct {
	Count, Sum int64
	Highest    roster.Value
	Newest     roster.Time
}

func (t *tally) add(v roster.Value, taken roster.Time) {
	if t.Count == 0 || v > t.Highest {
		t.Highest = v
	}
	t.Count, t.Sum, t.Newest = t.Count+1, t.Sum+int64(v), max(t.Newest, taken)
}

func (t *tally) mean() *float64 {
	if t.Count == 0 {
		return nil
	}
	return new(roster.Value(math.Round(float64(t.Sum) / float64(t.Count))).Float())
}

// means returns those of the reporting and of the silent sensors. Where most are silent, readings
// that got out because they are alarming are no sample of the present. They count among the last known.
func (p *Place) means() (present, lastKnown *float64) {
	reporting, silent := p.Reporting, p.Silent
	if p.Census.Blind() {
		reporting.Count, reporting.Sum = reporting.Count-p.Chosen.Count, reporting.Sum-p.Chosen.Sum
		silent.Count, silent.Sum = silent.Count+p.Chosen.Count, silent.Sum+p.Chosen.Sum
	}
	return reporting.mean(), silent.mean()
}

// level is what places are ranked by. One does not get better by losing its sensors.
func (p *Place) level() float64 {
	level := math.Inf(-1)
	present, lastKnown := p.means()
	if present != nil {
		level = *present
	}
	if lastKnown != nil && (p.Census.Blind() || p.unknown) {
		level = max(level, *lastKnown)
	}
	return level
}

// sensors returns what the place adds to its subregion's census, in which a sensor reports wherever it has walked.
func (p *Place) sensors() api.Census {
	c := p.Census
	c.Reporting, c.Over, c.Unlocated = c.Reporting+c.Unlocated, c.Over+p.UnlocatedOver, 0
	return c
}

// worst returns the places, worst first. Unless top is 0 it keeps so many, and so many again that are blind.
func worst(all []Place, top int) []Place {
	type rank struct {
		level float64
		place int
	}
	ranks := make([]rank, len(all))
	for i := range all {
		ranks[i] = rank{all[i].level(), i}
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		if a.level != b.level {
			return cmp.Compare(b.level, a.level)
		}
		p, o := &all[a.place], &all[b.place]
		return cmp.Or(p.Subregion-o.Subregion, cmp.Compare(p.First, o.First), a.place-b.place)
	})
	var places []Place
	kept := map[bool]int{}
	for _, r := range ranks {
		p := &all[r.place]
		if kept[p.Census.Blind()]++; top == 0 || kept[p.Census.Blind()] <= top {
			places = append(places, *p)
		}
	}
	return places
}

// count adds a sensor whose last position is here, or nearest to here.
func (p *Place) count(r *Reading, plan *roster.Plan, scale *roster.Scale) {
	switch {
	case r.State == Retired:
		p.Census.Retired++
	case r.State == Revoked:
		p.Census.Revoked++
	case r.speaksFor(p, plan):
		p.countSample(r, plan, scale)
	default:
		p.countUnlocated(r, plan, scale)
	}
}

func (p *Place) countSample(r *Reading, plan *roster.Plan, scale *roster.Scale) {
	values, known := r.values(scale)
	if r.State == Silent {
		if p.Census.Silent++; known {
			p.Silent.add(middle(values), r.taken(plan, r.Heard))
		}
		return
	}
	if p.Census.Reporting++; known {
		p.Reporting.add(middle(values), r.taken(plan, r.Heard))
	}
	if r.Chosen {
		p.Chosen.add(middle(values), r.taken(plan, r.Heard))
	}
	if r.Alarming(scale) {
		p.Census.Over++
	}
}

// countUnlocated adds a sensor whose newest reading does not speak for the place. What it measured here before still does.
func (p *Place) countUnlocated(r *Reading, plan *roster.Plan, scale *roster.Scale) {
	if value, known := r.earlierValue(); known && p.First <= r.X && r.X <= p.Last {
		p.Silent.add(value, r.taken(plan, r.Delivered))
	}
	alarming := r.Alarming(scale)
	if alarming {
		values, _ := r.values(scale)
		p.Words = append(p.Words, word{Taken: r.taken(plan, r.Heard), Value: middle(values), Silent: r.State == Silent})
	}
	if r.State == Silent {
		p.Census.Silent++
		return
	}
	if p.Census.Unlocated++; alarming {
		p.UnlocatedOver++
	}
}

// sample is a sensor's newest value and its cell, which samples sort by.
type sample uint32

func sampleOf(cell uint8, v roster.Value) sample { return sample(cell)<<16 | sample(uint16(v)) }

func (s sample) cell() uint8    { return uint8(s >> 16) }
func (s sample) value() float64 { return float64(roster.Value(s)) }

// divide appends a place, or its pieces if some length of it stands out. A whole subregion's mean would hide a boil. The samples are sorted.
func divide(places []Place, p Place, samples []sample) []Place {
	from, to := standingOut(samples)
	if from == to {
		return append(places, p)
	}
	// The length ends at its outermost sensors. Any dry ground in it would drown its rate in scatter.
	inner := p
	if from > 0 {
		inner.First = samples[from].cell()
		places = divide(places, Place{Subregion: p.Subregion, First: p.First, Last: inner.First - 1}, samples[:from])
	}
	if to == len(samples) {
		return divide(places, inner, samples[from:])
	}
	inner.Last = samples[to-1].cell()
	return divide(divide(places, inner, samples[from:to]), Place{Subregion: p.Subregion, First: inner.Last + 1, Last: p.Last}, samples[to:])
}

// standingOut returns the run samples[from:to] that differs most from the others, or an empty one if chance could explain that.
func standingOut(samples []sample) (from, to int) {
	var sum, squares float64
	for _, s := range samples {
		sum, squares = sum+s.value(), squares+s.value()*s.value()
	}
	count, step := float64(len(samples)), float64(roster.ValueOf(leastStep))
	mean := sum / count
	mayCut := func(i int) bool { return i == 0 || i == len(samples) || samples[i-1].cell() != samples[i].cell() }
	// explained is how much of the sum of squares goes, once the run has a mean of its own.
	var explained float64
	// The excess of a run over the mean is the difference of two of these, so it is at most their range.
	excesses := make([]float64, 1, 256)
	for i, s := range samples {
		excesses = append(excesses, excesses[i]+s.value()-mean)
	}
	most := slices.Max(excesses) - slices.Min(excesses)
	for n := fewestApart; n <= len(samples)-fewestApart; n++ {
		pairs := float64(n * (len(samples) - n))
		if most*count < pairs*step { // as for nearly every length, where the ground is even
			continue
		}
		for i := 0; i+n <= len(samples); i++ {
			excess := math.Abs(excesses[i+n] - excesses[i])
			if excess*excess*count > explained*pairs && excess*count >= pairs*step && mayCut(i) && mayCut(i+n) {
				from, to, explained = i, i+n, excess*excess*count/pairs
			}
		}
	}
	// This is the likelihood ratio, which unlike a count of standard errors allows for there being few sensors.
	total := squares - sum*mean
	if explained == 0 || (count-2)*math.Log(total/max(total-explained, 0)) < standsOut*standsOut {
		return 0, 0
	}
	return from, to
}
