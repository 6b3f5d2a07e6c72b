package roster

// Density is how thickly sensors stand along the levee.
type Density struct {
	Plan *Plan
	// In counts a subregion's.
	In func(s int) int
}

// AsPlanned returns the density with every sensor in service. It is for those who are not told of retirements, as the sensors are not.
func (p *Plan) AsPlanned() Density { return Density{p, func(s int) int { return p.Sensors[s] }} }

// With unbrokenInRange, the next sensor is out of range for one in 20,000. With 14 it is for one in 1,000, and groups are cut off now and then.
const unbrokenInRange = 20

// InRange returns how many of a subregion's sensors are within radio range of a point, on average.
func (d Density) InRange(s int) float64 {
	return float64(d.In(s)) * min(1, 2*d.Plan.Range/d.Plan.Length)
}

// Thin reports whether a subregion's chain of sensors breaks now and then as they walk.
func (d Density) Thin(s int) bool { return d.InRange(s) < unbrokenInRange }
