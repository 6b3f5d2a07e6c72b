package kept

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// MaxSize bounds a record's Body.
const MaxSize = 256 << 10

// body is an answer with its readings in columns. Its CBOR, compressed by Zstandard, is a stored format.
type body struct {
	Rest api.Answer `cbor:"1,keyasint"`
	// Columns has each reading's subregion, sensor, time, value and km, less the reading's before. The last two are places in Values and KMs.
	Columns [5][]int64 `cbor:"2,keyasint"`
	Values  []float64  `cbor:"3,keyasint"`
	KMs     []float64  `cbor:"4,keyasint"`
}

// With these options neither can fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil)
		return d
	})
)

func pack(a *api.Answer) []byte {
	b := body{Rest: *a}
	b.Rest.Readings = nil
	value, km := numbering(&b.Values), numbering(&b.KMs)
	var last [5]int64
	for _, r := range a.Readings {
		row := [5]int64{int64(r.Subregion), int64(r.Sensor), int64(r.Time), value(r.Value), km(r.KM)}
		for i := range row {
			b.Columns[i] = append(b.Columns[i], row[i]-last[i])
		}
		last = row
	}
	return compressor().EncodeAll(codec.Encode(b), nil)
}

// numbering returns what gives a number's place in a list, to which it adds the new ones.
func numbering(list *[]float64) func(float64) int64 {
	places := map[float64]int64{}
	return func(x float64) int64 {
		place, known := places[x]
		if !known {
			place = int64(len(*list))
			places[x], *list = place, append(*list, x)
		}
		return place
	}
}

// Answer returns the entries of a checked record that has some. Its label and counts are the whole answer's, even if it was cut.
func (r Record) Answer() (*api.Answer, error) {
	var b body
	plain, err := decompressor().DecodeAll(r.Body, nil)
	if err := cmp.Or(err, codec.DecodeOwn(plain, &b)); err != nil {
		return nil, fmt.Errorf("the signed entries cannot be read: %w", err)
	}
	a := &b.Rest
	a.Readings = make([]api.Reading, len(b.Columns[0]))
	var row [5]int64
	for n := range a.Readings {
		for i := range row {
			row[i] += b.Columns[i][n]
		}
		a.Readings[n] = api.Reading{Subregion: int(row[0]), Sensor: int(row[1]), Time: api.Time(row[2]), Value: b.Values[row[3]], KM: b.KMs[row[4]]}
	}
	return a, nil
}

func countsOf(a *api.Answer) api.EntryCounts {
	return api.EntryCounts{Readings: len(a.Readings), Gaps: len(a.Gaps), Pending: len(a.Pending)}
}

// fit packs as much of an answer as MaxSize allows. The longest lists are cut first, each to its gravest entries.
func fit(a *api.Answer) (packed []byte, fitted api.EntryCounts, err error) {
	direction := 1.0
	if q := a.Query; q.Above == nil && q.Min == nil && (q.Below != nil || q.Max != nil) {
		direction = -1
	}
	cut := *a
	for packed = pack(a); len(packed) > MaxSize; packed = pack(&cut) {
		longest := max(len(cut.Readings), len(cut.Gaps), len(cut.Pending))
		if longest == 0 {
			return nil, fitted, fmt.Errorf("the labels of its %d subregions alone take over %d KiB", len(a.Subregions), MaxSize>>10)
		}
		most := int(0.97 * float64(longest) * MaxSize / float64(len(packed)))
		cut.Readings = gravest(cut.Readings, most, func(r api.Reading) float64 { return direction * r.Value })
		cut.Gaps = gravest(cut.Gaps, most, gravityOfGap)
		cut.Pending = gravest(cut.Pending, most, func(p api.Pending) float64 { return float64(p.Time) })
	}
	return packed, countsOf(&cut), nil
}

func gravityOfGap(g api.Gap) float64 {
	switch {
	case g.Cause == api.Withheld:
		return 2
	case g.Band != nil:
		return 1
	}
	return 0
}

// gravest returns so many of a list, in the list's order.
func gravest[T any](list []T, most int, gravity func(T) float64) []T {
	if len(list) <= most {
		return list
	}
	ranked := make([]float64, len(list))
	for i := range list {
		ranked[i] = gravity(list[i])
	}
	slices.Sort(ranked)
	// least is the gravest that is left out. Of those just as grave, so many ties still fit.
	least, ties := ranked[len(list)-most-1], 0
	for _, g := range ranked[len(list)-most:] {
		if g == least {
			ties++
		}
	}
	chosen := make([]T, 0, most)
	for _, item := range list {
		if g := gravity(item); g > least {
			chosen = append(chosen, item)
		} else if g == least && ties > 0 {
			chosen, ties = append(chosen, item), ties-1
		}
	}
	return chosen
}
