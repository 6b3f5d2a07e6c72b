package linefile

import (
	"fmt"
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"

	"example.com/levee/api"
)

const (
	// widestGap is how far apart two parts may end, in metres, as they do at a sluice or a road.
	widestGap = 100
	// mostParts keeps joining, which compares each part with every other, under a second or so.
	mostParts = 5000
)

// join puts parts end to end. A GIS keeps them in any order, and each may run either way.
func join(parts [][]api.Point) ([]api.Point, error) {
	if len(parts) > mostParts {
		return nil, fmt.Errorf("the line has %d parts, and the limit is %d: merge them first", len(parts), mostParts)
	}
	// The line grows at both ends. What goes before the first part is gathered backwards.
	tails, loose := [2][]api.Point{slices.Clone(parts[0]), {parts[0][0]}}, slices.Clone(parts[1:])
	for len(loose) > 0 {
		var best struct {
			tail, part int
			backwards  bool
		}
		nearest := math.Inf(1)
		for t, tail := range tails {
			for p, part := range loose {
				for end, point := range [2]api.Point{part[0], part[len(part)-1]} {
					if gap := geo.Distance(orb.Point(tail[len(tail)-1]), orb.Point(point)); gap < nearest {
						nearest, best.tail, best.part, best.backwards = gap, t, p, end == 1
					}
				}
			}
		}
		part := slices.Clone(loose[best.part])
		if best.backwards {
			slices.Reverse(part)
		}
		if nearest > widestGap {
			return nil, fmt.Errorf("its %d lines do not join end to end: the one at %v, %v is %.f m from the rest. A branch or another levee needs a stretch of its own",
				len(parts), part[0][0], part[0][1], nearest)
		}
		tails[best.tail], loose = append(tails[best.tail], part...), slices.Delete(loose, best.part, best.part+1)
	}
	slices.Reverse(tails[1])
	return slices.Compact(append(tails[1], tails[0]...)), nil
}
