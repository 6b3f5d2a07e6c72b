package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestBlocksOfEveryWidthAndLengthDecode(t *testing.T) {
	for valueWidth := range 17 {
		for stepWidth := range stepWidths {
			var rs, got Readings
			for count := 1; count <= BlockReadings; count++ {
				r := Reading{Slot: roster.Slot{Sensor: roster.SensorID(count * count * count)}, X: uint8(rand.Int())}
				for range count {
					r.Period += roster.Period(1 + rand.IntN(8)/7)
					r.Value, r.X = roster.Value(rand.IntN(1<<valueWidth)-100), r.X+uint8(rand.IntN(1<<stepWidth)-1<<stepWidth/2)
					rs = append(rs, r)
				}
			}
			if err := got.UnmarshalBinary(rs.Pack()); err != nil || !slices.Equal(got, rs) {
				t.Fatalf("values of %d bits and steps of %d come back otherwise: %v", valueWidth, stepWidth, err)
			}
		}
	}
}

// BenchmarkScan reads hours of a subregion whose sensors roam in and out.
func BenchmarkScan(b *testing.B) {
	hours := make([]Packed, 100)
	for i := range hours {
		var rs Readings
		for _, id := range rand.Perm(400) {
			for p, x, here := roster.Period(0), uint8(rand.Int()), id%4 < 2; p < 120; p, x, here = p+1, x+uint8(rand.IntN(31)-15), here != (rand.IntN(40) == 0) {
				if here {
					rs = append(rs, Reading{roster.Slot{Sensor: roster.SensorID(1400 + id), Period: p}, roster.Value(300 + rand.IntN(400)), x})
				}
			}
		}
		hours[i] = rs.Pack()
	}
	for name, every := range map[string]roster.SensorID{"a sensor": 500, "a kind": 2} {
		b.Run(name, func(b *testing.B) {
			var block Block
			for i := 0; b.Loop(); i++ {
				_ = hours[i%len(hours)].Each(&block, func(id roster.SensorID) bool { return id%every == 0 }, func() { _, _, _ = block.Values(), block.Xs(), block.Periods() })
			}
		})
	}
}
