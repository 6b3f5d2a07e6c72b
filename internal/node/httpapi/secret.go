package httpapi

import (
	"errors"
	"net/http"
	"slices"

	"example.com/levee/api"
)

func (s *Server) webhookSecret(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	if err := s.authorizeKey(c); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.WebhookSecret{Secret: s.Authority.Webhook()})
}

// authorizeKey is stricter than authorize, since a thief's change is made void later and a key cannot be taken back.
// A confirmed revocation is on a control process and on one of its storage nodes. So every other control process must
// tell what it knows. All of this process's storage nodes stand in for a replica, but not for another shard's process, which has others.
func (s *Server) authorizeKey(c *call) error {
	var silent []int
	for index, err := range s.revisionSync.withEach(c.Context(), func(int) bool { return true }) {
		if err != nil && !errors.Is(err, errUnsaved) {
			silent = append(silent, index)
		}
	}
	sure := len(silent) == 0
	if !sure && !slices.ContainsFunc(silent, func(index int) bool { return s.Plan.Serves(index) != s.shard }) {
		answered := s.Node.PollAllStorage(s.Now())
		sure = c.await(s.peers.patience+3*s.Node.RoundTrip(), func() bool { return answered(s.Now()) })
	}
	if err := s.checkAgain(c); err != nil || sure {
		return err
	}
	slices.Sort(silent)
	return problem(http.StatusServiceUnavailable, "control %d reaches neither control %v nor all of their storage nodes, so it cannot tell whether the token has been revoked, and gives out no key: "+
		"ask another, or try again once they are back", s.Index, api.Subregions(silent))
}
