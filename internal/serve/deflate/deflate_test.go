package deflate

import (
	"bytes"
	"compress/flate"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	general "github.com/klauspost/compress/flate"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

var compressors = map[string]func(buf, input []byte) []byte{"json": AppendText, "csv": AppendText, "arrow": AppendColumns}

func inflate(tb testing.TB, blocks []byte) []byte {
	tb.Helper()
	text, err := io.ReadAll(flate.NewReader(bytes.NewReader(append(blocks, End...))))
	if err != nil {
		tb.Fatal(err)
	}
	return text
}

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

func inPieces(buf, text []byte, compress func(buf, input []byte) []byte) []byte {
	for piece := range slices.Chunk(text, export.Piece) {
		buf = compress(buf, piece)
	}
	return buf
}

func TestAFloodShrinks(t *testing.T) {
	for format, times := range map[string]int{"json": 6, "csv": 5, "arrow": 3} {
		text := flood(t, format)
		blocks := inPieces(nil, text, compressors[format])
		if times*len(blocks) > len(text) || !bytes.Equal(inflate(t, blocks), text) {
			t.Errorf("%s: %d bytes became %d, or came back changed", format, len(text), len(blocks))
		}
	}
}

// The inputs have copies of every length and distance, numbers of every length, and every byte. Their blocks are joined, in used memory.
func TestAnyInputComesBackWhole(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var all []byte
		blocks := bytes.Repeat([]byte{0xff}, r.IntN(1<<r.IntN(18)))[:0]
		for range 1 + r.IntN(3) {
			var input []byte
			alphabet := []string{"", "0123456789.-:", ",-./09:;\xad\xba", "\x00\x00\x00\x01"}[r.IntN(4)]
			for size := r.IntN(1 << (6 + r.IntN(12))); len(input) < size; {
				distance := []int{8, farthestCopy, farthestCopy + 1, farthestCopy + 8, 1 + r.IntN(1<<r.IntN(16))}[min(4, r.IntN(12))]
				for n := r.IntN(1 << r.IntN(10)); n > 0 && distance <= len(input); n-- {
					input = append(input, input[len(input)-distance])
				}
				for range r.IntN(20) {
					if b := byte(r.Uint32()); alphabet == "" || r.IntN(10) == 0 {
						input = append(input, b)
					} else {
						input = append(input, alphabet[int(b)%len(alphabet)])
					}
				}
			}
			blocks, all = compressors[[]string{"json", "arrow"}[r.IntN(2)]](blocks, slices.Clip(input)), append(all, input...)
		}
		if !bytes.Equal(inflate(t, blocks), all) {
			t.Fatalf("%d bytes came back changed", len(all))
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(flood(f, "json")[:4000], uint8(1))
	f.Add([]byte{0xfe, 0xff}, uint8(255))
	f.Fuzz(func(t *testing.T, input []byte, repeats uint8) {
		input = bytes.Repeat(input, 1+int(repeats))
		for _, compress := range []func(buf, input []byte) []byte{AppendText, AppendColumns} {
			if !bytes.Equal(inflate(t, compress(nil, input)), input) {
				t.Fatal("it came back changed")
			}
		}
	})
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
		for name, compress := range map[string]func(buf, input []byte) []byte{"own": own, "library": library} {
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
