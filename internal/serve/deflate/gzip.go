package deflate

import (
	"encoding/binary"
	"hash/crc32"
)

// Func appends whole blocks that end on a byte and refer to nothing before them, as AppendText does.
type Func func(buf, text []byte) []byte

// Segment is some text, compressed. It can stand anywhere in any Stream, and is never unpacked for that.
type Segment struct {
	Blocks []byte
	// Checksum and Length are those of the text.
	Checksum, Length uint32
}

// SegmentOf compresses a text into the room of buf.
func SegmentOf(buf, text []byte, compress Func) Segment {
	return Segment{compress(buf[:0], text), crc32.ChecksumIEEE(text), uint32(len(text))}
}

// Stream writes the gzip format of RFC 1952, a piece at a time. The zero Stream has written nothing.
type Stream struct {
	// These are of the text so far.
	checksum, length uint32
	begun            bool
}

// header has no name and no date.
const header = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

func (s *Stream) begin(buf []byte) []byte {
	if s.begun {
		return buf
	}
	s.begun = true
	return append(buf, header...)
}

// Append appends the next text, compressed.
func (s *Stream) Append(buf, text []byte, compress Func) []byte {
	if len(text) == 0 {
		return buf
	}
	s.checksum, s.length = crc32.Update(s.checksum, crc32.IEEETable, text), s.length+uint32(len(text))
	return compress(s.begin(buf), text)
}

// AppendSegment is Append for a text that has been compressed already.
func (s *Stream) AppendSegment(buf []byte, next Segment) []byte {
	s.checksum, s.length = movedPast(s.checksum, next.Length)^next.Checksum, s.length+next.Length
	return append(s.begin(buf), next.Blocks...)
}

// End appends the checksum and length that show the stream to be whole.
func (s *Stream) End(buf []byte) []byte {
	const emptyLastBlock = "\x03\x00"
	buf = append(s.begin(buf), emptyLastBlock...)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buf, s.checksum), s.length)
}

// A checksum is a polynomial over single bits, with the coefficient of x⁰ in its highest. That of two texts is the
// second's, plus the first's times x to the power of the second's bits. All products are taken modulo crc32.IEEE.

// movedPast returns a checksum times x to the power of so many bytes' bits.
func movedPast(checksum, bytes uint32) uint32 {
	for i := 0; bytes != 0; i, bytes = i+1, bytes>>8 {
		if digit := uint8(bytes); digit != 0 {
			checksum = product(checksum, powers[i][digit])
		}
	}
	return checksum
}

// powers[i][n] is x to the power of the bits in n·256ⁱ bytes.
var powers = func() (all [4][256]uint32) {
	const one = 1 << 31
	step := uint32(one >> 8)
	for i := range all {
		all[i][0] = one
		for n := 1; n < len(all[i]); n++ {
			all[i][n] = product(all[i][n-1], step)
		}
		step = product(all[i][len(all[i])-1], step)
	}
	return all
}()

func product(a, b uint32) (sum uint32) {
	for ; a != 0; a <<= 1 {
		sum ^= b & -(a >> 31)
		b = b>>1 ^ crc32.IEEE&-(b&1) // b times x
	}
	return sum
}
