package sim

import "testing"

func TestSpareGarbageIsBounded(t *testing.T) {
	for _, c := range []struct {
		live           uint64
		cores, percent int
	}{{0, 1, 500}, {32 << 20, 1, 500}, {128 << 20, 1, 200}, {128 << 20, 2, 400}, {1 << 30, 64, 200}, {64 << 30, 1, 100}} {
		if got := garbagePercent(c.live, c.cores); got != c.percent {
			t.Errorf("%d bytes on %d cores: %d%%, want %d%%", c.live, c.cores, got, c.percent)
		}
	}
}
