// Package deflate compresses answers to the format of RFC 1951, in about half the time that a general compressor takes.
//
// It can be that quick because it knows what to expect. It counts no symbols, since its Huffman codes are fixed, and it
// looks for a match only where a number ends. Any other input is still compressed rightly, but may grow.
// See journal/flooded-answers.md.
//
// Each call gives whole blocks that end on a byte and refer to nothing before them. So the results of
// any calls can be joined in any order, also by another process, and a Stream makes gzip of them.
package deflate
