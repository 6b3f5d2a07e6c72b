package client

import (
	"bytes"
	"sync"
)

// Only large answers come without a length, and unknownBody is a guess at theirs.
const shortestReused, unknownBody, longestReused = 128 << 10, 1 << 20, 16 << 20

// longBodies has released buffers. Making a new one takes as long as receiving what fills it.
var longBodies sync.Pool

// newBody returns a buffer for a body of about a size, which is negative if it is not known.
func newBody(size int64) *bytes.Buffer {
	if size < 0 {
		size = unknownBody
	}
	if size >= shortestReused {
		if reused, _ := longBodies.Get().(*bytes.Buffer); reused != nil && int64(reused.Cap()) >= size+bytes.MinRead {
			return reused
		}
	}
	return bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
}

// Release gives up the Body, so that a later reply can use its memory. It need not be called.
func (r *Reply) Release() {
	if room := cap(r.Body); shortestReused <= room && room <= longestReused {
		longBodies.Put(bytes.NewBuffer(r.Body[:0]))
	}
	r.Body = nil
}
