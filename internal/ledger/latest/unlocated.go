package latest

import (
	"cmp"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Bands have no position, so a boil that begins in an outage cannot become a place of its own. It shows as
// readings of one time that are too high for any ground that is known in their subregion.

// beyondScatter is how far above some ground hardly any of its readings lie.
const beyondScatter = 4 * leastStep

// chosenWord is a sensor's newest reading, where that is Chosen.
type chosenWord struct {
	_      struct{} `cbor:",toarray"`
	Heard  roster.Period
	Value  roster.Value
	Silent bool
}

// markUnlocated finds the high ground that no place accounts for. The places are in order.
func markUnlocated(places []Place, scale *roster.Scale) {
	for len(places) > 0 {
		n := 1
		for n < len(places) && places[n].Subregion == places[0].Subregion {
			n++
		}
		markUnlocatedIn(places[:n], scale)
		places = places[n:]
	}
}

// markUnlocatedIn takes the places of one subregion.
func markUnlocatedIn(places []Place, scale *roster.Scale) {
	// Sensors walk into an alarming place, so it explains bands of about its own height anywhere in the subregion.
	limit := scale.Normal.Max.Float()
	explained := limit
	var words []chosenWord
	for i := range places {
		p := &places[i]
		p.unlocated, p.lastUnlocated = tally{}, tally{}
		if level := p.level(); level > limit {
			explained = max(explained, level+leastStep)
		}
		if p.outOfSight() {
			words = append(words, p.chosen...)
		}
	}
	// An undivided subregion has no other present mean, so its own level explains nothing.
	if len(places) > 1 {
		limit = explained
	}
	present, last := highGround(presentValues(words), limit), highestAtOneTime(words, explained)
	for i := range places {
		p := &places[i]
		if p.sharesIn(present) {
			p.unlocated = present
		}
		if p.sharesIn(last) {
			p.lastUnlocated = last
		}
		if p.silentBoil() {
			p.hearBoil()
		}
	}
}

// hearBoil gives a place the present mean of its boil, if any sensor still reads about as much as that last did. They are too
// few to show a boil by themselves, so they raise it no higher than that.
func (p *Place) hearBoil() {
	last := *p.lastUnlocated.mean()
	heard := tallyOf(slices.DeleteFunc(presentValues(p.chosen), func(v roster.Value) bool { return v.Float() <= last-leastStep }))
	switch {
	case heard.Count == 0:
	case *heard.mean() > last:
		p.unlocated = p.lastUnlocated
	default:
		p.unlocated = heard
	}
}

// outOfSight reports whether most of a place's sensors are silent, or heard only because they are alarming.
func (p *Place) outOfSight() bool {
	chosen := len(presentValues(p.chosen))
	return p.Census.Silent+chosen > p.Census.Reporting-chosen
}

// sharesIn reports whether a sensor that was last seen in such a place has read about as much as some high ground.
func (p *Place) sharesIn(high tally) bool {
	mean := high.mean()
	return mean != nil && p.outOfSight() && slices.ContainsFunc(p.chosen, func(w chosenWord) bool { return w.Value.Float() >= *mean-leastStep })
}

func presentValues(words []chosenWord) (values []roster.Value) {
	for _, w := range words {
		if !w.Silent {
			values = append(values, w.Value)
		}
	}
	return values
}

// atOneTime are the numbers of periods whose last words are looked at together. With more, an hour's scatter would outweigh
// the last words of a short boil. But a boil that is not far over the limit shows only in the bands of several periods.
var atOneTime = []roster.Period{2, 8}

// highestAtOneTime returns the highest ground that the words of any such time show.
func highestAtOneTime(words []chosenWord, explained float64) (highest tally) {
	slices.SortFunc(words, func(a, b chosenWord) int { return cmp.Compare(a.Heard, b.Heard) })
	var values []roster.Value
	for i, first := range words {
		if i > 0 && words[i-1].Heard == first.Heard {
			continue
		}
		for _, periods := range atOneTime {
			values = values[:0]
			for j := i; j < len(words) && words[j].Heard < first.Heard+periods; j++ {
				values = append(values, words[j].Value)
			}
			if high := highGround(values, explained); high.Count > 0 && (highest.Count == 0 || *high.mean() > *highest.mean()) {
				highest = high
			}
		}
	}
	return highest
}

// highGround sums up those of some values that show ground above a level: a few that stand far above the others, or else all, or none. It sorts them.
func highGround(values []roster.Value, level float64) tally {
	if len(values) < fewestApart {
		return tally{}
	}
	slices.Sort(values)
	bar := values[len(values)/2].Float() + beyondScatter
	if i := slices.IndexFunc(values, func(v roster.Value) bool { return v.Float() >= bar }); i >= 0 && len(values)-i >= fewestApart {
		values = values[i:]
	}
	// The scatter of ground below a level only just passes it. The fewer the values, the further it takes.
	// The highest is left out, so that one faulty sensor decides nothing.
	if rest := tallyOf(values[:len(values)-1]); *rest.mean()-level >= leastStep*(1+2/math.Sqrt(float64(rest.Count))) {
		return tallyOf(values)
	}
	return tally{}
}
