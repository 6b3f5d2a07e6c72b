package export

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

func placesOf(subregion int, km func(x int) float64) *excerpt.Places {
	p := &excerpt.Places{Subregion: subregion}
	for x := range p.KM {
		p.KM[x] = km(x)
	}
	return p
}

// The rows have every value, sensors of every length, and times on both sides of each hour.
func TestListedRowsAreWrittenAsAnAnswersOwn(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	a, whole := sample(5), sample(5)
	var shared excerpt.List
	value := 0
	for i, places := range []*excerpt.Places{
		placesOf(2, func(x int) float64 { return float64(1001+2*x) / 1000 }),
		placesOf(3, func(x int) float64 { return float64(x) / 1000 }), // JSON leaves out the first
		placesOf(40, func(x int) float64 { return float64(x+1) / 3 }), // these are too long to keep
		placesOf(roster.MaxSubregions-1, func(x int) float64 { return 12345678901.001 + float64(x) }),
	} {
		part := api.Part{Subregion: places.Subregion, Label: labels[(i+2)%len(labels)]}
		a.Subregions, whole.Subregions = append(a.Subregions, part), append(whole.Subregions, part)
		run, at := excerpt.Run{Places: places}, []api.Time{0, noon, noon, noon}[i]
		for range []int{1 << 16, 500, 500, 5000}[i] {
			at += []api.Time{0, 1, api.Time(r.IntN(5000)), hourMillis - 1 - at%hourMillis, 40 * hourMillis}[r.IntN(3+r.IntN(50)/48*2)]
			sensor := []int32{0, roster.MaxSensors - 1, 9999, 10_000, r.Int32N(roster.MaxSensors) >> r.IntN(24)}[min(4, r.IntN(20))]
			row := excerpt.Row{Time: at, Sensor: sensor, Value: roster.Value(value), X: uint8(r.IntN(256))}
			run.Rows, value = append(run.Rows, row), value+1
			whole.Readings = append(whole.Readings, api.Reading{Sensor: int(sensor), Subregion: places.Subregion, Time: at, Value: float64(row.Value) / 10, KM: places.KM[row.X]})
		}
		shared.Add(run, roster.AllValues)
	}
	for name, format := range SharingFormats {
		var want, got bytes.Buffer
		last, err := format.Append(nil, a, &shared, func(piece []byte) error {
			if len(piece) > Piece+rowsAtOnce*mostRowBytes {
				t.Errorf("%s: a piece has %d bytes", name, len(piece))
			}
			return FlushTo(&got)(piece)
		})
		if err := errors.Join(err, Formats[name].To(&want, whole)); err != nil || !bytes.Equal(append(got.Bytes(), last...), want.Bytes()) {
			t.Errorf("%s in pieces: the text differs, %v", name, err)
		}
		if text, err := format.Append(nil, a, &shared, nil); err != nil || !bytes.Equal(text, want.Bytes()) {
			t.Errorf("%s whole: the text differs, %v", name, err)
		}
		gone := errors.New("the reader has gone")
		if _, err := format.Append(nil, a, &shared, func([]byte) error { return gone }); !errors.Is(err, gone) {
			t.Errorf("%s without a reader: %v", name, err)
		}
	}
}
