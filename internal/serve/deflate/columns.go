package deflate

import (
	"math/bits"
	"sync"
)

var columnCode = sync.OnceValue(func() *code {
	return newCode(func(symbols, distances codeLengths) {
		symbols.set(1, 255, 9)
		symbols[0], symbols[endOfBlock] = 3, 12
		symbols.setCopies(shortestCopy, longestCopy, 10)
		symbols.setCopies(8, 8, 2)
		symbols.setCopies(6, 6, 4)
		symbols.setCopies(5, 5, 6)
		symbols.setCopies(256, 256, 6)
		distances.setDistances(1, farthestCopy, 7)
		distances.setDistances(97, 8192, 5)
		distances.setDistances(8, 8, 2)
	})
})

// AppendColumns compresses up to 4 GB of Arrow, which is mostly words of eight bytes.
func AppendColumns(buf, data []byte) []byte { return columnCode().appendBlock(buf, data, stepColumns) }

// stepColumns copies a word that has been seen lately, such as a value or a place. Of one that differs only in its
// lowest bytes from the word before, as a time does, it copies the rest. It spells out any other.
func stepColumns(c *code, out *output, seen *recent, data []byte, i, end int) int {
	at, pending := out.at, out.pending
	for end = min(end, len(data)-7); i < end; {
		word := wordAt(data, i)
		from, spelt, length := seen.swap(word, i), 0, 8
		if wordAt(data, from) != word || uint(i-from-1) >= farthestCopy {
			from, spelt = i-8, 8
			if i > 0 {
				spelt = max(2, (bits.Len64(word^wordAt(data, from))+7)/8)
			}
			if length -= spelt; length < shortestCopy {
				spelt, length = 8, 0
			}
			for left := spelt; left > 0; left, word = left-2, word>>16 {
				first, second := c.symbols[byte(word)], c.symbols[byte(word>>8)]
				if left == 1 {
					second = bitString{}
				}
				at, pending = out.put(at, pending, uint64(first.bits|second.bits<<(first.length&31)), first.length+second.length)
			}
		} else {
			for length+8 <= min(longestCopy, len(data)-i) && wordAt(data, i+length) == wordAt(data, from+length) {
				length += 8
			}
		}
		if length > 0 {
			value, size := c.copyBits(length, i-from)
			at, pending = out.put(at, pending, value, size)
		}
		i += spelt + length
	}
	out.at, out.pending = at, pending
	return i
}
