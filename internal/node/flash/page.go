package flash

import (
	"encoding/binary"
	"math"

	"example.com/levee/internal/proto/roster"
)

// A page of readings begins with its kind (1 byte), its subregion (2) and its first period (8). Records follow, as they
// are taken: marks (1), periods after the first (2), value (2) and position (2). Only the marks ever change, by gaining bits.
const (
	headerSize = 11
	recordSize = 7
	perPage    = (PageSize - headerSize) / recordSize
)

// The kinds of page.
const (
	ordinaryPage = 1 + iota
	alarmingPage
	// countPage holds the number of readings dropped (8 bytes).
	countPage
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
	released
)

// source is what the readings of a page have in common.
type source struct {
	subregion uint16
	alarming  bool
}

// page is what is kept in memory of a page of readings.
type page struct {
	first roster.Period
	// in has a bit for each record, by the standings that it has.
	in [standings]uint64
	at Page
	source
	records uint8
}

// held has a bit for each record that has not been let go.
func (p *page) held() uint64 { return p.in[Unlogged] | p.in[WithPrimary] | p.in[WithBackup] }

// takes reports whether a reading of that period can be the page's next.
func (p *page) takes(period roster.Period) bool {
	return p.records < perPage && p.first <= period && period-p.first <= math.MaxUint16
}

func (p *page) header() []byte {
	kind := byte(ordinaryPage)
	if p.alarming {
		kind = alarmingPage
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{kind}, p.subregion), uint64(p.first))
}

func parsePage(at Page, data *[PageSize]byte) *page {
	p := &page{at: at, source: source{binary.BigEndian.Uint16(data[1:]), data[0] == alarmingPage}, first: roster.Period(binary.BigEndian.Uint64(data[3:]))}
	for p.records < perPage && Marks(data[offsetOf(p.records)])&written != 0 {
		p.records++
	}
	return p
}

func offsetOf(record uint8) int { return headerSize + int(record)*recordSize }

func (p *page) appendRecord(b []byte, r *Reading) []byte {
	b = binary.BigEndian.AppendUint16(append(b, byte(written)), uint16(r.Period-p.first))
	return append(binary.BigEndian.AppendUint16(b, uint16(r.Value)), r.X, r.Y)
}

func (p *page) reading(data *[PageSize]byte, record uint8) Reading {
	b := data[offsetOf(record):]
	return Reading{
		Period: p.first + roster.Period(binary.BigEndian.Uint16(b[1:])), Subregion: int(p.subregion), Alarming: p.alarming,
		Value: roster.Value(binary.BigEndian.Uint16(b[3:])), X: b[5], Y: b[6], Marks: Marks(b[0]) &^ written, Place: Place{p, record},
	}
}
