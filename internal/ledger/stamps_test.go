package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// Readings come late, in several versions and as bands, and are withheld, revoked, sealed and expired.
func TestAPeriodWhoseStampIsUnchangedHasTheSameReadings(t *testing.T) {
	type seen struct {
		stamp    observed.Stamp
		readings []observed.Reading
	}
	const subregions = 3
	changes := 0
	for seed := range uint64(3) {
		s := newReporting(t, subregions, 20, 40*time.Minute)
		s.r = rand.New(rand.NewPCG(seed, 5))
		held := map[[2]int]seen{}
		for step := range 400 {
			s.stir()
			for subregion := range subregions {
				for p, stamp := range s.AppendStamps(nil, subregion, 0, s.plan.PeriodAt(s.now)) {
					from, to := s.plan.PeriodStart(roster.Period(p))-1, s.plan.PeriodStart(roster.Period(p+1))-1
					now, key := seen{stamp, s.AppendHeard(nil, subregion, roster.Pressure, from, to)}, [2]int{subregion, p}
					if before, known := held[key]; known && !slices.Equal(before.readings, now.readings) {
						if changes++; before.stamp == stamp {
							t.Fatalf("seed %d, step %d: period %d of subregion %d had\n%+v\nand has\n%+v", seed, step, p, subregion, before.readings, now.readings)
						}
					}
					held[key] = now
				}
			}
		}
	}
	if changes < 300 {
		t.Errorf("only %d periods changed", changes)
	}
}
