package flash

import (
	"encoding/binary"
	"slices"
)

// dropCount is the number of readings dropped. It has two pages, and writes the one that has the lower
// number, so that the other survives a power cut meanwhile.
type dropCount struct {
	total uint64
	// pages has the one with the total last.
	pages []Page
}

// found takes a page that the chip has at power-on.
func (d *dropCount) found(at Page, count uint64) {
	if d.pages = append(d.pages, at); count < d.total {
		slices.Reverse(d.pages)
	}
	d.total = max(d.total, count)
}

// reserve takes the pages that it lacks, before readings can.
func (d *dropCount) reserve(chip Chip) {
	for len(d.pages) < 2 {
		at, ok := chip.Begin(binary.BigEndian.AppendUint64([]byte{countPage}, d.total))
		if !ok {
			return
		}
		d.pages = append(d.pages, at)
	}
}

func (d *dropCount) add(chip Chip, n int) {
	if n == 0 {
		return
	}
	if d.total += uint64(n); len(d.pages) == 2 {
		chip.Erase(d.pages[0])
		d.pages = slices.Delete(d.pages, 0, 1)
	}
	d.reserve(chip)
}
