package query

import (
	"fmt"
	"slices"
	"sort"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// narrow drops the subregions in which no reading can pass the query's filters.
// If none is left it refuses: the answer would be empty and complete.
func narrow(plan *roster.Plan, q api.Query, kind roster.Kind, subregions []int) ([]int, error) {
	if q.KM != nil {
		subregions = slices.DeleteFunc(subregions, func(s int) bool { return !reaches(plan, q.KM, s) })
		if len(subregions) == 0 {
			return nil, fmt.Errorf("no reading in these subregions can have km=%v: the levee is %v km long, each subregion %v km, and positions are %.1f m apart",
				q.KM, float64(plan.Subregions())*plan.Length/1000, plan.Length/1000, plan.Length/256)
		}
	}
	if len(q.Sensors) == 0 {
		return subregions, nil
	}
	if last := q.Sensors[len(q.Sensors)-1][1]; last >= roster.MaxSensors || !plan.Exists(roster.SensorID(last)) {
		return nil, fmt.Errorf("sensor %d is not in the roster", last)
	}
	visited := make([]bool, plan.Subregions())
	for _, r := range q.Sensors {
		for id := roster.SensorID(r[0]); int(id) <= r[1]; id++ {
			if plan.Kind(id) == kind {
				for s := range plan.Territory(id).All {
					visited[s] = true
				}
			}
		}
	}
	subregions = slices.DeleteFunc(subregions, func(s int) bool { return !visited[s] })
	if len(subregions) == 0 {
		return nil, fmt.Errorf("none of the sensors %v measures %v and can be in this part of the levee", q.Sensors, kind)
	}
	return subregions, nil
}

// reaches reports whether a reading in subregion s can show a km in the range.
func reaches(plan *roster.Plan, km *api.KMRange, s int) bool {
	x := sort.Search(256, func(x int) bool { return plan.KM(s, uint8(x)) >= km.From })
	return x < 256 && km.Contains(plan.KM(s, uint8(x)))
}
