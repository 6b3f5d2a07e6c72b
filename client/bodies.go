package client

import (
	"bytes"
	"sync"
)

// Only large answers come without a length. Growing a new buffer for each took as long as receiving it.
const usualLongBody, longestReused = 1 << 20, 16 << 20

var longBodies = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, usualLongBody)) }}

// newBody returns a buffer for a body of about a size, which is negative if it is not known.
func newBody(size int64) *bytes.Buffer {
	if size < 0 {
		return longBodies.Get().(*bytes.Buffer)
	}
	return bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
}

// Release gives up the Body, so that a later reply can use its memory. It need not be called.
func (r *Reply) Release() {
	if room := cap(r.Body); usualLongBody <= room && room <= longestReused {
		longBodies.Put(bytes.NewBuffer(r.Body[:0]))
	}
	r.Body = nil
}
