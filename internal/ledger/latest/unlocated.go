package latest

import (
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// The alarming readings that get out of an outage belong to no place. Where several of one time are too high
// for the scatter of calm or damp ground, they are listed as high ground that is somewhere in their subregion.

// beyondScatter is how far above some ground hardly any of its readings lie.
const beyondScatter = 4 * leastStep

// word is a sensor's newest reading, where that is alarming and speaks for no place.
type word struct {
	Taken  roster.Time
	Value  roster.Value
	Silent bool
}

// unlocatedPlaces returns one for each subregion that has such high ground. The places are in order.
func unlocatedPlaces(places []Place, plan *roster.Plan, scale *roster.Scale) (found []Place) {
	var words []word
	for i := range places {
		p := &places[i]
		// Where most sensors speak for their place, its own figures show any high ground.
		if p.Census.Blind() {
			words = append(words, p.Words...)
		}
		if i+1 < len(places) && places[i+1].Subregion == p.Subregion {
			continue
		}
		if high := somewhereIn(p.Subregion, words, plan, scale.Normal.Max.Float()); high.Reporting.Count+high.Silent.Count > 0 {
			found = append(found, high)
		}
		words = words[:0]
	}
	return found
}

// somewhereIn returns the high ground that a subregion's words show now, and any markedly higher that they showed before.
func somewhereIn(s int, words []word, plan *roster.Plan, limit float64) Place {
	slices.SortFunc(words, func(a, b word) int { return int(a.Value) - int(b.Value) })
	last := highestAtOneTime(words, plan, limit)
	present := slices.DeleteFunc(words, func(w word) bool { return w.Silent })
	p := Place{Subregion: s, Last: Cells - 1, Reporting: highGround(present, limit), unknown: true}
	if last.Count > 0 && *last.mean() >= p.level()+leastStep {
		p.Silent = last
		p.silentBoil = !slices.ContainsFunc(present, func(w word) bool { return w.Value.Float() > *last.mean()-leastStep })
	}
	p.Census = api.Census{Reporting: int(p.Reporting.Count), Over: int(p.Reporting.Count), Silent: int(p.Silent.Count)}
	return p
}

// atOneTime are the numbers of periods whose last words are looked at together. With more, an hour's scatter would outweigh
// the last words of a short boil. But a boil that is not far over the limit shows only in the bands of several periods.
var atOneTime = []roster.Period{2, 8}

// highestAtOneTime returns the highest ground that the words of any such time show. They are in order of value.
func highestAtOneTime(words []word, plan *roster.Plan, limit float64) (highest tally) {
	firsts := make([]roster.Period, 0, 16)
	for _, w := range words {
		period := plan.PeriodAt(w.Taken)
		if i, found := slices.BinarySearch(firsts, period); !found {
			firsts = slices.Insert(firsts, i, period)
		}
	}
	some := make([]word, 0, 128)
	for _, first := range firsts {
		for _, periods := range atOneTime {
			from, end := plan.PeriodStart(first), plan.PeriodStart(first+periods)
			some = slices.DeleteFunc(append(some[:0], words...), func(w word) bool { return w.Taken < from || w.Taken >= end })
			if high := highGround(some, limit); high.Count > 0 && (highest.Count == 0 || *high.mean() > *highest.mean()) {
				highest = high
			}
		}
	}
	return highest
}

// highGround sums up those of some words that show ground above a limit: a few that stand far above the others, or else all, or none. They are in order of value.
func highGround(words []word, limit float64) tally {
	if len(words) < fewestApart {
		return tally{}
	}
	bar := words[len(words)/2].Value.Float() + beyondScatter
	if i := slices.IndexFunc(words, func(w word) bool { return w.Value.Float() >= bar }); i >= 0 && len(words)-i >= fewestApart {
		words = words[i:]
	}
	// The scatter of ground below a limit only just passes it. The fewer the words, the further it takes.
	// The highest is left out, so that one faulty sensor decides nothing.
	if rest := tallyOf(words[:len(words)-1]); *rest.mean()-limit >= leastStep*(1+2/math.Sqrt(float64(rest.Count))) {
		return tallyOf(words)
	}
	return tally{}
}

func tallyOf(words []word) (t tally) {
	for _, w := range words {
		t.add(w.Value, w.Taken)
	}
	return t
}
