package httpapi

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A shard that does not answer may be dead, or only out of this process's reach. Clients gain by moving
// only in the second case. So replicas tell each other which shards they cannot reach.

const (
	// unreachedHeader lists those shards, in a reply to /readyz. A replica that is asked by way of storage gives the same list.
	unreachedHeader = "Levee-Unreached"
	// noticesWithin is how much later than this process a replica may find that a shard is dead.
	noticesWithin = 2 * askOtherEvery
)

// reach is what a process last said of that, and when.
type reach struct {
	unreached []string
	at        time.Time
}

func newReach(header string, at time.Time) reach { return reach{strings.Split(header, ","), at} }

func (r reach) lacks(shard int) bool { return slices.Contains(r.unreached, strconv.Itoa(shard)) }

// outlasts reports whether it reached a shard well after another process had lost that.
func (r reach) outlasts(shard int, lost time.Time) bool {
	return r.at.Sub(lost) > noticesWithin && !r.lacks(shard)
}

func (w *controlStates) noteReach(index int, header string, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reaches[index] = newReach(header, at)
}

// unreachedSince returns since when none of some processes has been ready, and whether that is so and one of them does not answer. The caller holds the lock.
func (w *controlStates) unreachedSince(controls []int) (since time.Time, unreached bool) {
	for _, c := range controls {
		if !isOut(w.states[c]) {
			return since, false
		}
		unreached = unreached || w.states[c].State == api.ControlIsDown
		if w.downAt[c].After(since) {
			since = w.downAt[c]
		}
	}
	return since, unreached
}

// lostShards returns since when each shard has been unreached, if it is.
func (w *controlStates) lostShards(plan *roster.Plan) map[int]time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	lost := map[int]time.Time{}
	for shard := range plan.Shards() {
		if since, unreached := w.unreachedSince(plan.ProcessesOf(shard)); unreached {
			lost[shard] = since
		}
	}
	return lost
}

// unreached returns the value of unreachedHeader.
func (w *controlStates) unreached(plan *roster.Plan) string {
	var shards []string
	for _, shard := range slices.Sorted(maps.Keys(w.lostShards(plan))) {
		shards = append(shards, strconv.Itoa(shard))
	}
	return strings.Join(shards, ",")
}

// severed returns the shards that process self cannot reach, while one of its replicas does, or cannot be asked.
func (w *controlStates) severed(plan *roster.Plan, self int) (shards []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard := range plan.Shards() {
		since, unreached := w.unreachedSince(plan.ProcessesOf(shard))
		mayReach := func(replica int) bool {
			state := w.states[replica].State
			return state == api.ControlIsDown || state == api.ControlUp && w.reaches[replica].outlasts(shard, since)
		}
		if own := plan.Serves(self); unreached && shard != own && slices.ContainsFunc(plan.ReplicasOf(own), mayReach) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *Server) severed() []int {
	if s.isGateway() {
		return s.severedAtGateway()
	}
	return s.peers.states.severed(s.Plan, s.Index)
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

// severance returns the doubt of an answer that lacks such a shard. It keeps clients with this shard only if it has parts that they would lose.
func (s *Server) severance(a *api.Answer) api.Doubts {
	switch {
	case !s.lacksShard(a):
		return 0
	case s.lacksOwn(a) || !slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return s.Plan.ShardOf(p.Subregion) == s.shard }):
		return api.CutOff
	}
	return api.Severed
}

// lacksShard reports whether an answer lacks parts that another replica may get.
func (s *Server) lacksShard(a *api.Answer) bool {
	return a.Label == api.Unavailable && s.lacksAny(a, append(s.severed(), s.makeshift()...))
}

func (w *controlStates) noteMakeshift(shard int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.makeshiftAt[shard] = time.Now()
}

// makeshift returns the shards whose parts have just come from a replica that doubted them, for lack of a reply from
// another. That lasts for as long as an answer may wait for its other shards.
func (s *Server) makeshift() (shards []int) {
	w, lasts := s.peers.states, 2*s.peers.patience+storageTrips*s.fan.RoundTrip()
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard, at := range w.makeshiftAt {
		if time.Since(at) < lasts {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *Server) lacksAny(a *api.Answer, shards []int) bool {
	return slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		return p.Label == api.Unavailable && slices.Contains(shards, s.Plan.ShardOf(p.Subregion))
	})
}
