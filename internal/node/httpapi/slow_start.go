package httpapi

import "slices"

// A start behind a backlog can take an hour, and a flood cannot wait for that. So unless a replica is ready, the process lists the alarms that
// it has, and takes their acknowledgements. Such a list has the whole shard in `unreachable`: see ownDoubts. An acknowledgement covers only the
// asks that it names, so unread ones still want their own. A clear ends every cause, and so has to wait.

// consoleStatusPath is /v1/status for the console, which shows nothing without it. Tools take a 200 from that one to mean that a start is over.
const consoleStatusPath = "/console/status"

var servedInSlowStart = map[string]bool{
	"/v1/alarms": true, "/v1/alarms/{id}/ack": true, consoleStatusPath: true,
	shardPrefix + "records": true, shardPrefix + "alarm-action": true,
}

// tooEarlyFor reports whether a route must wait until the process has caught up. A proxy reads only the status, so a list
// that may be short is refused while a replica has a whole one.
func (s *Server) tooEarlyFor(r route) bool {
	if s.Node.Ready() {
		return false
	}
	return !servedInSlowStart[r.path] || !s.Node.LongStarted() || s.replicaIsReady()
}

func (s *Server) replicaIsReady() bool {
	return slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), func(c int) bool { return c != s.Index && s.peers.states.isUp(c) })
}
