package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/serve/peer"
	linkend "example.com/levee/internal/shard/outlet"
)

// An answer's label says what it is worth. Every other reply has only the header and `unreachable` to say that it may be short or old.

// labelledPaths are the paths whose replies are marked by what they say: see marks.go.
var labelledPaths = []string{"/v1/readings", "/v1/readings/stream", "/v1/overview", "/v1/series", "/v1/peaks", "/v1/rules/trial", "/v1/latest", "/v1/proof",
	instrumentsPath, instrumentReadingsPath, instrumentStreamPath}

func (r *route) labelled() bool { return slices.Contains(labelledPaths, r.path) }

// shardLists are the calls between shards that another replica may answer better.
var shardLists = []string{"nodes", "polled-nodes", "sensors", "maintenance", "records", "actions", "news", "evidence", "judged"}

// markDoubtful has the client try another replica, and keep this reply if none does better.
func (c *call) markDoubtful(why api.Doubts) {
	c.header().Set(api.DegradedHeader, "true")
	if why != 0 {
		c.header().Set(api.DoubtsHeader, strconv.Itoa(int(why|api.DoubtsIn(c.header()))))
	}
}

// markIfBehind marks any reply without a label that comes from a process which is cut off or limping, waits for its disk, may have just woken, or may have lost revisions.
func (s *Server) markIfBehind(c *call, r route) {
	name, betweenShards := strings.CutPrefix(r.path, shardPrefix)
	public := r.method == http.MethodGet && strings.HasPrefix(r.path, "/v1/") && !r.labelled() || r.path == consoleStatusPath
	if (public || betweenShards && !slices.Contains(peer.Orders, name)) && s.Node.Limping() {
		c.markDoubtful(0)
	}
	if !public && (!betweenShards || !slices.Contains(shardLists, name)) {
		return
	}
	if s.Node.DiskStalled() {
		c.markDoubtful(0)
	}
	// These two are asked for again and again, so what one reply lacks comes with the next.
	cutOff := s.Node.MayBeBehind()
	awake := cutOff || name == "news" || name == "polled-nodes" || s.catchUpFor(c)
	switch {
	case cutOff, s.Node.MayBeBehind(): // the wait may have shown it
		c.markDoubtful(api.CutOff)
		c.markDoubtful(linkend.Solitude(s.Node))
	case !awake:
		c.markDoubtful(api.ClockUnconfirmed)
	}
	if public && len(s.unheardSinceLoss()) > 0 {
		c.markDoubtful(api.MayLackRecords)
	}
	if public && s.listLacksShard(c, r) {
		c.markDoubtful(api.Severed)
	}
	if c.header().Get(api.DegradedHeader) != "" {
		markRoundTrip(c, s.Node.RoundTrip()) // the other replica's list may wait for storage
	}
}

// mayLack returns a list's `unreachable`, and marks the reply if that has any subregion of this process's own.
func (s *Server) mayLack(c *call, unreachable []int) []int {
	if len(unreachable) == 0 {
		return nil
	}
	if slices.ContainsFunc(unreachable, s.owned().Contains) {
		c.markDoubtful(api.MayLackRecords)
	}
	return unreachable
}

func (s *Server) knowsRevisions() bool {
	return s.own.KnowsRevisions() && len(s.unheardSinceLoss()) == 0
}

// refuseUnheardOf refuses for now a token that the process may have yet to learn of, or returns nil.
// Another process that has caught up can settle that.
func (s *Server) refuseUnheardOf(c *call) error {
	token := tokenOf(c.Request)
	hash := revision.HashOf(token)
	ended := hash == revision.HashOf(s.Token) || hash == revision.HashOf(s.ViewerToken) || s.Revisions.State().HasIssued(hash)
	if _, peer := s.peerTokens.open(token); token == "" || ended || peer || s.own.knowsTokens() {
		return nil
	}
	if s.askingAboutToken.TryLock() {
		defer s.askingAboutToken.Unlock()
		if s.vouched(c.Context()) && s.bearerOf(s.Revisions.State(), token).role == anyone {
			return nil
		}
	}
	return problem(http.StatusServiceUnavailable, "%v does not know the token, but has just started or is cut off, and may have yet to learn of it: ask another, or try again shortly", s.addr())
}
