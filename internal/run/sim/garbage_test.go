package sim

import "testing"

func TestSpareGarbageIsBounded(t *testing.T) {
	for _, c := range []struct {
		live           uint64
		cores, percent int
	}{{0, 1, 500}, {32 << 20, 1, 500}, {512 << 20, 1, 150}, {512 << 20, 2, 200}, {8 << 30, 64, 125}, {64 << 30, 1, 100}} {
		if got := garbagePercent(c.live, c.cores); got != c.percent {
			t.Errorf("%d bytes on %d cores: %d%%, want %d%%", c.live, c.cores, got, c.percent)
		}
	}
}
