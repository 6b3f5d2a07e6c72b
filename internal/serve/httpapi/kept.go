package httpapi

import (
	"context"
	"net/http"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/serve/proof"
)

// describeKept says what there is under some ids.
func (s *Server) describeKept(c *call, ids []string) (all []api.Kept, sure bool) {
	c.permit.Rest()
	ctx, cancel := context.WithTimeout(c.Context(), s.peers.Patience)
	defer cancel()
	return s.keeper.Describe(ctx, ids)
}

// keptWith describes the answers of some actions, by id.
func (s *Server) keptWith(c *call, actions []api.Action) map[string]api.Kept {
	all, _ := s.describeKept(c, api.KeptIDs(actions))
	byID := map[string]api.Kept{}
	for _, k := range all {
		byID[k.ID] = k
	}
	return byID
}

// keptIDs reads the one parameter of /v1/kept.
func (c *call) keptIDs() ([]string, error) {
	params, err := c.only("ids")
	if err != nil {
		return nil, err
	}
	ids := strings.Split(params.Get("ids"), ",")
	if len(ids) > api.MaxKeptIDs {
		return nil, problem(http.StatusBadRequest, "ids has %d: give %d at most", len(ids), api.MaxKeptIDs)
	}
	for _, id := range ids {
		if _, err := kept.TimeOf(id); err != nil {
			return nil, problem(http.StatusBadRequest, "ids: %v", err)
		}
	}
	return ids, nil
}

func (s *Server) keptList(c *call) error {
	ids, err := c.keptIDs()
	if err != nil {
		return err
	}
	all, sure := s.describeKept(c, ids)
	if !sure {
		c.markDoubtful(api.MayLackRecords)
	}
	return c.writeJSON(http.StatusOK, api.KeptList{Kept: all})
}

func (s *Server) keptAnswer(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	id := c.PathValue("id")
	if _, err := kept.TimeOf(id); err != nil {
		return badRequest(err)
	}
	record, about, sure := s.keeper.Await(c.Context(), id, s.peers.Patience)
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	switch {
	case about.State == api.KeptMissing && !sure:
		return problem(http.StatusServiceUnavailable, "%s", about.Reason)
	case !about.State.Signed():
		return problem(http.StatusNotFound, "no answer is kept under this id: %s", about.Reason)
	case !sure:
		c.markDoubtful(api.MayLackRecords)
	}
	text, err := proof.KeptText(record, record.SignerAmong(s.keeper.Authority(), s.Authority.Former...))
	if err != nil {
		return err
	}
	if err := c.permit.Hold(int64(cap(text))); err != nil {
		return err
	}
	return c.writeWhole(http.StatusOK, "application/json", text)
}
