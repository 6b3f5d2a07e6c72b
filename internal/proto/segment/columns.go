package segment

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Releases up to 0.4.0 stored readings as a CBOR array of columns: sensors, periods, values and positions.
// Each column is the differences between neighbours, as varints, in a Zstandard frame.

const columns = 4

var decompressor, _ = zstd.NewReader(nil) // without options it cannot fail

var errColumns = errors.New("the columns of readings do not match")

func (rs *Readings) unmarshalColumns(b []byte) error {
	var column [columns][]byte
	err := codec.DecodeOwn(b, &column)
	for c := 0; c < columns && err == nil; c++ {
		column[c], err = decompressor.DecodeAll(column[c], nil)
	}
	if err != nil {
		return err
	}
	all := make(Readings, 0, len(column[0]))
	for last := [columns]int64{}; len(column[0]) > 0; {
		for c := range column {
			step, size := binary.Varint(column[c])
			if size <= 0 {
				return errColumns
			}
			column[c], last[c] = column[c][size:], last[c]+step
		}
		slot := roster.Slot{Sensor: roster.SensorID(last[0]), Period: roster.Period(last[1])}
		all = append(all, Reading{slot, roster.Value(last[2]), uint8(last[3])})
	}
	*rs = all
	return nil
}
