package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

func (s *Server) notReady() error {
	if s.Node.Asleep() {
		return s.refuseAsleep()
	}
	return problem(http.StatusServiceUnavailable, "control %d is catching up after a start: ask another, or try again shortly", s.Index)
}

// unready returns why a client should ask another control process, or nil if this one can serve.
func (s *Server) unready() error {
	switch {
	case s.isGateway():
	case !s.Node.Ready():
		return s.notReady()
	case s.Node.Limping():
		return problem(http.StatusServiceUnavailable, "control %d is behind a poor link or short of CPU, and a replica is not", s.Index)
	case s.Node.Isolated() && !s.Node.Stranded() && s.Node.OthersLimp(): // it is still the best
	case s.Node.Isolated():
		return problem(http.StatusServiceUnavailable, "control %d cannot reach most of its storage nodes", s.Index)
	case s.Node.Rejoining():
		return problem(http.StatusServiceUnavailable, "control %d is catching up after being cut off", s.Index)
	}
	_, err := s.checkedNow()
	return err
}

func (s *Server) readiness(c *call) error {
	if err := s.describeReadiness(c.header()); err != nil {
		return err
	}
	if err := s.checkClockAfterSleep(c.Context()); err != nil {
		return err
	}
	if s.spared.Load() || s.refusals.lately(time.Now()) {
		c.header().Set(api.LoadHeader, api.LoadBusy)
	}
	return c.text("text/plain", "ready\n")
}

// describeReadiness sets the headers that other control processes read, or says why this one is not ready.
func (s *Server) describeReadiness(h http.Header) error {
	if err := s.unready(); err != nil {
		return err
	}
	h.Set(startHeader, s.peers.states.ownStart)
	if shards := s.peers.states.unreached(s.Plan); shards != "" {
		h.Set(unreachedHeader, shards)
	}
	if troubles := s.ownVitals().Troubles; troubles != 0 {
		h.Set(troublesHeader, strconv.Itoa(int(troubles)))
	}
	if s.isGateway() {
		return nil
	}
	if len(s.Node.UnreadHistory()) > 0 {
		h.Set(unreadHeader, "true")
	}
	if s.Node.MayHaveLostRevisions() {
		h.Set(refilledHeader, "true")
	}
	return nil
}

// health caches the shortcomings for a moment.
type health struct {
	mu      sync.Mutex
	checked roster.Time
	shortcomings
}

// shortcomings are the reasons why a replica may have better parts than this process.
type shortcomings struct {
	// degraded is set if fewer than half of the shard's storage nodes are up, or the links to them may be poor.
	degraded bool
	// short has the subregions of which a peer may have more readings.
	short []int
	// unread, unreadNear and justBack are the node's UnreadHistory, UnreadNear and JustBack.
	unread     map[int]availability.Span
	unreadNear []int
	justBack   bool
}

// markDegraded tells the client if another replica may have a better answer, and how long to wait for one.
func (s *Server) markDegraded(c *call, a *api.Answer) {
	if s.isGateway() {
		s.markAtGateway(c, a)
		return
	}
	markRoundTrip(c, s.Node.RoundTrip())
	if s.degraded(a) {
		c.markDoubtful(s.solitude() | s.severance(a))
	}
	if s.lacksHistory(a) { // in a wide outage every replica's is marked, and this one must not pass for as good
		c.markDoubtful(api.MayLackRecords)
	}
}

// statusOf returns the status of an answer that has been through markDegraded. A
// proxy reads nothing else, and asks another replica on 503.
func (s *Server) statusOf(c *call, a *api.Answer) int {
	if s.isGateway() || a.Label != api.Unavailable || c.header().Get(api.DegradedHeader) == "" || !s.Node.Stranded() && !s.outdone(a) && !s.outread(a) {
		return http.StatusOK
	}
	c.header().Set("Retry-After", "1")
	return http.StatusServiceUnavailable
}

func (s *Server) degraded(a *api.Answer) bool {
	return s.worthLeaving(a) || s.trailsAfterAbsence(a) || s.restsOnOneReplica(a) || s.silentForUnreadLog(a)
}

// worthLeaving is degraded for a stream's label. A moment's catching up, as after any repair, does not count: the next
// label would be sound, and has the `missed` that a reader who had left would never get.
func (s *Server) worthLeaving(a *api.Answer) bool {
	if s.isGateway() {
		return s.lacksShard(a)
	}
	return s.Node.Limping() || a.Label == api.Unavailable && (s.lacksShard(a) || s.lacksOwn(a))
}

// behindReplica reports whether the process is cut off or has yet to catch up after that, while a replica is ready.
func (s *Server) behindReplica() bool {
	return s.Node.Trailing() && s.replicaIsReady()
}

// lacksOwn reports whether another replica may have more of this shard's parts of an unavailable answer.
func (s *Server) lacksOwn(a *api.Answer) bool {
	if s.Node.Stranded() || s.Node.Faltering() || s.behindReplica() || s.lacksHistory(a) {
		return true
	}
	h := s.presentHealth()
	return h.degraded || slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return slices.Contains(h.short, p.Subregion) })
}

func (s *Server) presentHealth() shortcomings {
	h := &s.health
	h.mu.Lock()
	defer h.mu.Unlock()
	// A look takes 10 µs of the node's lock for each subregion, and in an outage most answers need one.
	every := max(20, time.Duration(s.Plan.Owned(s.Index).Len())) * time.Millisecond
	if now := s.Now(); now.Sub(h.checked).Abs() > every {
		nodes, up := s.Node.Nodes(now), 0
		for _, n := range nodes {
			if n.State == api.StateUp {
				up++
			}
		}
		h.checked, h.degraded, h.short = now, 2*up < len(nodes) && (up == 0 || !s.Node.OthersLimp()) || s.Node.MayLimp(), s.Node.MayLackReadings()
		h.unread, h.unreadNear, h.justBack = s.Node.UnreadHistory(), s.Node.UnreadNear(), s.Node.JustBack()
	}
	return h.shortcomings
}
