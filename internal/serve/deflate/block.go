package deflate

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// mostHeaderBytes has room for a header, or for the end of a block.
	mostHeaderBytes = 192
	// An input of up to mostStored bytes would not pay for a header, and is stored as it is.
	mostStored = 512
	// The output's room is checked once for so much input.
	stepBytes = 16 << 10
)

// output is a block that is being written. The loops keep at and pending in variables of their own, so that they stay in registers.
type output struct {
	buf []byte
	// at counts the bits so far. pending has those of them that do not fill a byte.
	at      uint
	pending uint64
}

// put writes up to 56 bits.
func (o *output) put(at uint, pending, value uint64, length uint8) (uint, uint64) {
	pending |= value << (at & 7)
	binary.LittleEndian.PutUint64(o.buf[at>>3:][:8:8], pending)
	return at + uint(length), pending >> ((at&7 + uint(length)) & 56)
}

// makeRoom is for so many bytes of input, and the end of the block. No byte takes over two.
func (o *output) makeRoom(input int) {
	o.buf = slices.Grow(o.buf[:o.at/8], 2*input+mostHeaderBytes)
	o.buf = o.buf[:cap(o.buf)]
}

// stepper compresses input[first:end], and perhaps up to longestCopy bytes more. It returns how far it has got,
// which is short of end only if the last few bytes are left.
type stepper func(c *code, out *output, seen *recent, input []byte, first, end int) (next int)

// appendBlock compresses all of an input as one block.
func (c *code) appendBlock(buf, input []byte, step stepper) []byte {
	if len(input) <= mostStored {
		return appendStored(append(buf, 0), input)
	}
	out := &output{buf: append(buf, c.header.buf...), at: 8*uint(len(buf)) + c.header.at, pending: c.header.pending}
	seen, next := recents.Get().(*recent), 0
	defer recents.Put(seen)
	clear(seen[:])
	for end := 0; next >= end && next < len(input); {
		end = min(len(input), next+stepBytes)
		out.makeRoom(stepBytes + longestCopy)
		next = step(c, out, seen, input, next, end)
	}
	for _, b := range input[next:] {
		out.makeRoom(1)
		out.at, out.pending = out.put(out.at, out.pending, uint64(c.symbols[b].bits), c.symbols[b].length)
	}
	// Only a stored block can fill the last byte, so an empty one follows.
	const storedHeaderBits = 3
	last := c.symbols[endOfBlock]
	at, _ := out.put(out.at, out.pending, uint64(last.bits), last.length+storedHeaderBits)
	return appendStored(out.buf[:(at+7)/8], nil)
}

// appendStored appends what follows the three bits that begin a stored block.
func appendStored(buf, input []byte) []byte {
	buf = binary.LittleEndian.AppendUint16(buf, uint16(len(input)))
	return append(binary.LittleEndian.AppendUint16(buf, ^uint16(len(input))), input...)
}

func wordAt(b []byte, i int) uint64 { return binary.LittleEndian.Uint64(b[i : i+8 : i+8]) }

// recent has the last place at which each of some words was seen, by their hash. An entry may be another word's.
type recent [1 << recentBits]uint32

const recentBits = 11

var recents = sync.Pool{New: func() any { return new(recent) }}

// swap notes a word's place, and returns the one before.
func (r *recent) swap(word uint64, at int) (before int) {
	entry := &r[word*0x9e3779b97f4a7c15>>(64-recentBits)]
	before, *entry = int(*entry), uint32(at)
	return before
}
