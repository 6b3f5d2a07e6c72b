package export

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
)

// fillAtRandom sets any of the fields that a value has, so a field that is added to the API shows here if no encoder writes it.
func fillAtRandom(r *rand.Rand, v reflect.Value) {
	switch empty := r.IntN(4) == 0; v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			fillAtRandom(r, field)
		}
	case reflect.Slice, reflect.Array:
		if n := r.IntN(3); v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fillAtRandom(r, v.Index(i))
		}
	case reflect.Pointer:
		if !empty {
			v.Set(reflect.New(v.Type().Elem()))
			fillAtRandom(r, v.Elem())
		}
	case reflect.Bool:
		v.SetBool(empty)
	case reflect.String:
		v.SetString([]string{"", "complete", `"Pump" <house> \ é`}[r.IntN(3)])
	case reflect.Float64:
		v.SetFloat([]float64{0, -0.5, 1e-7, float64(r.IntN(1e6)) / 1000, r.Float64()}[r.IntN(5)])
	default:
		if !empty {
			v.SetInt(r.Int64N(1 << r.IntN(42)))
		}
	}
}

func checkAgainstTheStandardLibrary[T any](t *testing.T, write func([]byte, *T, Flush) ([]byte, error)) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		v := new(T)
		fillAtRandom(r, reflect.ValueOf(v).Elem())
		want, _ := json.Marshal(v)
		if got, err := write(nil, v, nil); err != nil || string(got) != string(want)+"\n" {
			t.Fatalf("got  %s\nwant %s: %v", got, want, err)
		}
	}
}

func TestEveryFieldOfASummaryIsWrittenAsTheStandardLibraryDoes(t *testing.T) {
	checkAgainstTheStandardLibrary(t, OverviewJSON)
	checkAgainstTheStandardLibrary(t, LatestFormats["json"])
	checkAgainstTheStandardLibrary(t, SeriesJSON)
}
