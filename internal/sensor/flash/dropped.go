package flash

import (
	"bytes"
	"encoding/binary"
)

// dropCount is the number of readings dropped. Once there are any it has a page. A new
// number is written to another before that is erased, so one of them survives a power cut.
type dropCount struct {
	total uint64
	at    Page
}

// spare returns how many pages must stay blank for it.
func (d *dropCount) spare() int {
	if d.total == 0 {
		return 2
	}
	return 1
}

func (d *dropCount) add(chip Chip, n int) {
	if n > 0 {
		total := d.total + uint64(n)
		d.take(chip, dropCount{total, chip.Begin(encodeCount(total))})
	}
}

func encodeCount(total uint64) []byte {
	b := binary.BigEndian.AppendUint64([]byte{countPage}, total)
	return binary.BigEndian.AppendUint16(b, checksum(nil, b))
}

// found takes a page that the chip has at power-on, if it holds a count.
func (d *dropCount) found(chip Chip, at Page, data *[PageData]byte) bool {
	total := binary.BigEndian.Uint64(data[1:])
	intact := bytes.HasPrefix(data[:], encodeCount(total))
	if intact {
		d.take(chip, dropCount{total, at})
	}
	return intact
}

// take keeps the higher of two counts that are on the chip.
func (d *dropCount) take(chip Chip, other dropCount) {
	if other.total > d.total {
		*d, other = other, *d
	}
	if other.total > 0 {
		chip.Erase(other.at)
	}
}
