// Package varint writes and reads the records of the index of sealed history, which are runs of signed varints.
package varint

import "encoding/binary"

// Append adds some numbers to a record.
func Append(b []byte, all ...int64) []byte {
	for _, n := range all {
		b = binary.AppendVarint(b, n)
	}
	return b
}

// Reader is the unread part of a record whose checksum holds.
type Reader []byte

// Next reads one number.
func (v *Reader) Next() int64 {
	// Nearly all have one byte or two, and which cannot be foreseen, so that takes no branch.
	if b := *v; len(b) > 2 && b[0]&b[1] < 0x80 {
		long := int64(b[0] >> 7)
		zigzag := int64(b[0]&0x7f) | int64(b[1])<<7&-long
		*v = b[1+long:]
		return zigzag>>1 ^ -(zigzag & 1)
	}
	n, size := binary.Varint(*v)
	*v = (*v)[size:]
	return n
}
