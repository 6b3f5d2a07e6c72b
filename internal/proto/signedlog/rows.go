package signedlog

import (
	"cmp"
	"encoding/binary"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Row is a reading as storage knows it. Storage cannot check a sensor's tag,
// so a Row may be one that no sensor produced.
type Row struct {
	roster.Slot
	Value roster.Value
}

// CompareRows orders rows by period, sensor and value.
func CompareRows(a, b Row) int {
	switch {
	case a.Period != b.Period:
		return cmp.Compare(a.Period, b.Period)
	case a.Sensor != b.Sensor:
		return cmp.Compare(a.Sensor, b.Sensor)
	}
	return cmp.Compare(a.Value, b.Value)
}

// A row is packed in one word, which lacks its lap: the period's fourth byte.
const rowSize = 8

func lapOf(p roster.Period) uint8 { return uint8(p / roster.NarrowPeriods) }

func (r Row) word() uint64 {
	return uint64(r.Period)<<40 | uint64(r.Sensor)<<16 | uint64(uint16(r.Value))
}

func appendRow(b []byte, r Row) []byte { return binary.BigEndian.AppendUint64(b, r.word()) }

func rowAt(lap uint8, b []byte) Row { return rowOf(lap, binary.BigEndian.Uint64(b)) }

func rowOf(lap uint8, w uint64) Row {
	period := roster.Period(lap)*roster.NarrowPeriods + roster.Period(w>>40)
	return Row{roster.Slot{Sensor: roster.SensorID(w >> 16 & 0xffffff), Period: period}, roster.Value(w)}
}

// Rows encodes as a string of words if all are of the first lap, and otherwise as a list of runs.
type Rows []Row

// run is consecutive rows of one lap.
type run struct {
	_     struct{} `cbor:",toarray"`
	Lap   uint8
	Words []byte
}

// MarshalCBOR packs the rows.
func (rows Rows) MarshalCBOR() ([]byte, error) {
	runs, words := []run{{Words: []byte{}}}, make([]byte, 0, len(rows)*rowSize)
	for i, r := range rows {
		if lap := lapOf(r.Period); i == 0 {
			runs[0].Lap = lap
		} else if lap != lapOf(rows[i-1].Period) {
			runs, words = append(runs, run{Lap: lap}), words[len(words):]
		}
		words = appendRow(words, r)
		runs[len(runs)-1].Words = words
	}
	if len(runs) == 1 && runs[0].Lap == 0 {
		return codec.Encode(runs[0].Words), nil
	}
	return codec.Encode(runs), nil
}

// UnmarshalCBOR unpacks the rows, and takes no other form of them.
func (rows *Rows) UnmarshalCBOR(item []byte) error {
	const majorType, array = 7 << 5, 4 << 5
	runs := make([]run, 1)
	var into any = &runs[0].Words
	if item[0]&majorType == array {
		into = &runs
	}
	if err := codec.Decode(item, into); err != nil {
		return err
	}
	*rows = make(Rows, 0, len(item)/rowSize)
	for _, r := range runs {
		for b := r.Words; len(b) >= rowSize; b = b[rowSize:] {
			*rows = append(*rows, rowAt(r.Lap, b))
		}
	}
	return nil
}
