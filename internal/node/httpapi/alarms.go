package httpapi

import (
	"slices"
	"time"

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
	scope, id, err := s.listScope(c, "id")
	if err != nil {
		return err
	}
	episodes, unreachable := s.allEpisodes(c)
	q := alarm.Query{Window: scope.window, ID: id, Page: scope.page}
	if len(scope.subregions) < s.Plan.Subregions() {
		q.Subregions = scope.subregions
	}
	found, more, err := alarm.IndexOf(episodes).Select(q)
	if err != nil {
		return badRequest(err)
	}
	return writeList(c, "alarms", found, (*alarm.Listed).Alarm, listEnd{more, api.Coverage{Unreachable: s.mayLack(c, among(unreachable, scope.subregions))}})
}

// alarmsAround returns the alarms that a report needs: those that are open, and those that may bear on its window.
func (s *Server) alarmsAround(c *call, subregions []int, window api.Window) *api.Alarms {
	const peakLead = 2 * time.Hour // more than a peak can come before its alarm
	episodes, unreachable := s.allEpisodes(c)
	found, _, _ := alarm.IndexOf(episodes).Select(alarm.Query{Subregions: subregions, Window: api.Window{From: window.From}}) // it has no cursor
	list := &api.Alarms{Coverage: api.Coverage{Unreachable: s.mayLack(c, among(unreachable, subregions))}}
	window.To += api.Time(peakLead.Milliseconds())
	for _, l := range found {
		if l.Open() || l.SeenIn(window) {
			list.Alarms = append(list.Alarms, *l.Alarm())
		}
	}
	return list
}
