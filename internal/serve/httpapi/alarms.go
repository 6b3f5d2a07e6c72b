package httpapi

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
)

func (s *Server) alarms(c *call) error {
	scope, id, err := s.listScope(c, "id")
	if err != nil {
		return err
	}
	var unreachable []int
	if id == "" {
		unreachable = s.collectAround(c, scope.subregions)
	} else {
		_, unreachable = s.collectAlarm(c, id, nil)
	}
	q := alarm.Query{Window: scope.window, ID: id, Page: scope.page}
	if len(scope.subregions) < s.Plan.Subregions() {
		q.Subregions = scope.subregions
	}
	if id == "" {
		if err := c.admitSearch(scope.page, s.alarmIndex().Len()); err != nil {
			return err
		}
	}
	found, more, err := s.alarmIndex().Select(q)
	if err != nil {
		return badRequest(err)
	}
	return writeList(c, "alarms", found, (*alarm.Listed).Alarm, listEnd{more, api.Coverage{Unreachable: s.mayLack(c, s.bearingOn(scope.subregions, unreachable))}})
}

// alarmsAround returns the alarms that a report needs: those that are open, and those that may bear on its window.
func (s *Server) alarmsAround(c *call, subregions []int, window api.Window) *api.Alarms {
	const peakLead = 2 * time.Hour // more than a peak can come before its alarm
	unreachable := s.collectRecords(c.Context(), c.client)
	found, _, _ := s.alarmIndex().Select(alarm.Query{Subregions: subregions, Window: api.Window{From: window.From}}) // it has no cursor
	list := &api.Alarms{Coverage: api.Coverage{Unreachable: s.mayLack(c, among(unreachable, subregions))}}
	window.To += api.Time(peakLead.Milliseconds())
	for _, l := range found {
		if l.Open() || l.SeenIn(window) {
			list.Alarms = append(list.Alarms, *l.Alarm())
		}
	}
	return list
}
