package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/peer"
)

func (s *Server) notReady() error {
	if s.Node.Asleep() {
		return s.refuseAsleep()
	}
	return problem(http.StatusServiceUnavailable, "control %d is catching up after a start: ask another, or try again shortly", s.Index)
}

// unreadyShard is unready for a control process.
func (s *Server) unreadyShard() error {
	switch {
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

// liveness serves GET /healthz. It takes no lock that a query could hold up.
func (s *Server) liveness(c *call) error { return c.text("text/plain", "ok\n") }

func (s *Server) readiness(c *call) error {
	if err := s.describeReadiness(c.header()); err != nil {
		return err
	}
	if err := s.checkClockAfterSleep(c.Context()); err != nil {
		return err
	}
	switch {
	case s.isStarved():
		c.header().Set(api.LoadHeader, api.LoadStarved)
	case s.spared.Load(), s.refusals.lately(time.Now()):
		c.header().Set(api.LoadHeader, api.LoadBusy)
	}
	return c.text("text/plain", "ready\n")
}

// describeReadiness sets the headers that other control processes read, or says why this one is not ready.
func (s *Server) describeReadiness(h http.Header) error {
	if err := s.unready(); err != nil {
		return err
	}
	h.Set(peer.StartHeader, s.peers.States.OwnStart)
	if troubles := s.own.vitals().Troubles; troubles != 0 {
		h.Set(peer.TroublesHeader, strconv.Itoa(int(troubles)))
	}
	if s.own.MayHaveLostRevisions() {
		h.Set(peer.RefilledHeader, "true")
	}
	return nil
}

// behindReplica reports whether the process is cut off or has yet to catch up after that, while a replica is ready.
func (s *Server) behindReplica() bool {
	return s.Node.Trailing() && s.replicaIsReady()
}
