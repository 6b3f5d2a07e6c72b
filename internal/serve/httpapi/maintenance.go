package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
)

var shardMaintenance = shardCall[[]int, []api.Sensor]{"maintenance", func(s *Server, _ *call, subregions []int) (lone []api.Sensor, err error) {
	if err := s.owns(subregions...); err != nil {
		return nil, err
	}
	for _, subregion := range subregions {
		lone = append(lone, s.Node.Maintenance(s.Now(), subregion)...)
	}
	return lone, nil
}}

// maintenance lists the silent sensors that raise no alarm.
func (s *Server) maintenance(c *call) error {
	subregions, err := s.onlySubregions(c)
	if err != nil {
		return err
	}
	lone, unreachable, behind := collectNoting(s, c, shardMaintenance, subregions)
	list := api.Sensors{Sensors: lone}
	list.Unreachable = slices.Sorted(slices.Values(slices.Concat(unreachable, behind)))
	return c.writeJSON(http.StatusOK, &list)
}
