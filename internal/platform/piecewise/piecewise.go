// Package piecewise copies long slices a piece at a time. Go cannot interrupt a copy, so if the collector wants
// to stop the world during one, the whole process waits for its end. Into fresh memory, 100 MB can take a second.
package piecewise

import (
	"reflect"
	"runtime"
	"slices"
)

const pieceBytes = 1 << 20

// yield lets the scheduler and the collector in. A test counts its calls.
var yield = runtime.Gosched

func pieceOf[T any]() int { return max(1, pieceBytes/max(1, int(reflect.TypeFor[T]().Size()))) }

// Grow is slices.Grow.
func Grow[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return moved(s, n)
}

// moved returns a copy with room for n more. Like append, it adds at least a quarter.
func moved[T any](s []T, n int) []T {
	if len(s)+n <= pieceOf[T]() {
		return slices.Grow(s, n)
	}
	return Append(make([]T, 0, max(len(s)+n, cap(s)+cap(s)/4)), s)
}

// Append is append. The two must not overlap.
func Append[T any](s, more []T) []T {
	s = Grow(s, len(more))
	for piece := pieceOf[T](); len(more) > piece; more = more[piece:] {
		s = append(s, more[:piece]...)
		yield()
	}
	return append(s, more...)
}
