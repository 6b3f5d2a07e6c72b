package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/roster"
)

var shardEpisodes = shardCall[[]int, []alarm.Episode]{"episodes", func(s *Server, _ *call, _ []int) ([]alarm.Episode, error) {
	return s.Node.Episodes(), nil
}}

func (s *Server) alarms(c *call) error {
	subregions, window, err := s.subregionsAndWindow(c)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, s.alarmsIn(c, subregions, window))
}

func (s *Server) alarmsIn(c *call, subregions []int, window api.Window) *api.Alarms {
	// An incident may have begun just across a shard's border.
	near := s.Plan.Widen(roster.Span{First: subregions[0], Last: subregions[len(subregions)-1]}, alarm.Reach)
	episodes, unreachable := collect(s, c, shardEpisodes, api.Span(near.First, near.Last))
	asked := func(n int) bool {
		_, found := slices.BinarySearch(subregions, n)
		return found
	}
	list := &api.Alarms{Alarms: []api.Alarm{}}
	for _, incident := range alarm.Incidents(episodes) {
		if a := incident.Alarm(); window.Sees(&a) && touches(&a, asked) {
			a.History = incident.History()
			list.Alarms = append(list.Alarms, a)
		}
	}
	list.Unreachable = slices.DeleteFunc(unreachable, func(n int) bool { return !asked(n) })
	return list
}

// touches reports whether an alarm has covered a wanted subregion, or is about a control process.
func touches(a *api.Alarm, wanted func(subregion int) bool) bool {
	return len(a.Processes) > 0 || len(a.Affected) == 0 || slices.ContainsFunc(a.Affected, wanted)
}
