package export

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// stormAnswer is as large as the example answer in a storm.
func stormAnswer() *api.Answer {
	a := sample(320)
	a.Subregions = slices.Repeat(a.Subregions[:1], 16)
	a.Gaps = slices.Repeat([]api.Gap{{Sensor: 8101, From: noon, To: noon, Cause: api.Undetermined, KM: new(20.125),
		Reason: "silent: neither the reading nor a digest of it has arrived"}}, 200)
	return a
}

func BenchmarkWrite(b *testing.B) {
	a, text := stormAnswer(), []byte(nil)
	for name, format := range Formats {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				text, _ = format(text[:0], a, nil)
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	a := stormAnswer()
	for _, c := range []struct {
		name   string
		format Format
		read   func([]byte, *api.Answer) error
	}{
		{"arrow", Arrow, ReadArrow},
		{"json", JSON, ReadJSON},
		{"standard-json", JSON, func(text []byte, a *api.Answer) error { return json.Unmarshal(text, a) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var text bytes.Buffer
			err := c.format.To(&text, a)
			for err == nil && b.Loop() {
				err = c.read(text.Bytes(), new(api.Answer))
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}

// BenchmarkExample writes the example answer of a calm levee, whose rows are on a list.
func BenchmarkExample(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	a, text := sample(0), []byte(nil)
	a.Subregions, a.Gaps, a.Pending = slices.Repeat(a.Subregions[:1], 16), nil, nil
	var shared excerpt.List
	for s := range a.Subregions {
		run := excerpt.Run{Places: placesOf(s, func(x int) float64 { return float64(1+500*s+2*x) / 1000 })}
		for i := range 20 {
			run.Rows = append(run.Rows, excerpt.Row{Time: noon + api.Time(30_000*i+r.IntN(30_000)), Sensor: int32(200*s + r.IntN(200)), Value: roster.Value(801 + r.IntN(150)), X: uint8(r.IntN(250))})
		}
		shared.AddSpelt(excerpt.SpellingOf(run), 0, len(run.Rows), roster.AllValues)
	}
	b.ReportAllocs()
	for b.Loop() {
		text, _ = SharingFormats["json"].Append(text[:0], a, &shared, nil)
	}
}
