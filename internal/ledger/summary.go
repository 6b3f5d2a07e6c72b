package ledger

import (
	"encoding/binary"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// summary is what every query needs of one kind of a sealed interval.
type summary struct {
	// totals are counted by the kind's alarm limits.
	totals
	fit rate.Stored
	// middles are, for each of tailShares, the values whose rows are in neither tail.
	middles [len(tailShares)]roster.Range
	// segment has the readings, unless it is zero. checksum is of their packed form.
	segment  signedlog.Hash
	checksum uint32
	// disputed says that a reading was withheld or has two versions. Only the pages can then answer.
	disputed bool
	notes    packedNotes
}

func (s *summary) inUnion() bool { return s.segment == signedlog.Hash{} }

func (s *summary) pack() []byte {
	b := append([]byte(nil), s.segment[:]...)
	for _, word := range s.fit {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	for _, middle := range s.middles {
		b = varint.Append(b, int64(middle.Min), int64(middle.Max))
	}
	b = varint.Append(s.appendTo(b), int64(s.checksum), int64(flag(s.disputed)))
	return append(b, s.notes...)
}

// unpack leaves the notes in the record's memory.
func (s *summary) unpack(record []byte) {
	r := varint.Reader(record[copy(s.segment[:], record):])
	for i := range s.fit {
		s.fit[i], r = binary.LittleEndian.Uint64(r), r[8:]
	}
	for i := range s.middles {
		s.middles[i] = roster.Range{Min: roster.Value(r.Next()), Max: roster.Value(r.Next())}
	}
	s.totals = readTotals(&r)
	s.checksum, s.disputed = uint32(r.Next()), r.Next() != 0
	s.notes = packedNotes(r)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}
