package ledger

import (
	"encoding/binary"
	"iter"

	"example.com/levee/internal/proto/roster"
)

// sealedNote is as much of a missing reading's note as an answer shows.
type sealedNote struct {
	note
	period roster.Period
	// before and after are the sensor's nearest readings, which mostly saves a search for where it was.
	before, after nearest
}

// nearest is a reading in the same subregion and interval as a note, with only notes between them. It is unknown if periods is 0.
type nearest struct {
	// periods is how far it is from the note.
	periods, x uint8
}

// A packed slot is a sensor, and a period counted from the interval's first.
func appendSlot(b []byte, id roster.SensorID, offset roster.Period) []byte {
	return binary.LittleEndian.AppendUint32(b, uint32(id)<<8|uint32(offset))
}

func unpackSlot(b []byte) (_ roster.SensorID, offset roster.Period) {
	return roster.SensorID(binary.LittleEndian.Uint32(b) >> 8), roster.Period(b[0])
}

// packedNotes are in order of time.
type packedNotes []byte

const packedNoteSize = 11

func (n *sealedNote) appendTo(b packedNotes, first roster.Period) packedNotes {
	b = append(appendSlot(b, n.Key.sensor(), n.period-first), byte(n.Band), byte(len(n.Witnesses)), flag(n.Denial != nil))
	return append(b, n.before.periods, n.before.x, n.after.periods, n.after.x)
}

// These stand in for the witnesses and denials of sealed notes, which an answer only counts.
var (
	someWitnesses [256]roster.SensorID
	someDenial    = [2]*Denial{1: {}}
)

// each yields the notes, given the first period of their interval.
func (notes packedNotes) each(plan *roster.Plan, first roster.Period) iter.Seq[sealedNote] {
	return func(yield func(sealedNote) bool) {
		for b := notes; len(b) > 0; b = b[packedNoteSize:] {
			id, offset := unpackSlot(b)
			n := note{Key: slotKeyOf(plan, id), Band: roster.Band(b[4]), Witnesses: someWitnesses[:b[5]], Denial: someDenial[b[6]]}
			if !yield(sealedNote{n, first + offset, nearest{b[7], b[8]}, nearest{b[9], b[10]}}) {
				return
			}
		}
	}
}
