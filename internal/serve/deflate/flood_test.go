package deflate_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	general "github.com/klauspost/compress/flate"

	"example.com/levee/api"
	"example.com/levee/internal/serve/deflate"
	"example.com/levee/internal/serve/export"
)

var compressors = map[string]deflate.Func{"json": deflate.AppendText, "csv": deflate.AppendText, "arrow": deflate.AppendColumns}

// flood returns the example answer in a flood.
func flood(tb testing.TB, format string) []byte {
	r, a := rand.New(rand.NewPCG(1, 2)), &api.Answer{Label: api.Complete}
	for s := 40; s < 56; s++ {
		a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: api.Complete})
		sensors := r.Perm(100)
		for i := range 1900 {
			member := sensors[i%100]
			a.Readings = append(a.Readings, api.Reading{Sensor: 200*s + 2*member + 1, Subregion: s, Time: api.Time(1799064000000 + 300*i + member),
				Value: float64(801+r.IntN(1+r.IntN(250))) / 10, KM: float64(500*s+5*member+2*r.IntN(2)) / 1000})
		}
	}
	text, err := export.Formats[format](nil, a, nil)
	if err != nil {
		tb.Fatal(err)
	}
	return text
}

func inPieces(buf, text []byte, compress deflate.Func) []byte {
	for piece := range slices.Chunk(text, export.Piece) {
		buf = compress(buf, piece)
	}
	return buf
}

func TestAFloodShrinks(t *testing.T) {
	for format, times := range map[string]int{"json": 6, "csv": 5, "arrow": 3} {
		text := flood(t, format)
		blocks := inPieces(nil, text, compressors[format])
		if times*len(blocks) > len(text) || !bytes.Equal(deflate.Inflate(t, blocks), text) {
			t.Errorf("%s: %d bytes became %d, or came back changed", format, len(text), len(blocks))
		}
	}
}

// BenchmarkFlood sets this package beside a general compressor at its quickest.
func BenchmarkFlood(b *testing.B) {
	w, _ := general.NewWriter(nil, general.BestSpeed)
	library := func(buf, input []byte) []byte {
		out := bytes.NewBuffer(buf)
		w.Reset(out)
		_, _ = w.Write(input)
		_ = w.Flush()
		return out.Bytes()
	}
	for format, own := range compressors {
		text := flood(b, format)
		for name, compress := range map[string]deflate.Func{"own": own, "library": library} {
			b.Run(format+"/"+name, func(b *testing.B) {
				var blocks []byte
				for b.Loop() {
					blocks = inPieces(blocks[:0], text, compress)
				}
				b.ReportMetric(float64(len(text))/float64(len(blocks)), "times")
			})
		}
	}
}
