package httpapi

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/serve/peer"
)

// webhookSecret gives a district's token only that district's key, and does so if none is named.
func (s *Server) webhookSecret(c *call) error {
	params, err := c.only("district")
	if err != nil {
		return err
	}
	of := c.district
	if params.Has("district") {
		if of, err = s.Plan.InForce().DistrictNamed(params.Get("district")); err != nil {
			return badRequest(err)
		}
	}
	if !c.district.None() && of != c.district {
		return problem(http.StatusForbidden, "your token is limited to district %s, and this is the key of %s", c.district.Name, of.Name)
	}
	if err := s.authorizeKey(c); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.WebhookSecret{Secret: s.Authority.Webhook(of), District: of.Name})
}

// authorizeKey is stricter than authorize, since a thief's change is made void later and a key cannot be taken back.
// A confirmed revocation is on a control process and on one of its storage nodes. So every other control process must
// tell what it knows. For one that does not, all the storage nodes of its shard stand in.
func (s *Server) authorizeKey(c *call) error {
	var silent []int
	shards := map[int]bool{}
	for index, err := range s.revisionSync.WithEach(c.Context(), s.peers.Others()) {
		if !toldRevisions(err) {
			silent, shards[s.Plan.Serves(index)] = append(silent, index), true
		}
	}
	var unsure atomic.Bool
	var polling sync.WaitGroup
	for shard := range shards {
		polling.Go(func() {
			if !s.learnFromStorageOf(c, shard) {
				unsure.Store(true)
			}
		})
	}
	polling.Wait()
	if err := s.checkAgain(c); err != nil || !unsure.Load() {
		return err
	}
	slices.Sort(silent)
	return problem(http.StatusServiceUnavailable, "control %d reaches neither control %v nor all of their storage nodes, so it cannot tell whether the token has been revoked, and gives out no key: "+
		"ask another, or try again once they are back", s.Index, api.Subregions(silent))
}

// toldRevisions takes the error of an exchange of revisions.
func toldRevisions(err error) bool { return err == nil || errors.Is(err, peer.ErrUnsaved) }

// learnFromStorageOf reports whether this process has learnt every revision that the storage nodes of a shard have.
func (s *Server) learnFromStorageOf(c *call, shard int) bool {
	polled, err := shardPollStorage.on(s, c, shard, 2*s.peers.Patience+3*s.Node.RoundTrip(), struct{}{})
	if err != nil || polled == s.Index {
		return err == nil
	}
	_, err = s.revisionSync.With(c.Context(), polled)
	return toldRevisions(err)
}

// shardPollStorage returns the index of a process that has just heard the revisions of all its storage nodes.
var shardPollStorage = shardCall[struct{}, int]{"poll-storage", func(s *Server, c *call, _ struct{}) (int, error) {
	answered := s.Node.PollAllStorage(s.Now())
	if !s.until(c.Context(), s.peers.Patience+3*s.Node.RoundTrip(), func() bool { return answered(s.Now()) }) {
		return 0, problem(http.StatusServiceUnavailable, "control %d does not reach all its storage nodes", s.Index)
	}
	return s.Index, nil
}}
