// Package chance draws random numbers as pure functions of their coordinates,
// so that separate processes agree on the simulated world without talking.
// It is not for keys.
package chance

// Draw is 64 random bits.
type Draw uint64

// From starts the stream of draws that a seed has for one purpose.
func From(seed uint64, purpose string) Draw {
	d := Draw(0).With(seed)
	for _, c := range []byte(purpose) {
		d = d.With(uint64(c))
	}
	return d
}

// With returns an independent draw for each n. It is SplitMix64's finaliser.
func (d Draw) With(n uint64) Draw {
	z := uint64(d) + (n+1)*0x9E3779B97F4A7C15
	z = (z ^ z>>30) * 0xBF58476D1CE4E5B9
	z = (z ^ z>>27) * 0x94D049BB133111EB
	return Draw(z ^ z>>31)
}

// Unit returns the draw as a number in [0, 1).
func (d Draw) Unit() float64 { return float64(int64(d>>11)) / (1 << 53) }

// Between returns the draw as a number in [low, high).
func (d Draw) Between(low, high float64) float64 { return low + (high-low)*d.Unit() }
