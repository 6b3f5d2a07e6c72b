package roster

import "math"

// KM returns how far along the levee a report's position is: the middle of the
// x-th of the 256 cells of subregion s. It is rounded to the metre or, where
// cells are shorter than that, to the first decimal place that tells them apart.
func (p *Plan) KM(s int, x uint8) float64 {
	perMetre := 1.0
	for p.Length*perMetre < 256 {
		perMetre *= 10
	}
	return math.Round((float64(s)+(float64(x)+0.5)/256)*p.Length*perMetre) / (1000 * perMetre)
}

// Cell returns the cell of subregion s that is nearest to a distance along the levee.
func (p *Plan) Cell(s int, km float64) uint8 {
	x := uint8(max(0, min(255, (km*1000/p.Length-float64(s))*256)))
	// Where a cell is just as long as KM rounds to, the middle of one is rounded to its end.
	if x > 0 && p.KM(s, x-1) == km {
		return x - 1
	}
	return x
}
