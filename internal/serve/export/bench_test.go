package export

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"example.com/levee/api"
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
