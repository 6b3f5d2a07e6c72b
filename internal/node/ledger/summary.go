package ledger

import (
	"encoding/binary"
	"iter"

	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// summary is what every query needs of one kind of a sealed interval.
type summary struct {
	// totals are counted by the kind's alarm limits.
	totals
	fit rate.Stored
	// middle is the values whose rows are in neither highest nor lowest.
	middle roster.Range
	// segment has the readings, unless it is zero. checksum is of their packed form.
	segment  signedlog.Hash
	checksum uint32
	// disputed says that a reading was withheld or has two versions. Only the pages can then answer.
	disputed bool
	// notes are packed in order of time.
	notes []byte
}

func (s *summary) inUnion() bool { return s.segment == signedlog.Hash{} }

func (s *summary) pack() []byte {
	b := append([]byte(nil), s.segment[:]...)
	for _, word := range s.fit {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	b = appendVarints(s.appendTo(b), int64(s.middle.Min), int64(s.middle.Max), int64(s.checksum), int64(flag(s.disputed)))
	return append(b, s.notes...)
}

// unpack leaves the notes in the record's memory.
func (s *summary) unpack(record []byte) {
	r := varints(record[copy(s.segment[:], record):])
	for i := range s.fit {
		s.fit[i], r = binary.LittleEndian.Uint64(r), r[8:]
	}
	s.totals = r.totals()
	s.middle = roster.Range{Min: roster.Value(r.next()), Max: roster.Value(r.next())}
	s.checksum, s.disputed = uint32(r.next()), r.next() != 0
	s.notes = r
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func appendVarints(b []byte, all ...int64) []byte {
	for _, n := range all {
		b = binary.AppendVarint(b, n)
	}
	return b
}

// varints is the unread part of a record whose checksum holds.
type varints []byte

func (v *varints) next() int64 {
	n, size := binary.Varint(*v)
	*v = (*v)[size:]
	return n
}

// sealedNote is as much of a missing reading's note as an answer shows.
type sealedNote struct {
	note
	period roster.Period
	// seen is the period of the sensor's last reading before it, at x. It is period itself if that would take another interval to tell.
	seen roster.Period
	x    uint8
}

// A packed slot is a sensor, and a period counted from the interval's first.
func appendSlot(b []byte, id roster.SensorID, offset roster.Period) []byte {
	return binary.LittleEndian.AppendUint32(b, uint32(id)<<8|uint32(offset))
}

func unpackSlot(b []byte) (_ roster.SensorID, offset roster.Period) {
	return roster.SensorID(binary.LittleEndian.Uint32(b) >> 8), roster.Period(b[0])
}

const packedNoteSize = 9

func (n *sealedNote) appendTo(b []byte, first roster.Period) []byte {
	return append(appendSlot(b, n.Key.sensor(), n.period-first), byte(n.Band), byte(len(n.Witnesses)), flag(n.Denial != nil), byte(n.seen-first), n.x)
}

// These stand in for the witnesses and denials of sealed notes, which an answer only counts.
var (
	someWitnesses [256]roster.SensorID
	someDenial    = [2]*Denial{1: {}}
)

// eachNote yields the notes of the interval that begins with a period.
func (s *summary) eachNote(plan *roster.Plan, first roster.Period) iter.Seq[sealedNote] {
	return func(yield func(sealedNote) bool) {
		for b := s.notes; len(b) > 0; b = b[packedNoteSize:] {
			id, offset := unpackSlot(b)
			n := note{Key: slotKeyOf(plan, id), Band: roster.Band(b[4]), Witnesses: someWitnesses[:b[5]], Denial: someDenial[b[6]]}
			if !yield(sealedNote{n, first + offset, first + roster.Period(b[7]), b[8]}) {
				return
			}
		}
	}
}
