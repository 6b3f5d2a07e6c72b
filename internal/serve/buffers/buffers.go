// Package buffers lends the room in which responses are written.
package buffers

import (
	"math/bits"
	"sync"
)

// pools has empty buffers by the power of two that is their capacity.
var pools [bits.UintSize]sync.Pool

// Size returns the capacity of a buffer that has room for so many bytes.
func Size(room int) int { return 1 << bits.Len(uint(room-1)) }

func poolOf(room int) *sync.Pool { return &pools[bits.Len(uint(room-1))] }

// Take returns an empty buffer with room for so many bytes.
func Take(room int) *[]byte {
	if buf, ok := poolOf(room).Get().(*[]byte); ok {
		return buf
	}
	return new(make([]byte, 0, Size(room)))
}

// Return takes back a buffer as Take gave it.
func Return(buf *[]byte) { poolOf(cap(*buf)).Put(buf) }
