package excerpt

import (
	"math/bits"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/platform/piecewise"
)

// An answer from an outage has megabytes of gaps. Their room is used again, since to make and collect it took more time than to find them.
// See journal/gaps-in-an-outage.md.

// The room for fewer gaps than leastPooled stays with its answer, and that for more than mostPooled is left to the collector.
const leastPooled, mostPooled = 256, 512 << 10

// gapRooms pools empty lists by their capacity, of which there are four for each power of two.
var gapRooms [4 * bits.UintSize]sync.Pool

// sizeFor returns the least such capacity that takes so many gaps, and its pool.
func sizeFor(gaps int) (size int, pool *sync.Pool) {
	shift := bits.Len(uint(gaps-1)) - 3
	quarters := (gaps-1)>>shift + 1 // from 5 to 8
	return quarters << shift, &gapRooms[4*shift+quarters-5]
}

// GrowGaps is slices.Grow, but that it may give the old room to others. So nothing else may refer to that.
func GrowGaps(gaps []api.Gap, more int) []api.Gap {
	if more <= cap(gaps)-len(gaps) {
		return gaps
	}
	return moveGaps(gaps, more)
}

func moveGaps(gaps []api.Gap, more int) []api.Gap {
	wanted := max(len(gaps)+more, 2*cap(gaps))
	if wanted < leastPooled || wanted > mostPooled {
		return piecewise.Grow(gaps, more)
	}
	size, pool := sizeFor(wanted)
	room, _ := pool.Get().(*[]api.Gap)
	if room == nil {
		room = new(make([]api.Gap, 0, size))
	}
	moved := piecewise.Append(*room, gaps)
	FreeGaps(gaps)
	return moved
}

// FreeGaps gives a list's room to others, unless it is small. It returns what is left to the caller, which is empty.
func FreeGaps(gaps []api.Gap) []api.Gap {
	if cap(gaps) < leastPooled {
		return gaps[:0]
	}
	if size, pool := sizeFor(cap(gaps)); size == cap(gaps) && size <= mostPooled {
		pool.Put(new(gaps[:0]))
	}
	return nil
}
