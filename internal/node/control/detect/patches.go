package detect

import "example.com/levee/internal/proto/roster"

// A boil is narrower than a cell. Its alarming readings set out from one spot, with its
// water and its path, and most of the cell's ordinary ones do not. So the census also
// counts readings by spot.
const spotsPerStrip = 4

func (p position) spot() int { return int(p.x) / (256 / strips / spotsPerStrip) }

// byChance is a Pearson's statistic that a cell's eight spots pass one time in a thousand, if the water is even.
const byChance = 24

// patchiness returns by what factor, less one, the spots of a cell's alarming readings are wetter than
// those of its ordinary ones. A spot is as wet as the share of its readings that are alarming.
// It is 0 unless those bunch more than chance would have them.
func (c *census) patchiness(until roster.Time, firstStrip int) float64 {
	var spots [cellStrips * spotsPerStrip]struct{ all, wet float64 }
	var all, wet float64
	for row := range c.between(until.Add(-lookBack), until) {
		for i := range spots {
			n := row.spots[firstStrip*spotsPerStrip+i]
			spots[i].all, spots[i].wet = spots[i].all+float64(n.readings), spots[i].wet+float64(n.alarming)
			all, wet = all+float64(n.readings), wet+float64(n.alarming)
		}
	}
	if wet == 0 || wet == all {
		return 0
	}
	share, pearson := wet/all, 0.0
	for _, s := range spots {
		off := s.wet - share*s.all
		pearson += off * off / (max(1, s.all) * share * (1 - share))
	}
	// The statistic over the number of readings is the difference in wetness, and the
	// ordinary readings' spots are as wet as share*(1-wetter).
	wetter := max(0, pearson-byChance) / all
	return wetter / max(share*(1-wetter), 1/all)
}
