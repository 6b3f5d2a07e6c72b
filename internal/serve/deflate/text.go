package deflate

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// The characters of a number, a date or a time lie from firstNumeral to lastNumeral.
const firstNumeral, lastNumeral = '-', ':'

// textCode gives the numerals the first codes of four bits, so that numeralBits can work them out.
var textCode = sync.OnceValue(func() *code {
	return newCode(func(symbols, distances codeLengths) {
		symbols.set(0, endOfBlock, longestCode)
		symbols.set(' ', '~', 13)
		symbols[','], symbols['Z'] = 9, 9
		symbols.set(firstNumeral, lastNumeral, 4)
		symbols.setCopies(shortestCopy, longestCopy, 12)
		symbols.setCopies(8, 50, 7)
		distances.setDistances(1, farthestCopy, 8)
		distances.setDistances(193, 512, 5)
		distances.setDistances(65, 96, 1)
		distances.setDistances(97, 128, 2)
	})
})

const everyByte = 0x01010101_01010101

// numerals counts those with which a word begins.
func numerals(word uint64) int {
	others := (word - firstNumeral*everyByte) | (word + (0x7f-lastNumeral)*everyByte) | word
	return bits.TrailingZeros64(others&(0x80*everyByte)) >> 3
}

// numeralBits returns the codes of the first n characters of a word, which are numerals.
func numeralBits(word uint64, n int) uint64 {
	codes := (word - firstNumeral*everyByte) & (0x0f * everyByte)
	codes = (codes | codes>>4) & 0x00ff00ff_00ff00ff
	codes = (codes | codes>>8) & 0x0000ffff_0000ffff
	codes |= codes >> 16
	// A Huffman code is sent with its highest bit first.
	codes = codes&0x33333333<<2 | codes>>2&0x33333333
	codes = codes&0x55555555<<1 | codes>>1&0x55555555
	return codes & (1<<(4*n&63) - 1)
}

// window is the most that one copy takes.
type window [128]byte

// shares returns how many bytes two windows have in common before they differ.
func (w *window) shares(other *window) int {
	for i := 0; i < len(w); i += 8 {
		if differs := binary.LittleEndian.Uint64(w[i:i+8]) ^ binary.LittleEndian.Uint64(other[i:i+8]); differs != 0 {
			return i + bits.TrailingZeros64(differs)>>3
		}
	}
	return len(w)
}

// AppendText compresses up to 4 GB of JSON or CSV, whose entries differ mostly in their numbers.
func AppendText(buf, text []byte) []byte { return textCode().appendBlock(buf, text, stepText) }

// stepText spells out a number, and then copies all that it can from where the same words last followed one.
func stepText(c *code, out *output, seen *recent, text []byte, i, end int) int {
	at, pending := out.at, out.pending
	for end = min(end, len(text)-8-len(window{})); i < end; {
		word := wordAt(text, i)
		n := numerals(word)
		at, pending = out.put(at, pending, numeralBits(word, n), uint8(4*n))
		i += n

		here := (*window)(text[i:])
		from := seen.swap(uint64(binary.LittleEndian.Uint32(here[:])), i)
		length := here.shares((*window)(text[from:]))
		if length < 4 || uint(i-from-1) >= farthestCopy {
			literal := c.symbols[here[0]]
			at, pending = out.put(at, pending, uint64(literal.bits), literal.length)
			i++
			continue
		}
		value, size := c.copyBits(length, i-from)
		at, pending = out.put(at, pending, value, size)
		i += length
	}
	out.at, out.pending = at, pending
	return i
}
