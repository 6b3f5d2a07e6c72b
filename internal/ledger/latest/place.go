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
	_           struct{} `cbor:",toarray"`
	Subregion   int
	First, Last uint8
	Rate        *api.Rate
	Census      api.Census
	// Reporting and Silent are the newest values of the sensors in those states.
	Reporting, Silent tally
	// chosen travels in the Share.
	chosen []chosenWord
	// unlocated is the present readings of high ground that may be here, and is no place of its own.
	// lastUnlocated is the same for last words of any age. See markUnlocated.
	unlocated, lastUnlocated tally
}

// tally sums up some values.
type tally struct {
	_          struct{} `cbor:",toarray"`
	Count, Sum int64
	Highest    roster.Value
}

func tallyOf(values []roster.Value) (t tally) {
	for _, v := range values {
		t.add(v)
	}
	return t
}

func (t *tally) add(v roster.Value) {
	if t.Count == 0 || v > t.Highest {
		t.Highest = v
	}
	t.Count, t.Sum = t.Count+1, t.Sum+int64(v)
}

func (t *tally) mean() *float64 {
	if t.Count == 0 {
		return nil
	}
	return new(roster.Value(math.Round(float64(t.Sum) / float64(t.Count))).Float())
}

// means returns those of the reporting and of the silent sensors. Where most are silent, readings
// that got out because they are alarming are no sample of the present. They count among the last known.
// If they show high ground that is no place of its own, the means are that ground's.
func (p *Place) means() (present, lastKnown *float64) {
	var moved tally
	if p.Census.Blind() {
		moved = tallyOf(presentValues(p.chosen))
		if 2*moved.Count >= p.Reporting.Count {
			moved = p.Reporting // the few others may well have been picked too
		}
	}
	reporting := tally{Count: p.Reporting.Count - moved.Count, Sum: p.Reporting.Sum - moved.Sum}
	silent := tally{Count: p.Silent.Count + moved.Count, Sum: p.Silent.Sum + moved.Sum}
	return cmp.Or(p.unlocated.mean(), reporting.mean()), cmp.Or(p.lastUnlocated.mean(), silent.mean())
}

// silentBoil reports whether high ground has fallen silent amid lower ground whose bands still get out. Those say nothing of it.
func (p *Place) silentBoil() bool {
	present, lastKnown := p.means()
	return p.lastUnlocated.Count > 0 && !p.Census.Blind() && (present == nil || *lastKnown >= *present+leastStep)
}

// level is what places are ranked by. One does not get better by losing its sensors.
func (p *Place) level() float64 {
	level := math.Inf(-1)
	present, lastKnown := p.means()
	if present != nil {
		level = *present
	}
	if lastKnown != nil && (p.Census.Blind() || p.silentBoil()) {
		level = max(level, *lastKnown)
	}
	return level
}

// worst sorts the places. Unless top is 0 it keeps so many, and so many again that are blind.
func worst(places []Place, top int) []Place {
	slices.SortFunc(places, func(a, b Place) int {
		return cmp.Or(cmp.Compare(b.level(), a.level()), a.Subregion-b.Subregion, cmp.Compare(a.First, b.First))
	})
	kept := map[bool]int{}
	return slices.DeleteFunc(places, func(p Place) bool {
		kept[p.Census.Blind()]++
		return top > 0 && kept[p.Census.Blind()] > top
	})
}

// count adds a sensor to the place.
func (p *Place) count(r *Reading, plan *roster.Plan, scale *roster.Scale) {
	level, known := r.level(scale)
	// A calm band from a sensor that may have walked out of a boil does not show that the boil has ended.
	if cells := int(p.Last-p.First) + 1; cells < Cells && r.Delivered != None && !r.Alarming(scale) && r.walked(plan) > plan.Length*float64(cells)/Cells {
		level = max(level, r.Value)
	}
	if values, known := r.values(scale); known && r.Chosen && r.State <= Silent {
		p.chosen = append(p.chosen, chosenWord{Heard: r.Heard, Value: middle(values), Silent: r.State == Silent})
	}
	switch r.State {
	case Reporting:
		p.Census.Reporting++
		if known {
			p.Reporting.add(level)
		}
		if r.Alarming(scale) {
			p.Census.Over++
		}
	case Silent:
		p.Census.Silent++
		if known {
			p.Silent.add(level)
		}
	case Retired:
		p.Census.Retired++
	case Revoked:
		p.Census.Revoked++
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
	for i := range samples {
		var n, excess float64
		for j, s := range samples[i:] {
			n, excess = n+1, excess+(s.value()-mean)
			if pairs := n * (count - n); excess*excess*count > explained*pairs && min(n, count-n) >= fewestApart && math.Abs(excess)*count >= pairs*step && mayCut(i) && mayCut(i+j+1) {
				from, to, explained = i, i+j+1, excess*excess*count/pairs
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
