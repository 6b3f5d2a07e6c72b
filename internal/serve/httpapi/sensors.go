package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// maxListed bounds a list of sensors that no rare state narrows.
const maxListed = 100_000

// homeCost is about what it takes to list one subregion's sensors.
const homeCost = 200 * time.Microsecond

type sensorFilter struct {
	Homes []int
	State string
}

var shardSensors = shardCall[sensorFilter, []api.Sensor]{"sensors", func(s *Server, c *call, f sensorFilter) ([]api.Sensor, error) {
	if err := s.owns(f.Homes...); err != nil {
		return nil, err
	}
	if err := c.permit.Expect(time.Duration(len(f.Homes)) * homeCost); err != nil {
		return nil, err
	}
	defer c.permit.Rest()
	if err := c.permit.Work(c.Context()); err != nil {
		return nil, err
	}
	var found []api.Sensor
	for _, home := range f.Homes {
		for _, sensor := range s.Node.Sensors(s.Now(), home) {
			if f.State == api.AnySensor || f.State == sensor.State {
				found = append(found, sensor)
			}
		}
		if err := c.permit.Yield(c.Context()); err != nil {
			return nil, err
		}
	}
	return found, nil
}}

func (s *Server) sensors(c *call) error {
	params, err := c.only("subregions", "state")
	if err != nil {
		return err
	}
	homes, err := s.subregions(params)
	if err != nil {
		return err
	}
	state, total := cmp.Or(params.Get("state"), api.AnySensor), 0
	for _, home := range homes {
		total += s.Plan.Sensors[home]
	}
	switch {
	case !slices.Contains([]string{api.AnySensor, api.SensorReporting, api.SensorSilent, api.SensorRetired, api.SensorRevoked, api.SensorSpare}, state):
		return problem(http.StatusBadRequest, "state=%s: use reporting, silent, retired, revoked, spare or any", state)
	case total > maxListed && (state == api.AnySensor || state == api.SensorReporting):
		return problem(http.StatusBadRequest, "that is %d sensors, and the limit is %d: ask for fewer subregions", total, maxListed)
	}
	list := api.Sensors{Sensors: []api.Sensor{}}
	shares, behind := shardSensors.acrossNoting(s, c, homes, s.peers.Patience, func(homes []int) sensorFilter { return sensorFilter{homes, state} })
	for _, sh := range shares {
		if sh.err != nil || slices.Contains(behind, sh.Subregions[0]) {
			list.Unreachable = append(list.Unreachable, sh.Subregions...)
		}
		list.Sensors = append(list.Sensors, sh.out...)
	}
	return c.writeJSON(http.StatusOK, &list)
}

// sensor reads a sensor's number.
func (s *Server) sensor(text string) (roster.SensorID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, problem(http.StatusBadRequest, "%q is not a sensor's number", text)
	}
	if !s.Plan.Exists(roster.SensorID(id)) {
		return 0, problem(http.StatusNotFound, "there is no sensor %d: the roster has 0-%d, spares included", id, s.Plan.IDs()-1)
	}
	return roster.SensorID(id), nil
}

var shardEvidence = shardCall[roster.Slot, []api.Evidence]{"evidence", func(s *Server, _ *call, slot roster.Slot) ([]api.Evidence, error) {
	if !s.Plan.Exists(slot.Sensor) || slot.Period < 0 || slot.Period >= s.Plan.End() {
		return nil, problem(http.StatusNotFound, "the roster has no such slot")
	}
	return s.Node.Evidence(slot), nil
}}

func (s *Server) evidence(c *call) error {
	params, err := c.only("sensor", "time", "subregion")
	if err != nil {
		return err
	}
	id, err := s.sensor(params.Get("sensor"))
	if err != nil {
		return err
	}
	at, err := api.ParseTime(params.Get("time"))
	if err != nil {
		return badRequest(fmt.Errorf("time=%s: %w", params.Get("time"), err))
	}
	slot := roster.Slot{Sensor: id, Period: s.Plan.LastDue(id, query.Instant(at))}
	if slot.Period < 0 || s.Plan.TimeOf(slot) != query.Instant(at) {
		return problem(http.StatusNotFound, "sensor %d owed no reading at %v: use the time of a gap or a reading", id, at)
	}
	subregion, _ := s.Plan.Home(id)
	if params.Has("subregion") {
		subregion, err = strconv.Atoi(params.Get("subregion"))
		if err != nil || !s.Plan.CanBeIn(id, subregion) {
			return problem(http.StatusBadRequest, "subregion=%s: use one that sensor %d can reach", params.Get("subregion"), id)
		}
	}
	versions, err := shardEvidence.from(s, c, s.Plan.ShardOf(subregion), s.peers.Patience, slot)
	if territory := s.Plan.Territory(id); !params.Has("subregion") {
		for _, other := range query.Split(s.Plan, api.Span(territory.First, territory.Last)) {
			if err == nil && len(versions) == 0 && other.Shard != s.Plan.ShardOf(subregion) {
				versions, err = shardEvidence.from(s, c, other.Shard, s.peers.Patience, slot)
			}
		}
	}
	if err != nil {
		return err
	}
	e := api.Evidence{Sensor: int(id), Subregion: subregion, Time: at, Witnesses: []int{}, Replies: []api.Reply{}}
	if len(versions) > 0 {
		first := max(0, slices.IndexFunc(versions, func(v api.Evidence) bool { return v.Subregion == subregion }))
		e = versions[first]
		e.Others = slices.Delete(versions, first, first+1)
	}
	return c.writeJSON(http.StatusOK, &e)
}
