package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/keeper"
	"example.com/levee/internal/shard/office"
)

// Limits on an operator's note, in bytes.
const (
	maxNote = 16 << 10
	// maxAlarmNote has room to list every subregion as shown.
	maxAlarmNote = 512 << 10
)

// confirmPatience is how long an action may take to reach two disks.
const confirmPatience = 5 * time.Second

// readNote is readChange for an action that goes in an office log. The twin is enough to check its token
// with, since the action is withdrawn if that proves to have been revoked.
func (s *Server) readNote(c *call, limit int64, note any) (taken roster.Time, err error) {
	return s.readChange(c, limit, note, slices.DeleteFunc(s.peers.Twins(), s.sleeps))
}

// readRevision is readChange for a revision, which must be numbered after those of every process.
func (s *Server) readRevision(c *call, limit int64, note any) (taken roster.Time, err error) {
	return s.readChange(c, limit, note, s.peers.Others())
}

// readChange dates an operator's request and reads its body. It makes sure that the date is right, and that
// the token is still good as far as some other processes know.
func (s *Server) readChange(c *call, limit int64, note any, others []int) (taken roster.Time, err error) {
	if _, err := c.only(); err != nil {
		return 0, err
	}
	taken, began := s.Now(), time.Now()
	if err := s.refuseStale(c); err != nil {
		return 0, err
	}
	if err := c.readJSON(limit, note); err != nil {
		return 0, err
	}
	if err := s.authorize(c, others); err != nil {
		return 0, err
	}
	return s.checkDate(c, taken, began)
}

// newAction returns the entry for the operator log.
func (c *call) newAction(taken roster.Time, note api.Note, what, subject string) (api.Action, error) {
	note.By = cmp.Or(c.name, note.By)
	if err := note.Check(); err != nil {
		return api.Action{}, badRequest(err)
	}
	return note.Action(taken.Stamp(), what, subject), nil
}

func (s *Server) logAction(c *call, a api.Action) {
	s.Log.Info("operator action", "what", a.What, "subject", a.Subject, "by", a.By, "from", c.host(), "comment", a.Comment)
}

func (s *Server) confirm(c *call, a api.Action) error {
	s.logAction(c, a)
	a.DateUnconfirmed = c.dateUnconfirmed
	return c.writeJSON(http.StatusOK, &a)
}

// asLogged returns the entry that the operator log shows for an action, which for a repeat is that of its first try.
func (s *Server) asLogged(a api.Action) api.Action {
	return *cmp.Or(s.operatorLog().FirstTry(a), &a)
}

// unconfirmed returns the error for an action that did not reach two disks in time.
func unconfirmed(what string) error {
	if what == api.VerbEnroll {
		return problem(http.StatusServiceUnavailable, "an enrolment needs all three storage nodes of each subregion where the sensor can be, or two of them and every control replica, "+
			"and they have not confirmed it. A spare can go out now, since it is in service from its first report. The order is safe to repeat: do so once a process that 'levee status' names is back")
	}
	return problem(http.StatusServiceUnavailable, "no storage node there has confirmed the action, so it is on one disk only; it may still take effect, and is safe to repeat")
}

// recorded says how far an action has come.
type recorded struct {
	// Unstored says that only control processes have it.
	Unstored bool `json:",omitempty"`
}

// record starts an action and waits until it is on two disks. Once act has returned, a is as it is logged.
func (s *Server) record(c *call, a *api.Action, act func(now roster.Time, confirmed func()) error) (recorded, error) {
	done := make(chan struct{})
	if err := act(s.Now(), func() { close(done) }); errors.Is(err, office.ErrNoTime) || errors.Is(err, office.ErrOrderWaits) {
		return recorded{}, problem(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return recorded{}, problem(http.StatusConflict, "%v", err)
	}
	s.Wake()
	select {
	case <-done:
		return recorded{Unstored: s.Node.Unstored(*a)}, nil
	case <-c.Context().Done():
		return recorded{}, c.Context().Err()
	case <-time.After(confirmPatience):
		if s.Node.DiskStalled() {
			return recorded{}, problem(http.StatusServiceUnavailable, "the disk of control %d is not taking writes, so ask another; the action may still take effect, and is safe to repeat", s.Index)
		}
		return recorded{}, unconfirmed(a.What)
	}
}

// recordEach records an action in several places at once, and returns how far it has come in all of them.
func recordEach[Place any](places []Place, record func(Place) (recorded, error)) (recorded, error) {
	outcomes, failures := make([]recorded, len(places)), make([]error, len(places))
	var recording sync.WaitGroup
	for i, place := range places {
		recording.Go(func() { outcomes[i], failures[i] = record(place) })
	}
	recording.Wait()
	return recorded{Unstored: slices.Contains(outcomes, recorded{Unstored: true})}, cmp.Or(failures...)
}

// alarmAction is an acknowledgement or a clear, which the process that took it has dated. Its subject is the alarm's id.
type alarmAction struct {
	Action api.Action
	Shown  *api.Shown
	By     *revision.Bearer
	// Waited is how long ago the request came.
	Waited time.Duration
}

// actOnAlarm checks the token and the date, and leaves the rest to the alarm's shard. So a flood can
// be acknowledged by way of another shard while its own cannot tell the time.
func actOnAlarm(what string) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		var note api.AlarmNote
		came := s.Now()
		taken, err := s.readNote(c, maxAlarmNote, &note)
		if err != nil {
			return err
		}
		id := c.PathValue("id")
		action, err := c.newAction(taken, note.Note, what, id)
		if err != nil {
			return err
		}
		subregion, wellFormed := api.SubregionOfAlarm(id)
		if !wellFormed || subregion >= s.Plan.Subregions() {
			return noSuchAlarm(id)
		}
		done, err := shardAlarmAction.on(s, c, s.Plan.ShardOf(subregion), 2*s.peers.Patience+confirmPatience, alarmAction{action, note.Shown, c.by, s.Now().Sub(came)})
		if err != nil {
			return err
		}
		s.logAction(c, action)
		done.DateUnconfirmed = c.dateUnconfirmed
		return c.writeJSON(http.StatusOK, &done)
	}
}

func noSuchAlarm(id string) error {
	return problem(http.StatusNotFound, "there is no alarm %q: /v1/alarms and `levee alarms` list them", id)
}

var shardAlarmAction = shardCall[alarmAction, api.AlarmAction]{"alarm-action", func(s *Server, c *call, in alarmAction) (done api.AlarmAction, err error) {
	action, came := in.Action, s.Now().Add(-in.Waited)
	if !s.Node.Ready() && action.What != api.VerbAck {
		return done, s.notReady()
	}
	if verdict, _ := s.Node.Clock(s.Now()); c.clockTrouble != nil && verdict.Wrong() && action.What != api.VerbAck {
		return done, c.clockTrouble // a clear ends doubts, so its date matters
	}
	members, err := s.findAlarm(c, action.Subject)
	if err := cmp.Or(s.refuseEnded(c, in.By), err); err != nil {
		return done, err
	}
	members = members.AsFirstTried(action)
	question := keeper.About(s.Plan, members, action.At)
	if in.Shown != nil {
		members, err = asShown(members, action.What, *in.Shown)
	} else if len(members) > 0 {
		done.Alarm, err = asItIs(members, action.What)
		members = members.Unsettled()
	}
	if err := cmp.Or(err, s.refuseForeignAlarm(in.By, members)); err != nil {
		return done, err
	}
	if action.What == api.VerbAck {
		if err := s.mayAcknowledge(members, came); err != nil {
			return done, err
		}
	}
	s.keep(&action, s.operatorLog().FirstTry(action), []int{s.shard}, question, nil)
	outcome, err := recordEach(members, func(e alarm.Episode) (recorded, error) {
		logged := action
		return s.record(c, &logged, func(now roster.Time, confirmed func()) error {
			return s.Node.ActOnAlarm(now, e.ToAnswer(), action, in.By, confirmed)
		})
	})
	done.Action = s.asLogged(action)
	done.AwaitsStorage = outcome.Unstored
	return done, err
}}

// findAlarm returns the episodes of one of the shard's own, as its replicas have them now.
func (s *Server) findAlarm(c *call, id string) (alarm.Incident, error) {
	doubts := s.ownDoubts(s.lookFor(c.Context()))
	switch members := s.Node.Alarms().Named(id); {
	case len(members) > 0:
		return members, nil
	case doubts.Doubted != nil:
		return nil, problem(http.StatusServiceUnavailable, "alarm %q is not known here, and subregions %v are out of reach", id, api.Subregions(doubts.Doubted))
	}
	return nil, noSuchAlarm(id)
}

// recordedIn returns the subregion of each of an incident's episodes.
func recordedIn(incident alarm.Incident) []int {
	subregions := make([]int, len(incident))
	for i := range incident {
		subregions[i] = incident[i].Subregion
	}
	return subregions
}

// refuseForeignAlarm is refuseOutside for an alarm. The troubles of a control process belong to no district.
func (s *Server) refuseForeignAlarm(by *revision.Bearer, members alarm.Incident) error {
	if len(members) == 0 {
		return nil
	}
	for _, process := range members.Alarm().Processes {
		if err := refuseBeyondDistricts(by, process); err != nil && !strings.HasPrefix(process, "storage ") {
			return err
		}
	}
	return s.refuseOutside(by, recordedIn(members)...)
}

// asItIs returns what an action covers that does not say what was shown, for the reply to show.
// The last that anybody is known to have seen is what was acknowledged, so a clear may close no more.
func asItIs(members alarm.Incident, what string) (*api.Alarm, error) {
	a := members.Alarm()
	if what == api.VerbClear && a.AskedAgain() {
		return nil, problem(http.StatusConflict, "alarm %q has asked again since it was acknowledged, so acknowledge that before you clear it. It is now %s in %s. %s",
			a.ID, a.Title(), a.Place(), a.Reason)
	}
	return &a, nil
}

// mayAcknowledge refuses an alarm that has had news since the request came.
func (s *Server) mayAcknowledge(members alarm.Incident, came roster.Time) error {
	for _, e := range members {
		now := s.Now()
		if err := s.Node.MayAcknowledge(now, e, now.Sub(came)); err != nil {
			return problem(http.StatusConflict, "%v", err)
		}
	}
	return nil
}

// asShown returns what an operator's action covers. Clearing ends every cause
// at once, so it cannot be narrowed to those that were shown.
func asShown(members alarm.Incident, what string, shown api.Shown) (alarm.Incident, error) {
	seen, whole, err := members.AsShown(shown)
	switch now := members.Alarm(); {
	case err != nil:
		return nil, problem(http.StatusBadRequest, "shown: %v", err)
	case len(seen) == 0:
		return nil, problem(http.StatusConflict, "shown does not fit alarm %q: give its raised, affected and asks as /v1/alarms listed them", now.ID)
	case what == api.VerbClear && !whole:
		return nil, problem(http.StatusConflict, "alarm %q has spread or grown since it was shown: look at it again", now.ID)
	}
	return seen, nil
}

type sensorAction struct {
	Sensor roster.SensorID
	Action api.Action
	By     *revision.Bearer
}

// shardSensorAction returns the action as it is logged.
var shardSensorAction = shardCall[sensorAction, api.Action]{"sensor-action", func(s *Server, c *call, in sensorAction) (api.Action, error) {
	// An order begins by this process's clock, for which the one that passed it on cannot vouch.
	if strings.HasPrefix(c.Pattern, shardPrefix) {
		if _, err := s.checkDate(c, s.Now(), time.Now()); err != nil {
			return api.Action{}, err
		}
	}
	if err := s.readOrders(c, in.Sensor); err != nil {
		return api.Action{}, err
	}
	home, err := s.ownedHome(in.Sensor)
	if err := cmp.Or(err, s.refuseEnded(c, in.By), s.refuseOutside(in.By, home)); err != nil {
		return api.Action{}, err
	}
	outcome, err := s.record(c, &in.Action, func(now roster.Time, confirmed func()) error {
		return s.Node.ActOnSensorInTurn(now, in.Sensor, &in.Action, in.By, confirmed)
	})
	logged := in.Action
	logged.AwaitsStorage = outcome.Unstored
	return logged, err
}}

// readOrders waits until the process has read what other replicas have ordered for a sensor. One that has no replica knows.
func (s *Server) readOrders(c *call, id roster.SensorID) error {
	home, err := s.ownedHome(id)
	if err != nil || s.Plan.Replicas == 1 {
		return err
	}
	read := make(chan struct{})
	s.Node.ReadOrders(s.Now(), home, func() { close(read) })
	s.Wake()
	select {
	case <-read:
		return nil
	case <-c.Context().Done():
		return c.Context().Err()
	}
}

func (s *Server) ownedHome(id roster.SensorID) (int, error) {
	if !s.Plan.Exists(id) {
		return 0, problem(http.StatusNotFound, "the roster has no such sensor")
	}
	home, _ := s.Plan.Home(id)
	return home, s.owns(home)
}

func actOnSensor(what string) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		in, err := s.readSensorAction(c, what, s.readNote)
		if err != nil {
			return err
		}
		in.By = c.by
		home, _ := s.Plan.Home(in.Sensor)
		logged, err := shardSensorAction.on(s, c, s.Plan.ShardOf(home), s.peers.Patience+confirmPatience, in)
		if err != nil {
			return err
		}
		return s.confirm(c, logged)
	}
}
