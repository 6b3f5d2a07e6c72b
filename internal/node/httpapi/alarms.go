package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/roster"
)

var shardAlarmEvents = newRecordCall("alarm-events", func(s *Server) []alarm.PlacedEvent { return s.Node.AlarmEvents() })

// episodesIn returns the alarm history of the shards that own the subregions, and the subregions of which it may lack some.
func (s *Server) episodesIn(c *call, subregions roster.Span) (episodes []alarm.Episode, unreachable []int) {
	others := slices.DeleteFunc(slices.Collect(subregions.All), s.Plan.Owned(s.Index).Contains)
	events, unreachable := s.relayedAlarms.collect(s, c, shardAlarmEvents, others)
	episodes = alarm.Replay(events)
	if len(others) < subregions.Len() {
		unreachable = slices.Sorted(slices.Values(append(unreachable, s.Node.RecordsInDoubt(slices.Collect(subregions.All))...)))
		episodes = append(episodes, s.Node.Episodes()...)
	}
	return episodes, unreachable
}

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
	episodes, unreachable := s.episodesIn(c, near)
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
	list.Unreachable = s.mayLack(c, among(unreachable, subregions))
	return list
}

// touches reports whether an alarm has covered a wanted subregion, or is about a control process.
func touches(a *api.Alarm, wanted func(subregion int) bool) bool {
	return len(a.Processes) > 0 || len(a.Affected) == 0 || slices.ContainsFunc(a.Affected, wanted)
}
