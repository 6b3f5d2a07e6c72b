package server

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/network"
)

var shardEpisodes = shardCall[[]int, []alarm.Episode]{"episodes", func(s *Server, _ *call, _ []int) ([]alarm.Episode, error) {
	return s.Node.Episodes(), nil
}}

func (s *Server) alarms(c *call) error {
	subregions, err := s.onlySubregions(c)
	if err != nil {
		return err
	}
	// An incident may have begun just across a shard's border.
	near := s.Plan.Widen(network.Span{First: subregions[0], Last: subregions[len(subregions)-1]}, alarm.Reach)
	episodes, unreachable := collect(s, c, shardEpisodes, api.Span(near.First, near.Last))
	asked := func(n int) bool {
		_, found := slices.BinarySearch(subregions, n)
		return found
	}
	list := api.Alarms{Alarms: touching(episodes, asked)}
	list.Unreachable = slices.DeleteFunc(unreachable, func(n int) bool { return !asked(n) })
	return c.writeJSON(http.StatusOK, &list)
}

// touching returns the alarms that have covered a wanted subregion, or are about a control process.
func touching(episodes []alarm.Episode, wanted func(subregion int) bool) []api.Alarm {
	return slices.DeleteFunc(alarm.Group(episodes), func(a api.Alarm) bool {
		return len(a.Processes) == 0 && len(a.Affected) > 0 && !slices.ContainsFunc(a.Affected, wanted)
	})
}
