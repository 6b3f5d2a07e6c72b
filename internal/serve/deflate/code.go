package deflate

import (
	"math/bits"
	"slices"
)

// These are from RFC 1951.
const (
	endOfBlock      = 256
	symbols         = 286
	distanceSymbols = 30
	longestCode     = 15
	shortestCopy    = 3
	longestCopy     = 258
	farthestCopy    = 32 << 10
)

// bitString has its first bit lowest.
type bitString struct {
	bits   uint32
	length uint8
}

func (b bitString) then(next bitString) bitString {
	return bitString{b.bits | next.bits<<(b.length&31), b.length + next.length}
}

// code is the two Huffman codes of a block.
type code struct {
	// header begins a block, and describes the codes.
	header  output
	symbols [symbols]bitString
	// These have the symbol and the extra bits for each length of a copy, and for each distance less one.
	lengths   [longestCopy + 1]bitString
	distances [farthestCopy]bitString
}

// lengthSymbol returns the symbol for the length of a copy, and the extra bits that follow it.
func lengthSymbol(length int) (int, bitString) {
	if length == longestCopy {
		return symbols - 1, bitString{}
	}
	over := uint32(length - shortestCopy)
	extra := max(0, bits.Len32(over)-3)
	return endOfBlock + 1 + 4*extra + int(over>>extra), bitString{over & (1<<extra - 1), uint8(extra)}
}

// distanceSymbol is lengthSymbol for how far back a copy begins.
func distanceSymbol(distance int) (int, bitString) {
	over := uint32(distance - 1)
	extra := bits.Len32(over >> 2)
	return 2*extra + int(over>>extra), bitString{over & (1<<extra - 1), uint8(extra)}
}

// codeLengths are those of one Huffman code, by symbol.
type codeLengths []uint8

// set gives one length to the symbols from first to last.
func (l codeLengths) set(first, last int, length uint8) {
	for symbol := first; symbol <= last; symbol++ {
		l[symbol] = length
	}
}

// setCopies is set for the copies of some lengths.
func (l codeLengths) setCopies(shortest, longest int, length uint8) {
	first, _ := lengthSymbol(shortest)
	last, _ := lengthSymbol(longest)
	l.set(first, last, length)
}

// setDistances is set for some distances.
func (l codeLengths) setDistances(nearest, farthest int, length uint8) {
	first, _ := distanceSymbol(nearest)
	last, _ := distanceSymbol(farthest)
	l.set(first, last, length)
}

// complete shortens the longest codes until no string of bits is left unused, as decoders demand.
func (l codeLengths) complete() {
	unused := 1 << longestCode
	for _, length := range l {
		unused -= 1 << (longestCode - length)
	}
	if unused < 0 {
		panic("deflate: the codes are too short to tell their symbols apart")
	}
	for unused > 0 {
		longest := slices.Index(l, slices.Max(l))
		unused -= 1 << (longestCode - l[longest])
		l[longest]--
	}
}

// assign gives out the codes in order of length, and then of symbol.
func (l codeLengths) assign(codes []bitString) {
	next := uint32(0)
	for length := uint8(1); length <= longestCode; length, next = length+1, 2*next {
		for symbol := range l {
			if l[symbol] == length {
				codes[symbol] = bitString{bits.Reverse32(next) >> (32 - length), length}
				next++
			}
		}
	}
}

// newCode has choose set a length for every symbol and distance.
func newCode(choose func(symbols, distances codeLengths)) *code {
	c, lengths := new(code), make(codeLengths, symbols+distanceSymbols)
	ofSymbols, ofDistances := lengths[:symbols], lengths[symbols:]
	choose(ofSymbols, ofDistances)
	ofSymbols.complete()
	ofDistances.complete()
	ofSymbols.assign(c.symbols[:])
	var distances [distanceSymbols]bitString
	ofDistances.assign(distances[:])
	for less := range c.distances {
		symbol, extra := distanceSymbol(less + 1)
		c.distances[less] = distances[symbol].then(extra)
	}
	for length := shortestCopy; length <= longestCopy; length++ {
		symbol, extra := lengthSymbol(length)
		c.lengths[length] = c.symbols[symbol].then(extra)
	}
	c.header = headerOf(lengths)
	return c
}

// headerOf spells each length in four bits, and uses none of the three symbols that repeat one.
func headerOf(lengths codeLengths) output {
	const notLastAndDynamic, repeaters, lengthSymbols = 0b100, 3, 19
	out := output{buf: make([]byte, mostHeaderBytes)}
	put := func(value int, length uint8) {
		out.at, out.pending = out.put(out.at, out.pending, uint64(value), length)
	}
	put(notLastAndDynamic, 3)
	put(symbols-257, 5)
	put(distanceSymbols-1, 5)
	put(lengthSymbols-4, 4)
	put(0, 3*repeaters)
	for range lengthSymbols - repeaters {
		put(4, 3)
	}
	for _, length := range lengths {
		put(int(bits.Reverse8(length)>>4), 4)
	}
	return out
}

// copyBits returns those of a copy, and how many they are: at most 48.
func (c *code) copyBits(length, distance int) (uint64, uint8) {
	first, second := &c.lengths[length], &c.distances[uint(distance-1)%farthestCopy]
	return uint64(first.bits) | uint64(second.bits)<<(first.length&63), first.length + second.length
}
