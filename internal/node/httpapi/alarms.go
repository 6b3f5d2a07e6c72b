package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
)

var shardAlarmEvents = newRecordCall("alarm-events", func(s *Server) []alarm.PlacedEvent { return s.Node.AlarmEvents() })

// allEpisodes returns the alarm history of every shard, since an incident may reach any distance, and the subregions of which it may lack some.
func (s *Server) allEpisodes(c *call) (episodes []alarm.Episode, unreachable []int) {
	others := slices.DeleteFunc(api.Span(0, s.Plan.Subregions()-1), s.Plan.Owned(s.Index).Contains)
	events, unreachable := s.relayedAlarms.collect(s, c, shardAlarmEvents, others)
	unreachable = slices.Sorted(slices.Values(append(unreachable, s.ownDoubts()...)))
	return append(alarm.Replay(events), s.Node.Episodes()...), unreachable
}

func (s *Server) alarms(c *call) error {
	subregions, window, err := s.subregionsAndWindow(c)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, s.alarmsIn(c, subregions, window))
}

func (s *Server) alarmsIn(c *call, subregions []int, window api.Window) *api.Alarms {
	episodes, unreachable := s.allEpisodes(c)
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
