package httpapi

import (
	"net/http"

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
	var list api.Sensors
	list.Sensors, list.Unreachable = collect(s, c, shardMaintenance, subregions)
	return c.writeJSON(http.StatusOK, &list)
}
