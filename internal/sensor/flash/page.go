package flash

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"example.com/levee/internal/proto/roster"
)

// A page of readings begins with its kind (1 byte), its subregion (2) and its first period (4). Records follow, as they
// are taken: marks (1), periods after the first (2), value (2), position (2), and a checksum (2) of those
// and the beginning of the page. Only the marks ever change, by gaining bits.
const (
	headerSize = 7
	recordSize = 9
	perPage    = (PageData - headerSize) / recordSize
)

// The kinds of page.
const (
	ordinaryPage = 1 + iota
	alarmingPage
	// countPage holds the number of readings dropped (8 bytes), and a checksum (2).
	countPage
	// rekeyPage holds a storage node (2 bytes), the generation of its key (1), and a checksum (2).
	rekeyPage
	// installedPage holds nothing more: see MarkInstalled. Release 0.5.0 takes it for an empty page of readings.
	installedPage
)

// Marks is what a sensor has learnt about a reading that has no receipt.
type Marks uint8

const (
	// Told says that a node has logged its band, as listed in another report.
	Told Marks = 1 << iota
	// Noted says that its primary has logged it while cut off.
	Noted
	// Custody says that a backup has logged it.
	Custody
	written
	// released takes every bit, since marks have no checksum: no lesser damage lets go of a reading.
	released Marks = 0xff
)

// source is what the readings of a page have in common.
type source struct {
	subregion uint16
	alarming  bool
}

// page is what is kept in memory of a page of readings.
type page struct {
	first uint32
	// in has a bit for each record, by the standings that it has.
	in [standings]uint32
	at Page
	source
	records uint8
}

// held has a bit for each record that has not been let go.
func (p *page) held() uint32 { return p.in[Unlogged] | p.in[WithPrimary] | p.in[WithBackup] }

// takes reports whether a reading of that period can be the page's next.
func (p *page) takes(period roster.Period) bool {
	return p.records < perPage && uint64(period-roster.Period(p.first)) <= math.MaxUint16
}

func (p *page) header() []byte {
	kind := byte(ordinaryPage)
	if p.alarming {
		kind = alarmingPage
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(make([]byte, 0, headerSize), kind), p.subregion), p.first)
}

// parsePage returns a page that is in no queue yet, the records that each is to have, and those that are damaged.
func parsePage(at Page, data *[PageData]byte) (p *page, in [standings]uint32, damaged []uint8) {
	p = &page{at: at, source: source{binary.BigEndian.Uint16(data[1:]), data[0] == alarmingPage}, first: binary.BigEndian.Uint32(data[3:])}
	for record := range uint8(perPage) {
		if [recordSize]byte(data[offsetOf(record):]) == [recordSize]byte{} {
			continue
		}
		p.records = record + 1
		r, intact := p.reading(data, record)
		if !intact && r.Marks != released {
			damaged = append(damaged, record)
		}
		for standing := range standings {
			if intact && r.Marks.has(standing) {
				in[standing] |= 1 << record
			}
		}
	}
	return p, in, damaged
}

func offsetOf(record uint8) int { return headerSize + int(record)*recordSize }

func checksum(header, body []byte) uint16 {
	return uint16(crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, body))
}

func (p *page) record(r *Reading) []byte {
	b := binary.BigEndian.AppendUint16(append(make([]byte, 0, recordSize), byte(written)), uint16(r.Period-roster.Period(p.first)))
	b = append(binary.BigEndian.AppendUint16(b, uint16(r.Value)), r.X, r.Y)
	return binary.BigEndian.AppendUint16(b, checksum(p.header(), b[1:]))
}

func (p *page) reading(data *[PageData]byte, record uint8) (_ Reading, intact bool) {
	b := data[offsetOf(record):]
	marks := Marks(b[0])
	if marks != released {
		marks &= written - 1
	}
	return Reading{
		Period: roster.Period(p.first) + roster.Period(binary.BigEndian.Uint16(b[1:])), Subregion: int(p.subregion), Alarming: p.alarming,
		Value: roster.Value(binary.BigEndian.Uint16(b[3:])), X: b[5], Y: b[6], Marks: marks, Place: Place{p, record},
	}, binary.BigEndian.Uint16(b[7:]) == checksum(data[:headerSize], b[1:7])
}
