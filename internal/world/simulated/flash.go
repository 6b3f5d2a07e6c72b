package simulated

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/world/chance"
)

// Chips gives a sensor its flash, of so many bytes, as that was last left.
type Chips func(id roster.SensorID, size int) flash.Chip

// ChipsInMemory returns chips that last as long as the function is kept.
func ChipsInMemory() Chips {
	all := map[roster.SensorID]flash.Chip{}
	return func(id roster.SensorID, size int) flash.Chip {
		if all[id] == nil {
			all[id] = flash.NewMemory(size)
		}
		return all[id]
	}
}

// ChipsIn returns the chips in a file. A sensor never gets that of another network's, or of one whose id a restore has given out again.
func (w *World) ChipsIn(f *flash.File) Chips {
	return func(id roster.SensorID, size int) flash.Chip {
		home, _ := w.Plan.Home(id)
		owner := chance.From(uint64(w.Plan.Start), "flash").With(uint64(id)).With(uint64(home)).With(uint64(w.Plan.FirstPeriod(id)))
		return f.Chip(uint64(owner)|1, size)
	}
}

// How long the flash is taken to work for one call, waking included.
const readTime, writeTime, eraseTime = 500 * time.Microsecond, 500 * time.Microsecond, 15 * time.Millisecond

// meteredChip charges a sensor's battery for all that is done to its flash.
type meteredChip struct {
	flash.Chip
	air  Air
	addr transceiver.Addr
}

func (c *meteredChip) Begin(data []byte) flash.Page {
	c.air.UseFlash(c.addr, writeTime)
	return c.Chip.Begin(data)
}

func (c *meteredChip) Write(p flash.Page, offset int, data []byte) {
	c.air.UseFlash(c.addr, writeTime)
	c.Chip.Write(p, offset, data)
}

func (c *meteredChip) Read(p flash.Page) [flash.PageData]byte {
	c.air.UseFlash(c.addr, readTime)
	return c.Chip.Read(p)
}

func (c *meteredChip) Erase(p flash.Page) {
	c.air.UseFlash(c.addr, eraseTime)
	c.Chip.Erase(p)
}
