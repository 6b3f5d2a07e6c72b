package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// page is the authentic readings taken in one subregion in one period.
type page struct {
	// Rows are the delivered readings of each kind. A slot has several only if its sensor gave
	// several versions.
	Rows [roster.Kinds]rows `cbor:"1,keyasint"`
	// Notes are the few readings that are missing or withheld, sorted by Key. A slot has no
	// missing note for a band in which it has a row.
	Notes []note `cbor:"2,keyasint,omitempty"`
	// Conflicts are the sensors that gave more than one version of their slot.
	Conflicts []roster.SensorID `cbor:"3,keyasint,omitempty"`
	dirty     bool
	// shared is set if the page is not the ledger's own to change: it is empty, or from segments.
	shared bool
	sheets madeSheets
}

// slotKey identifies a slot within its page. The bits are the sensor's phase in milliseconds
// and then its id (24 bits), so keys sort by time.
type slotKey uint64

func slotKeyOf(plan *roster.Plan, id roster.SensorID) slotKey {
	return slotKey(plan.Phase(id)/time.Millisecond)<<24 | slotKey(id)
}

func (p slotKey) sensor() roster.SensorID { return roster.SensorID(p & 0xffffff) }
func (p slotKey) millis() int64           { return int64(p >> 24) }

// row packs a slotKey, the report's X (8 bits) and the value (16 bits) into one word, so that
// a query scans little memory. Rows sort by key.
type row uint64

func rowOf(p slotKey, x uint8, v roster.Value) row { return row(p)<<24 | row(x)<<16 | row(uint16(v)) }

func (r row) key() slotKey        { return slotKey(r >> 24) }
func (r row) x() uint8            { return uint8(r >> 16) }
func (r row) value() roster.Value { return roster.Value(r) }

// rows are sorted and distinct.
type rows []row

// from returns the index of the first row at or after a key.
func (rs rows) from(p slotKey) int {
	i, _ := slices.BinarySearch(rs, rowOf(p, 0, 0))
	return i
}

// at returns the versions delivered for one slot.
func (rs rows) at(p slotKey) rows {
	rs = rs[rs.from(p):]
	n := 0
	for n < len(rs) && rs[n].key() == p {
		n++
	}
	return rs[:n]
}

const rowSize = 8

// MarshalBinary packs the rows.
func (rs rows) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, len(rs)*rowSize)
	for _, r := range rs {
		b = binary.LittleEndian.AppendUint64(b, uint64(r))
	}
	return b, nil
}

// UnmarshalBinary unpacks the rows.
func (rs *rows) UnmarshalBinary(b []byte) error {
	*rs = make(rows, len(b)/rowSize)
	rs.fill(b)
	return nil
}

func (rs rows) fill(packed []byte) {
	for i := range rs {
		rs[i], packed = row(binary.LittleEndian.Uint64(packed)), packed[rowSize:]
	}
}

// note is a reading that an answer may have to list as a gap.
type note struct {
	Key  slotKey     `cbor:"1,keyasint"`
	Band roster.Band `cbor:"2,keyasint"`
	// Witnesses carried its digest. They are dropped with the note when a
	// missing reading arrives, and read from the logs again if it is withheld.
	Witnesses []roster.SensorID `cbor:"3,keyasint,omitempty"`
	// Denial names the signed replies to its challenge, once there are any.
	Denial *Denial `cbor:"4,keyasint,omitempty"`
	// Proof is the office batch that proves it withheld. Value is then known,
	// and the page has its row.
	Proof *signedlog.Head `cbor:"5,keyasint,omitempty"`
	Value roster.Value    `cbor:"6,keyasint,omitempty"`
	// place is nil unless the note is likely to be read often.
	place *keptPlace
}

// Denial names a challenge that primary and backup answered without the reading.
type Denial = segment.Denial

func (n *note) missing() bool { return n.Proof == nil }

func noteOf(plan *roster.Plan, n segment.Note) note {
	return note{slotKeyOf(plan, n.Slot.Sensor), n.Band, n.Witnesses, n.Denial, n.Proof, n.Value, nil}
}

// notesAt returns the bounds of one slot's notes.
func (p *page) notesAt(at slotKey) (first, end int) {
	first, _ = slices.BinarySearchFunc(p.Notes, at, func(n note, at slotKey) int { return int(n.Key) - int(at) })
	for end = first; end < len(p.Notes) && p.Notes[end].Key == at; end++ {
	}
	return first, end
}

// missingAt returns the index of the note for a missing reading, or -1.
func (p *page) missingAt(at slotKey, band roster.Band) int {
	for i, end := p.notesAt(at); i < end; i++ {
		if p.Notes[i].missing() && p.Notes[i].Band == band {
			return i
		}
	}
	return -1
}

// versions counts the distinct readings claimed for one slot.
func (p *page) versions(kind roster.Kind, at slotKey) int {
	count := len(p.Rows[kind].at(at))
	for i, end := p.notesAt(at); i < end; i++ {
		if p.Notes[i].missing() {
			count++
		}
	}
	return count
}

func decodePage(blob []byte) *page {
	p := new(page)
	decodePageInto(p, blob)
	return p
}

// keepPlaces is for a page that will stay in memory.
func (p *page) keepPlaces() *page {
	for i := range p.Notes {
		p.Notes[i].place = new(keptPlace)
	}
	return p
}

func decodePageInto(p any, blob []byte) {
	if err := codec.DecodeOwn(blob, p); err != nil {
		panic(fmt.Errorf("a ledger page is damaged: %w", err))
	}
}

var emptyPage = page{shared: true}

// read returns a period's page, from memory, segments or the disk. The caller holds the lock,
// for reading at least, and must not change the page.
func (l *Ledger) read(s int, period roster.Period) *page {
	if p := l.subregion(s).pages[period]; p != nil {
		return p
	}
	if l.neverPaged(s, period) {
		return &emptyPage
	}
	if period >= l.floor && !l.subregion(s).hasPage(period) {
		if p := l.history.onePage(s, period); p != nil {
			return p
		}
	}
	if blob := l.disk.Get(pageKey(s, period)); blob != nil {
		return decodePage(blob)
	}
	l.requireNoPage(s, period)
	return &emptyPage
}

// edit returns a page to change. The caller holds the write lock.
func (l *Ledger) edit(s int, period roster.Period) *page {
	return l.editFound(s, period, l.read(s, period))
}

// editFound is edit for a page that has just been read.
func (l *Ledger) editFound(s int, period roster.Period, p *page) *page {
	l.dropExcerpts(s, period)
	p.sheets.drop()
	l.touch(s, period)
	if !p.dirty {
		if p.shared {
			p = p.clone()
		}
		l.subregion(s).notePage(period) // even one from the disk, which may have been dropped since the checkpoint
		p.dirty = true
		l.dirtyPages++
		l.subregion(s).pages[period] = p
	}
	return p
}
