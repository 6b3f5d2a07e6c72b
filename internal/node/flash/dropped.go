package flash

import (
	"bytes"
	"encoding/binary"
	"math"

	"example.com/levee/internal/proto/roster"
)

// dropCount is the number of readings dropped. Once there are any it has a page. A new
// number is written to another before that is erased, so one of them survives a power cut.
type dropCount struct {
	total uint64
	// since tells this count from any that the sensor had before its flash was lost. It is 0 in one that release 0.5.0 began.
	since uint32
	at    Page
}

// untold is the since of a count that has yet to be told.
const untold = math.MaxUint32

// spare returns how many pages must stay blank for it.
func (d *dropCount) spare() int {
	if d.total == 0 {
		return 2
	}
	return 1
}

func (d *dropCount) add(chip Chip, n int) {
	switch {
	case n == 0:
	case d.total == 0:
		d.write(chip, dropCount{total: uint64(n), since: untold})
	default:
		d.write(chip, dropCount{total: d.total + uint64(n), since: d.since})
	}
}

func (d *dropCount) write(chip Chip, next dropCount) {
	next.at = chip.Begin(next.encode())
	d.take(chip, next)
}

// TellDropped returns Dropped, for a report of some period, and the name of that count: one more than the period in which it was first told.
func (b *Backlog) TellDropped(in roster.Period) (total uint64, since uint32) {
	if b.dropped.since == untold {
		b.dropped.write(b.chip, dropCount{total: b.dropped.total, since: uint32(in) + 1})
	}
	return b.dropped.total, b.dropped.since
}

func (d *dropCount) encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{countPage}, d.total)
	if b = binary.BigEndian.AppendUint16(b, checksum(nil, b)); d.since == 0 {
		return b
	}
	b = binary.BigEndian.AppendUint32(b, d.since)
	return binary.BigEndian.AppendUint16(b, checksum(nil, b))
}

// found takes a page that the chip has at power-on, if it holds a count.
func (d *dropCount) found(chip Chip, at Page, data *[PageData]byte) bool {
	count := dropCount{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint32(data[11:]), at}
	intact := bytes.HasPrefix(data[:], count.encode())
	if intact {
		d.take(chip, count)
	}
	return intact
}

// take keeps the higher of two counts that are on the chip, or of equal ones that which has been told.
func (d *dropCount) take(chip Chip, other dropCount) {
	if other.total > d.total || other.total == d.total && d.since == untold {
		*d, other = other, *d
	}
	if other.total > 0 {
		chip.Erase(other.at)
	}
}
