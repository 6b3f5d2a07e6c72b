package piecewise

import (
	"runtime"
	"slices"
	"testing"
)

func TestALongCopyPausesAfterEachPiece(t *testing.T) {
	const piece = pieceBytes / 8
	pauses := 0
	yield = func() { pauses++ }
	defer func() { yield = runtime.Gosched }()
	for _, c := range []struct{ had, more, pauses int }{{0, 0, 0}, {3, 5, 0}, {0, piece, 0}, {1, piece + 1, 1}, {3*piece + 1, 1, 3}, {2 * piece, 4 * piece, 4}} {
		all := make([]int64, c.had+c.more)
		for i := range all {
			all[i] = int64(i)
		}
		pauses = 0
		if got := Append(all[:c.had:c.had], all[c.had:]); !slices.Equal(got, all) || pauses != c.pauses {
			t.Errorf("%+v: %d items after %d pauses", c, len(got), pauses)
		}
	}
}

func TestGrowingByOneMovesALongSliceSeldom(t *testing.T) {
	s := Grow(make([]int64, pieceBytes), 1)
	if len(s) != pieceBytes || cap(s) < pieceBytes*5/4 {
		t.Errorf("its length is %d, and its capacity %d", len(s), cap(s))
	}
}
