package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	linkend "example.com/levee/internal/shard/outlet"
)

// An answer is marked if another server may have a better one. There are two ways in which that can be: this process's
// own parts are not the best that its shard has, or it lacks a shard's that another server may get.

// marks is what is to be said of one answer.
type marks struct {
	// own is about the parts of the process's own shard. A gateway's is always Fit.
	own linkend.Verdict
	// severance is the doubt about other shards' parts, or 0.
	severance api.Doubts
}

func (m marks) degraded() bool { return m.own.Rank != message.Fit || m.severance != 0 }

func (m marks) doubts() api.Doubts { return m.own.Doubts | m.severance }

// markLabel says of a stream's label what the status and the headers say of an answer. A moment's catching up does not
// count: the next label would be sound, and has the `missed` that a reader who had left would never get.
func (m marks) markLabel(l *api.Labeling) {
	if l.Degraded = m.degraded() && (!m.own.Passing || m.severance != 0); !l.Degraded {
		return
	}
	if l.Doubts = m.doubts(); l.Doubts&api.Stranded != 0 {
		l.Doubts |= api.CutOff
	}
}

// marksOf takes the doubtedShards of the answer's call.
func (s *Server) marksOf(a *api.Answer, doubtedShards []int) (m marks) {
	m.own = s.own.verdictOn(a)
	if a.Label != api.Unavailable || s.Plan.Shards() == 1 {
		return m
	}
	lacking := slices.Concat(s.severed(), doubtedShards)
	isLacking := func(p api.Part) bool {
		return p.Label == api.Unavailable && slices.Contains(lacking, s.Plan.ShardOf(p.Subregion))
	}
	isOwn := func(p api.Part) bool { return s.Plan.ShardOf(p.Subregion) == s.shard }
	// Severed keeps clients with this process's kind: the gateways, or the replicas of a shard whose parts they would lose elsewhere.
	switch {
	case !slices.ContainsFunc(a.Subregions, isLacking):
	case s.isGateway(), slices.ContainsFunc(a.Subregions, isOwn) && (m.own.Rank < message.Behind || m.own.Passing):
		m.severance = api.Severed
	default:
		m.severance = api.CutOff
	}
	return m
}

// mark tells the client if another server may have a better answer, and how long to wait for one. It returns the answer's status.
// A proxy reads nothing else, and hides an answer that has 503. So that is given only if this process is of no use, or a twin gives more.
func (s *Server) mark(c *call, a *api.Answer) (status int) {
	markRoundTrip(c, max(s.own.RoundTrip(), s.fan.RoundTrip()))
	m := s.marksOf(a, c.doubtedShards)
	if !m.degraded() {
		return http.StatusOK
	}
	c.markDoubtful(m.doubts())
	if a.Label != api.Unavailable || s.isGateway() {
		return http.StatusOK
	}
	var shards []int
	for _, p := range a.Subregions {
		shards = append(shards, s.Plan.ShardOf(p.Subregion))
	}
	if m.own.Rank < message.CutOff && !s.fan.Reach().TwinGivesMore(s.Index, s.shard, slices.Compact(shards), m.own.LacksHistory()) {
		return http.StatusOK
	}
	c.header().Set("Retry-After", "1")
	return http.StatusServiceUnavailable
}

// severed returns the other shards that this process has lost, but another may reach.
func (s *Server) severed() []int { return s.fan.Reach().Severed(s.own.isWitness) }

// twinsAreLostToAll reports whether every gateway lacks the same replicas of a shard, so that its client need not ask the others.
func (s *Server) twinsAreLostToAll(shard int) bool {
	return s.isGateway() && s.fan.Reach().TwinsAreLostToAll(shard, s.own.isWitness)
}

// listLacksShard reports whether a list is about a shard that another replica may reach. The status always is, since it says how the process fares.
func (s *Server) listLacksShard(c *call, r route) bool {
	severed := s.severed()
	if len(severed) == 0 {
		return false
	}
	params := c.URL.Query()
	if one, ok := params["subregion"]; ok {
		params["subregions"] = one
	}
	subregions, err := s.subregions(params)
	return r.path == "/v1/status" || r.path == consoleStatusPath || err != nil || slices.ContainsFunc(subregions, func(n int) bool { return slices.Contains(severed, s.Plan.ShardOf(n)) })
}

// watchShardsNearby has a control process's core follow its own shard and those beside it, so that it can be a witness for them.
func (s *Server) watchShardsNearby() {
	for shard := range s.Plan.Shards() {
		if s.peers.IsBeside(shard) {
			s.fan.Watch(shard)
		}
	}
}
