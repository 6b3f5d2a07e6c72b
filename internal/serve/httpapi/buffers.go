package httpapi

import (
	"math/bits"
	"sync"
)

// buffers pools empty buffers by the power of two that is their capacity.
var buffers [bits.UintSize]sync.Pool

// bufferSize returns the capacity of a buffer that has room for so many bytes.
func bufferSize(room int) int { return 1 << bits.Len(uint(room-1)) }

func poolOf(room int) *sync.Pool { return &buffers[bits.Len(uint(room-1))] }

func takeBuffer(room int) *[]byte {
	if buf, ok := poolOf(room).Get().(*[]byte); ok {
		return buf
	}
	return new(make([]byte, 0, bufferSize(room)))
}

// returnBuffer takes back a buffer as takeBuffer gave it.
func returnBuffer(buf *[]byte) { poolOf(cap(*buf)).Put(buf) }
