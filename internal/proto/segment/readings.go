package segment

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Reading is a value whose tag was genuine.
type Reading struct {
	roster.Slot
	Value roster.Value
	// X is where along the subregion it was taken, as in the report.
	X uint8
}

// Readings are stored by column: sensors, periods, values and positions. Each
// column is the differences between neighbours, as varints, in a Zstandard frame.
type Readings []Reading

const columns = 4

// With these options neither call can fail.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<17))
	decompressor, _ = zstd.NewReader(nil)
)

var errColumns = errors.New("the columns of readings do not match")

// MarshalBinary packs the readings.
func (rs Readings) MarshalBinary() ([]byte, error) {
	var plain, packed [columns][]byte
	var last [columns]int64
	for _, r := range rs {
		for c, v := range [columns]int64{int64(r.Sensor), int64(r.Period), int64(r.Value), int64(r.X)} {
			plain[c], last[c] = binary.AppendVarint(plain[c], v-last[c]), v
		}
	}
	for c := range plain {
		packed[c] = compressor.EncodeAll(plain[c], nil)
	}
	return codec.Encode(packed), nil
}

// UnmarshalBinary unpacks the readings.
func (rs *Readings) UnmarshalBinary(b []byte) error {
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
