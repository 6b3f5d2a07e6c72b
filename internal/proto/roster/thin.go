package roster

// With unbrokenInRange, the next sensor is out of range for one in 20,000. With 14 it is for one in 1,000, and groups are cut off now and then.
const unbrokenInRange = 20

// InRange returns how many of a subregion's sensors are within radio range of a point, on average.
func (p *Plan) InRange(s int) float64 { return float64(p.Sensors[s]) * min(1, 2*p.Range/p.Length) }

// Thin reports whether a subregion's chain of sensors breaks now and then as they walk.
func (p *Plan) Thin(s int) bool { return p.InRange(s) < unbrokenInRange }
