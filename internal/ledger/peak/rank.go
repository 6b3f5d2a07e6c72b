package peak

import (
	"cmp"
	"math"
	"slices"

	"example.com/levee/api"
)

// Rank sorts places, and returns the worst so many, or all for a top of 0. It also returns
// those of the other subregions whose gaps could hide a peak above that of a listed one.
func Rank(places []api.PeakPlace, by api.Ranking, top int) (listed []api.PeakPlace, hiding api.Subregions) {
	slices.SortStableFunc(places, func(a, b api.PeakPlace) int {
		return cmp.Or(cmp.Compare(measure(&b, by), measure(&a, by)), cmp.Compare(proven(&b), proven(&a)))
	})
	listed, hiding = places[:min(len(places), cmp.Or(top, len(places)))], api.Subregions{}
	lowestListed := math.Inf(1)
	for i := range listed {
		lowestListed = min(lowestListed, proven(&listed[i]))
	}
	for _, p := range places[len(listed):] {
		if p.Hidden != nil && (p.Hidden.AtMost == nil || *p.Hidden.AtMost > lowestListed) {
			hiding = append(hiding, p.Subregion)
		}
	}
	slices.Sort(hiding)
	return listed, hiding
}

// proven returns the highest value that a place is known to have reached, by a reading or a band.
func proven(p *api.PeakPlace) float64 {
	switch {
	case p.Hidden != nil && p.Hidden.Above != nil:
		return *p.Hidden.Above
	case p.Peak != nil:
		return p.Peak.Value
	}
	return math.Inf(-1)
}

func measure(p *api.PeakPlace, by api.Ranking) float64 {
	switch {
	case by == api.ByPeak:
		return proven(p)
	case by == api.ByTimeOver && p.Over != nil:
		return p.Over.Seconds
	case by == api.ByRise && p.Rise != nil:
		return p.Rise.Amount
	}
	return 0
}
