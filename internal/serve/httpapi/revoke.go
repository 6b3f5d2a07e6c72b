package httpapi

import (
	"net/http"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

var shardRevoke = shardCall[sensorAction, api.Revised]{"revoke", func(s *Server, c *call, in sensorAction) (revised api.Revised, err error) {
	if _, err := s.ownedHome(in.Sensor); err != nil {
		return revised, err
	}
	s.revisionSync.WithAll(c.Context())
	type outcome struct {
		action api.Action
		err    error
	}
	done := make(chan outcome, 1)
	s.Node.RevokeSensor(s.Now(), in.Sensor, in.Action, func(a api.Action, err error) { done <- outcome{a, err} })
	s.Wake()
	select {
	case <-c.Context().Done():
		return revised, c.Context().Err()
	case o := <-done:
		if o.err != nil {
			return revised, problem(http.StatusServiceUnavailable, "%v", o.err)
		}
		revised.Action = o.action
	}
	if revised.Reach, err = s.publishToStorage(c); err != nil {
		return revised, err
	}
	if !s.until(c.Context(), 2*confirmPatience, func() bool { return !s.Node.Revoking(in.Sensor) }) {
		return revised, problem(http.StatusServiceUnavailable, "the sensor is locked out, but storage has not confirmed it to this control process; it is safe to repeat")
	}
	return revised, nil
}}

func (s *Server) revokeSensor(c *call) error {
	in, err := s.readSensorAction(c, api.VerbRevoke, s.readRevision)
	if err != nil {
		return err
	}
	home, _ := s.Plan.Home(in.Sensor)
	revised, err := shardRevoke.on(s, c, s.Plan.ShardOf(home), 3*s.peers.Patience+3*confirmPatience, in)
	if err != nil {
		return err
	}
	s.logAction(c, revised.Action)
	return c.writeJSON(http.StatusOK, &revised)
}

// readSensorAction reads an operator's request about the sensor in the path.
func (s *Server) readSensorAction(c *call, what string, read func(*call, int64, any) (roster.Time, error)) (in sensorAction, err error) {
	in.Sensor, err = s.sensor(c.PathValue("id"))
	if err != nil {
		return in, err
	}
	var note api.Note
	taken, err := read(c, maxNote, &note)
	if err == nil {
		in.Action, err = c.newAction(taken, note, what, string(message.SensorName(in.Sensor)))
	}
	return in, err
}
