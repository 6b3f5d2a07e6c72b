package httpapi

import (
	"fmt"
	"slices"

	"example.com/levee/api"
)

// A start behind a backlog can take an hour, and a flood cannot wait for that. So unless a replica is ready, the process lists the alarms that
// it has, and takes their acknowledgements. Such a list has the whole shard in `unreachable`: see ownDoubts. An acknowledgement covers only the
// asks that it names, so unread ones still want their own. Its kept answer has what has been read so far. A clear ends every cause, and so has to wait.

// consoleStatusPath is /v1/status for the console, which shows nothing without it. Tools take a 200 from that one to mean that a start is over.
const consoleStatusPath = "/console/status"

var servedInSlowStart = map[string]bool{
	"/v1/alarms": true, "/v1/alarms/{id}/ack": true, consoleStatusPath: true,
	shardPrefix + "records": true, shardPrefix + "news": true, shardPrefix + "alarm-action": true,
}

// tooEarlyFor reports whether a route must wait until the process has caught up. A proxy reads only the status, so a list
// that may be short is refused while a replica has a whole one.
func (s *Server) tooEarlyFor(r route) bool {
	if s.Node.Ready() {
		return false
	}
	// Halfway through a log, an alarm that is long over seems open, and takes in every later one nearby. This process's
	// own list says that it may be wrong, but another shard would go on showing that alarm.
	forAnother := r.path == shardPrefix+"records" || r.path == shardPrefix+"news"
	return !servedInSlowStart[r.path] || !s.servesSlowStart() || forAnother && s.Node.ReadingRecords()
}

// bearingOn returns those of some unreachable subregions that bear on a list of the alarms of others.
// In a slow start that is all of them, since a half-read alarm can seem to have spread anywhere.
func (s *Server) bearingOn(asked, unreachable []int) []int {
	if !s.own.Ready() {
		return unreachable
	}
	return among(unreachable, asked)
}

// servesSlowStart reports whether a process that has yet to catch up is the best that its shard has.
func (s *Server) servesSlowStart() bool {
	return !s.Node.Asleep() && s.Node.LongStarted() && !s.replicaIsReady()
}

// markCatchingUp makes the process's own parts of a concluded answer unavailable. It may have yet to read an enrolment or an alarm that bears on them.
func (s *Server) markCatchingUp(a *api.Answer) {
	for i := range a.Subregions {
		if p := &a.Subregions[i]; s.Plan.Owned(s.Index).Contains(p.Subregion) {
			a.Label, p.Label, p.Reason = api.Unavailable, api.Unavailable, fmt.Sprintf("control %d is catching up after a start", s.Index)
		}
	}
}

func (s *Server) replicaIsReady() bool {
	return slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), func(c int) bool { return c != s.Index && s.peers.States.IsUp(c) })
}
