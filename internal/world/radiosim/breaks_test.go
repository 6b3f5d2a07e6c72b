package radiosim

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

func TestNoFrameIsHeardAcrossABreak(t *testing.T) {
	for _, breaks := range [][]int{nil, {3}} {
		w := newWorld(t, clearSky(t, 6, field.DefaultMobility(), func(c *roster.Config) { c.Breaks = breaks }))
		w.wait(10 * time.Minute)
		isWest := func(addr transceiver.Addr) bool {
			x, _ := w.position(addr)
			return x < 3*w.plan.Length
		}
		for addr := range w.at {
			if isWest(addr) {
				w.send(addr, transceiver.Broadcast, make([]byte, 10))
			}
		}
		w.wait(time.Second)
		heard := map[bool]int{}
		for addr, r := range w.at {
			heard[isWest(addr)] += len(r.heard)
		}
		if heard[true] == 0 || (heard[false] == 0) != (breaks != nil) {
			t.Errorf("with breaks %v, the west's frames were heard %d times there and %d times in the east", breaks, heard[true], heard[false])
		}
	}
}
