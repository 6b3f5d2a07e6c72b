package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

const (
	// observeEvery is how often the operator looks, and so the grain of the time to alarm.
	observeEvery = 2 * time.Second
	// actAgainAfter is how long the operator waits for an action to be confirmed.
	actAgainAfter = 5 * time.Second

	operatorName = "simulated operator"
)

func (s *Simulation) observe() {
	s.look()
	s.watchLinks()
	s.watchReplicas()
	s.installSpares()
	s.after(observeEvery, s.observe)
}

// installSpares switches on the spares that a control process has as enrolled.
func (s *Simulation) installSpares() {
	for _, c := range s.controls {
		if !c.running {
			continue
		}
		for _, id := range c.control.EnrolledSpares() {
			s.changeSensors(func(now roster.Time, some *simulated.Sensors) { some.Install(now, id) })
		}
	}
}

// watchReplicas stands in for the requests by which a shard's replicas see each other.
func (s *Simulation) watchReplicas() {
	answers := func(h *controlHost) bool { return h.running && !h.faults.Paused() }
	for i, h := range s.controls {
		if !answers(h) {
			continue
		}
		if h.plan.IsStandby(i) {
			h.do(func() { h.control.GoToSleep(h.time()) })
		}
		for _, other := range h.plan.ReplicasOf(h.shard()) {
			if other != i {
				h.do(func() { h.control.SawControl(h.time(), other, answers(s.controls[other])) })
			}
		}
	}
}

// look shows the checker what one replica of each shard shows an operator.
func (s *Simulation) look() {
	first, views := int(s.Elapsed()/observeEvery), s.Views()
	for i := range views {
		if o, ok := s.Observe((first + i) % views); ok {
			if s.options.Observation != nil {
				s.options.Observation(o)
			}
			s.judge(func() { s.checker.Observe(o) })
			if s.scenario.Lasts > 0 {
				s.acknowledgeAll(o.Alarms)
			}
			return
		}
	}
}

// Observe returns the alarms, actions and nodes as the given replica of each
// shard has them. It fails if one of those processes is not serving.
// The number after the last replica's stands for each shard's standby, or its first replica where that is not serving.
func (s *Simulation) Observe(replica int) (loadgen.Observation, bool) {
	o := loadgen.Observation{At: s.now, Control: replica}
	var episodes []alarm.Episode
	for shard := range s.signed.Shards() {
		h := s.controls[s.signed.ReplicasOf(shard)[replica%s.signed.Replicas]]
		if replica == s.signed.Replicas && s.standbyOf(shard) != nil {
			h = s.standbyOf(shard)
		}
		if !h.serving() || h.plan.Subregions() < s.signed.Subregions() {
			return o, false
		}
		episodes = append(episodes, h.control.Episodes()...)
		o.Actions = append(o.Actions, h.control.Actions()...)
		o.Rules = loadgen.OneList(h.control.Rules(), s.signed.Subregions())
		o.Nodes = append(o.Nodes, h.control.Nodes(h.time())...)
	}
	o.Alarms = s.alarmsOf(replica, episodes)
	return o, true
}

// alarmList is what a replica's episodes last made. To describe a flood of days anew at each look would slow a run ever more.
type alarmList struct {
	episodes []alarm.Episode
	alarms   []api.Alarm
}

func (s *Simulation) alarmsOf(replica int, episodes []alarm.Episode) []api.Alarm {
	list, made := s.alarmLists[replica]
	if !made || !slices.EqualFunc(list.episodes, episodes, func(a, b alarm.Episode) bool { return a.Is(&b) }) {
		list = alarmList{episodes, []api.Alarm{}}
		for _, incident := range alarm.Incidents(episodes) {
			a := incident.Alarm()
			a.History = incident.History()
			list.alarms = append(list.alarms, a)
		}
		s.alarmLists[replica] = list
	}
	return slices.Clone(list.alarms)
}

// observedAs reports whether a control process is one of those that Observe asks for a replica.
func (s *Simulation) observedAs(replica, control int) bool {
	return !s.signed.HasControl(control) || s.signed.Rank(control) == replica
}

func (s *Simulation) owns(control, subregion int) bool {
	return !s.signed.HasControl(control) || s.signed.Owned(control).Contains(subregion)
}

// ActOnSensor has an operator "retire" or "enroll" a sensor.
func (s *Simulation) ActOnSensor(id roster.SensorID, what string) {
	home, _ := s.Plan.Home(id)
	s.act(home, what, string(message.SensorName(id)), func(h *controlHost, a *api.Action, confirmed func()) error {
		return h.control.ActOnSensorInTurn(h.time(), id, a, nil, confirmed)
	})
}

// ActOnAlarm has an operator "ack" or "clear" an alarm.
func (s *Simulation) ActOnAlarm(id, what string) {
	var episodes []alarm.Episode
	for shard := range s.Plan.Shards() {
		if h := s.replica(shard); h != nil {
			episodes = append(episodes, h.control.Episodes()...)
		}
	}
	for _, e := range alarm.Members(episodes, id) {
		s.act(e.Subregion, what, id, func(h *controlHost, a *api.Action, confirmed func()) error {
			return h.control.ActOnAlarm(h.time(), e, *a, nil, confirmed)
		})
	}
}

// act repeats an action until it is confirmed or refused, or a later one on
// the same subject has taken its place. Like the API's reply, call leaves the action with its date in the log.
func (s *Simulation) act(subregion int, what, subject string, call func(*controlHost, *api.Action, func()) error) {
	key := actionSubject{subject, subregion}
	s.actionCounts[key]++
	number, settled := s.actionCounts[key], false
	var try func()
	try = func() {
		if settled || s.actionCounts[key] != number {
			return
		}
		s.after(actAgainAfter, try)
		s.turn++
		h := s.replica(s.Plan.ShardOf(subregion))
		// The API refuses a change at a process that reaches no other.
		if h == nil || h.plan.IDs() < s.signed.IDs() || !h.faults.Troubles().SparesPeers() {
			return
		}
		h.do(func() {
			a := api.Action{At: h.time().Stamp(), What: what, Subject: subject, By: operatorName}
			// If every server's clock is wrong alike, the action has their date. The checker needs the true one.
			asked, given := a, a
			if h.time().Sub(h.now).Abs() > 2*clock.Tolerance {
				given.At = h.now.Stamp()
			}
			err := call(h, &a, func() {
				h.tell(func() {
					settled = true
					s.Checker().Confirmed(given, s.now.Stamp())
					// It may only be dated after an order that it countermands. Under any other date it counts as lost.
					if later := a.At.UTC().Sub(asked.At.UTC()); later < 0 || later > 2*clock.Tolerance+time.Millisecond {
						a = asked
					}
					if s.options.Confirmed != nil {
						s.options.Confirmed(subregion, a)
					}
				})
			})
			h.tell(func() {
				if err == nil {
					s.Checker().Taken(given, h.addr.Index)
				} else if !errors.Is(err, office.ErrNoTime) && !errors.Is(err, office.ErrOrderWaits) {
					settled = true
				}
			})
		})
	}
	try()
}

type actionSubject struct {
	subject   string
	subregion int
}

// Disk returns a storage node's disk as a power cut would leave it at worst.
func (s *Simulation) Disk(n int) disk.Disk {
	d := s.storage[n].disk
	return d.Copy(d.Unflushed())
}

// ControlDisk returns a control process's disk.
func (s *Simulation) ControlDisk(c int) disk.Disk { return s.controls[c].disk }

// ControlSnapshot returns the disk to which a rollback takes it. There must be one.
func (s *Simulation) ControlSnapshot(c int) disk.Disk { return s.controls[c].snapshot }

// MuteReplicas returns the control processes that now answer for a subregion, and whether nothing that they send reaches any other process.
func (s *Simulation) MuteReplicas(subregion int) (replicas []int, mute bool) {
	replicas = slices.Clone(s.signed.ReplicasOf(s.signed.ShardOf(subregion)))
	return replicas, !slices.ContainsFunc(replicas, func(c int) bool {
		return !slices.ContainsFunc(s.controls[c].faults.Troubles(), func(f scenario.Fault) bool {
			return f.From != scenario.BackhaulLinks && f.Blocks(scenario.ControlLinks, scenario.Outbound)
		})
	})
}

// RebuiltSince reports whether a storage node has thrown its store away since a time. That can be long after its files were harmed.
func (s *Simulation) RebuiltSince(n int, since roster.Time) bool {
	e := s.storage[n].engine
	return e != nil && e.foundDamaged >= since
}

// AwaitsScrub reports whether a storage node's store has a bad checksum that its first scrub has yet to meet.
// Disk then shows only what has been written since the start.
func (s *Simulation) AwaitsScrub(n int) bool {
	e := s.storage[n].engine
	return e != nil && e.unscrubbed
}

// Meddle changes a storage node's store behind its back, at a time of the scenario, if it is running then.
func (s *Simulation) Meddle(at time.Duration, n int, change func(disk.Disk)) {
	s.onSchedule(at, func() {
		switch p := s.storage[n]; {
		case !p.running:
		case p.engine != nil:
			p.guard(func() { change(mirrored{p.engine.store, p.disk}) })
		default:
			change(p.disk)
			p.disk.FlushAll() // or a crash would undo the change
		}
	})
}
