package deflate

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// rows is text of the kind that is expected.
var rows = func() (text []byte) {
	for i := range 20_000 {
		text = fmt.Appendf(text, `{"sensor":%d,"value":%.1f},`, i*i%997, float64(i%251)/10)
	}
	return text
}()

// Inflate unpacks blocks with the standard library.
func Inflate(tb testing.TB, blocks []byte) []byte {
	tb.Helper()
	text, err := io.ReadAll(flate.NewReader(bytes.NewReader(append(blocks, 3, 0))))
	if err != nil {
		tb.Fatal(err)
	}
	return text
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
			blocks, all = []Func{AppendText, AppendColumns}[r.IntN(2)](blocks, slices.Clip(input)), append(all, input...)
		}
		if !bytes.Equal(Inflate(t, blocks), all) {
			t.Fatalf("%d bytes came back changed", len(all))
		}
	}
}

func TestSegmentsJoinToOneStreamWithoutBeingUnpacked(t *testing.T) {
	r, text := rand.New(rand.NewPCG(1, 2)), rows
	for round := range 30 {
		var stream Stream
		var got, want []byte
		for range round % 6 {
			first := r.IntN(len(text))
			some := text[first:min(len(text), first+r.IntN(1<<r.IntN(19)))]
			if want = append(want, some...); r.IntN(3) == 0 {
				got = stream.Append(got, some, AppendText)
			} else {
				got = stream.AppendSegment(got, SegmentOf(nil, some, AppendText))
			}
		}
		unpacked, err := gzip.NewReader(bytes.NewReader(stream.End(got)))
		if err == nil {
			got, err = io.ReadAll(unpacked)
		}
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes came back as %d: %v", len(want), len(got), err)
		}
	}
	zeros := make([]byte, 1<<24+1<<16+259)
	if first := crc32.ChecksumIEEE(text); movedPast(first, uint32(len(zeros)))^crc32.ChecksumIEEE(zeros) != crc32.Update(first, crc32.IEEETable, zeros) {
		t.Error("the checksum after a long segment is wrong")
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(rows[:4000], uint8(1))
	f.Add([]byte{0xfe, 0xff}, uint8(255))
	f.Fuzz(func(t *testing.T, input []byte, repeats uint8) {
		input = bytes.Repeat(input, 1+int(repeats))
		for _, compress := range []Func{AppendText, AppendColumns} {
			if !bytes.Equal(Inflate(t, compress(nil, input)), input) {
				t.Fatal("it came back changed")
			}
		}
	})
}
