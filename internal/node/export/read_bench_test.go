package export

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"example.com/levee/api"
)

// BenchmarkRead is a client's work for the example answer in a storm.
func BenchmarkRead(b *testing.B) {
	a := sample(320)
	a.Subregions = slices.Repeat(a.Subregions[:1], 16)
	a.Gaps = slices.Repeat([]api.Gap{{Sensor: 8101, From: noon, To: noon, Cause: api.Undetermined, KM: new(20.125),
		Reason: "silent: neither the reading nor a digest of it has arrived"}}, 200)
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
