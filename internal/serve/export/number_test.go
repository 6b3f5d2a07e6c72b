package export

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestNumbersAndTimesAreWrittenAsTheStandardLibraryDoes(t *testing.T) {
	for i := range 100_000 {
		for _, x := range []float64{float64(i-40_000) / 10, float64(i) / 1000, float64(i) / 10_000, float64(rand.Int64N(1e10)) / 1000, math.Float64frombits(rand.Uint64()) / 1e290} {
			if got, want := string(appendNumber(nil, x)), strconv.FormatFloat(x, 'f', -1, 64); got != want {
				t.Fatalf("%s is written as %s", want, got)
			}
		}
		at := api.Time(rand.Int64N(3e14) - 1e13)
		if got, want := at.String(), time.UnixMilli(int64(at)).UTC().Format("2006-01-02T15:04:05.000Z"); got != want {
			t.Fatalf("%s is written as %s", want, got)
		}
	}
}
