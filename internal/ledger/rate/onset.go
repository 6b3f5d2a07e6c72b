package rate

import (
	"math"
	"time"

	"example.com/levee/api"
)

// A boil of 30 m hardly moves the mean of 500 m in its first minute. But its newest readings are already well above what that ground read before.

const (
	// onsetTime is how long before the end a reading counts as one of the newest, unless the period is longer.
	onsetTime = 45 * time.Second
	// onsetSpots is the most neighbouring spots that are taken together.
	onsetSpots = 3
	// onsetErrors is passed by noise in about one calm subregion in 100, which is then called unclear.
	onsetErrors = 3.7
)

// onset returns about how fast the ground has begun to rise where it does so fastest, beyond the rest, or 0 if chance could explain that.
func (p *Panel) onset() (perMinute float64) {
	// Each spot has gained something on its earlier mean. The weight is the inverse of that gain's variance, in readings.
	var gains, weights, scatter [spots]float64
	var gain, weight, squares, freedom float64
	for i := range p.spots {
		var all Fit
		for j := range p.spots[i].parts {
			all.Add(p.spots[i].parts[j].Fit(0))
		}
		newest := p.newest[i].Fit(0)
		earlier := float64(all.count - newest.count)
		if newest.count == 0 || earlier == 0 {
			continue
		}
		gains[i], weights[i] = (newest.v-all.v)*float64(all.count)/earlier, float64(newest.count)*earlier/float64(all.count)
		gain, weight = gain+weights[i]*gains[i], weight+weights[i]
		unexplained := all.vv - weights[i]*gains[i]*gains[i]
		scatter[i] = (unexplained - newest.vv) / earlier
		squares, freedom = squares+unexplained, freedom+float64(all.count-2)
	}
	if freedom < fewest {
		return 0
	}
	variance := max(rounding, squares/freedom)
	for first := range p.spots {
		var sum, count, doubt float64
		for i := first; i < min(len(p.spots), first+onsetSpots); i++ {
			sum, count = sum+weights[i]*(gains[i]-gain/weight), count+weights[i]
			doubt += weights[i] * max(variance, scatter[i]) // a spot at the edge of wet ground scatters more than the rest
			if sum > onsetErrors*math.Sqrt(doubt) {
				perMinute = max(perMinute, sum/count/(p.newestFor().Minutes()/2))
			}
		}
	}
	return perMinute
}

func (p *Panel) newestFor() time.Duration { return max(onsetTime, p.period) }

// allowForOnset makes a steady or falling rate unclear, if some of the ground may have begun to rise fast.
func (p *Panel) allowForOnset(r *api.Rate) {
	if r == nil || r.Direction != api.Steady && r.Direction != api.Falling {
		return
	}
	if fastest := p.onset(); fastest > api.SteadyWithin {
		setMargin(r, max(r.Margin, fastest-r.PerMinute))
	}
}
