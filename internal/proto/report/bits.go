package report

import "math/bits"

// bitWriter appends bits to bytes, highest first, and pads the last with zeros.
type bitWriter struct {
	out  []byte
	free int
}

func (w *bitWriter) write(v uint64, width int) {
	for width > 0 {
		if w.free == 0 {
			w.out, w.free = append(w.out, 0), 8
		}
		n := min(width, w.free)
		width, w.free = width-n, w.free-n
		w.out[len(w.out)-1] |= byte(v>>width&(1<<n-1)) << w.free
	}
}

// golomb writes v in the exponential Golomb code of the given order.
func (w *bitWriter) golomb(v uint64, order int) {
	v += 1 << order
	w.write(v, 2*bits.Len64(v)-order-1)
}

// bitReader reads what a bitWriter wrote.
type bitReader struct {
	in      *reader
	current byte
	left    int
}

func (r *bitReader) read(width int) (v uint64) {
	for width > 0 {
		if r.left == 0 {
			r.current, r.left = r.in.byte(), 8
		}
		n := min(width, r.left)
		width, r.left = width-n, r.left-n
		v = v<<n | uint64(r.current>>r.left)&(1<<n-1)
	}
	return v
}

// golomb reads a number of at most 32 bits.
func (r *bitReader) golomb(order int) uint64 {
	width := order
	for r.read(1) == 0 {
		width++
		if width > 32 {
			r.in.bad = true
			return 0
		}
	}
	return 1<<width + r.read(width) - 1<<order
}
