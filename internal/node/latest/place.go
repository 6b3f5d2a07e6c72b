package latest

import (
	"math"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// cells is how many positions a subregion has.
	cells = 256
	// Spots is how many equal lengths a subregion is divided into. A place is a run of them.
	Spots     = 32
	spotCells = cells / Spots

	// A length is a place of its own if it and the rest each have fewestApart sensors, and their
	// means are leastStep and standsOut standard errors apart. See journal/latest.md.
	fewestApart = 3
	leastStep   = 10
	standsOut   = 5
)

// SpotOf returns the spot that has a position.
func SpotOf(x uint8) int { return int(x) / spotCells }

// Place is the cells First to Last of a subregion.
type Place struct {
	_           struct{} `cbor:",toarray"`
	Subregion   int
	First, Last uint8
	Rate        *api.Rate
	Census      api.Census
	// Reporting and Silent are the newest values of the sensors in those states.
	Reporting, Silent tally
}

// tally sums up some values.
type tally struct {
	_                   struct{} `cbor:",toarray"`
	Count, Sum, Squares int64
	Highest             roster.Value
}

func (t *tally) add(v roster.Value) {
	if t.Count == 0 || v > t.Highest {
		t.Highest = v
	}
	t.Count, t.Sum, t.Squares = t.Count+1, t.Sum+int64(v), t.Squares+int64(v)*int64(v)
}

func (t *tally) mean() *float64 {
	if t.Count == 0 {
		return nil
	}
	return new(roster.Value(math.Round(float64(t.Sum) / float64(t.Count))).Float())
}

// count adds a sensor to the place.
func (p *Place) count(r *Reading, scale *roster.Scale) {
	values, known := r.values(scale)
	switch r.State {
	case Reporting:
		p.Census.Reporting++
		if known {
			p.Reporting.add(middle(values))
		}
		if known && !values.Overlaps(scale.Normal) {
			p.Census.Over++
		}
	case Silent:
		p.Census.Silent++
		if known {
			p.Silent.add(middle(values))
		}
	case Retired:
		p.Census.Retired++
	case Revoked:
		p.Census.Revoked++
	}
}

// divide appends a place, or its pieces if some length of it stands out. A whole subregion's mean would hide a boil.
func divide(places []Place, p Place, spots *[Spots]tally) []Place {
	first, last := SpotOf(p.First), SpotOf(p.Last)
	from, to := standingOut(spots[first : last+1])
	if from == to {
		return append(places, p)
	}
	for _, piece := range [][2]int{{first, first + from}, {first + from, first + to}, {first + to, last + 1}} {
		if piece[0] < piece[1] {
			places = divide(places, Place{Subregion: p.Subregion, First: max(p.First, uint8(piece[0]*spotCells)), Last: min(p.Last, uint8(piece[1]*spotCells-1))}, spots)
		}
	}
	return places
}

// standingOut returns the run spots[from:to] that differs most from the others, or an empty one if chance could explain that.
func standingOut(spots []tally) (from, to int) {
	var count, sum, squares float64
	for _, s := range spots {
		count, sum, squares = count+float64(s.Count), sum+float64(s.Sum), squares+float64(s.Squares)
	}
	// explained is how much of the sum of squares goes, once the run has a mean of its own.
	var explained float64
	mean := sum / count
	for i := range spots {
		var n, excess float64
		for j := i; j < len(spots) && spots[i].Count > 0; j++ {
			n, excess = n+float64(spots[j].Count), excess+float64(spots[j].Sum)-mean*float64(spots[j].Count)
			weight := n * (count - n) / count
			if excess*excess > explained*weight && min(n, count-n) >= fewestApart && math.Abs(excess) >= weight*float64(roster.ValueOf(leastStep)) {
				from, to, explained = i, j+1, excess*excess/weight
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
