package httpapi

import (
	"context"
	"net/http"

	"example.com/levee/internal/serve/keeper"
)

// takeOverKept lets the root hand over the answers in a store that is about to be deleted. All that the reply
// shows of this store is on the disk.
func (s *Server) takeOverKept(c *call) error {
	var r keeper.Request
	if err := c.readFromRoot(&r); err != nil {
		return err
	}
	reply, err := s.keeper.Serve(keeper.Request{Records: r.Records, Under: r.Under})
	if err != nil {
		return badRequest(err)
	}
	reply.Whole = r.Gather && s.hasEveryKeptAnswer(c.Context())
	synced := make(chan struct{})
	s.Node.AfterSync(s.Now(), func() { close(synced) })
	select {
	case <-synced:
		return c.writeJSON(http.StatusOK, reply)
	case <-c.Context().Done():
		return c.Context().Err()
	}
}

// hasEveryKeptAnswer goes by the actions that name them, so it must be able to read those.
func (s *Server) hasEveryKeptAnswer(ctx context.Context) bool {
	return s.Node.Ready() && !s.Node.Stranded() && !s.Node.RecordsOutOfReach() && s.keeper.HasAll(ctx, s.loggedActions())
}
