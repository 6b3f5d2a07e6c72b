package sheet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"unique"

	"example.com/levee/internal/proto/roster"
)

// Sheet refers to the text of a sheet, which is a mark and then at least one row.
type Sheet = unique.Handle[string]

// Row is a reading within its sheet. Rows sort as an answer's readings do: by time, sensor, value and place.
type Row uint64

const rowBytes = 8

// RowOf packs a reading that was taken so many milliseconds into its period.
func RowOf(millis int64, sensor roster.SensorID, v roster.Value, x uint8) Row {
	return Row(millis)<<48 | Row(sensor)<<24 | Row(uint16(v)^signBit)<<8 | Row(x)
}

// firstRowAt sorts before every row that was taken so many milliseconds into its period, and after all earlier ones.
func firstRowAt(millis int64) Row { return Row(millis) << 48 }

// signBit is flipped in a row, so that negative values sort first.
const signBit = 1 << 15

func (r Row) millis() int64       { return int64(r >> 48) }
func (r Row) sensor() int         { return int(r >> 24 & 0xffffff) }
func (r Row) value() roster.Value { return roster.Value(uint16(r>>8) ^ signBit) }
func (r Row) x() uint8            { return uint8(r) }

// New returns the sheet that has some rows. There must be at least one. It sorts them.
func New(subregion int, period roster.Period, rows []Row) Sheet {
	slices.Sort(rows)
	text := make([]byte, markBytes, markBytes+rowBytes*len(rows))
	for _, r := range rows {
		text = binary.BigEndian.AppendUint64(text, uint64(r))
	}
	appendMark(text[:0], subregion, period, period, sha256.Sum256(text[markBytes:]))
	return unique.Make(string(text))
}

// Bytes returns the memory that a sheet takes, once for the whole process.
func Bytes(s Sheet) int { return len(s.Value()) }

// SubregionOf returns where a sheet's rows were taken.
func SubregionOf(s Sheet) int { return markOf(s).subregion() }

// Within returns the sheets of the subregions from first to last, which are a part of the list.
func Within(sheets []Sheet, first, last int) []Sheet {
	return sheets[from(sheets, placeOf(first, 0)):from(sheets, placeOf(last+1, 0))]
}

// Since appends those of some sheets whose periods are not before a given one.
func Since(kept, sheets []Sheet, period roster.Period) []Sheet {
	for _, s := range sheets {
		if markOf(s).first() >= period {
			kept = append(kept, s)
		}
	}
	return kept
}

// Compare orders sheets by subregion and period.
func Compare(a, b Sheet) int { return cmp.Compare(markOf(a).place(), markOf(b).place()) }

// rows is the text of some rows, in order.
type rows string

func rowsOf(s Sheet) rows { return rows(s.Value()[markBytes:]) }

func (rs rows) len() int { return len(rs) / rowBytes }

func (rs rows) at(i int) Row {
	return Row(binary.BigEndian.Uint64([]byte(rs[i*rowBytes : (i+1)*rowBytes])))
}

// cut divides the rows into those that sort before a row, and the rest.
func (rs rows) cut(r Row) (before, rest rows) {
	i := sort.Search(rs.len(), func(i int) bool { return rs.at(i) >= r })
	return rs[:i*rowBytes], rs[i*rowBytes:]
}
