package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/serve/peer"
)

const (
	exchangePath = peer.ExchangePath
	maxRevisions = peer.MaxRevisions
)

// exchange is the serving side of revisionSync. It takes the revisions in the caller's note and replies
// with a digest of its own. If the digests differ, the reply also lists its revisions' ids and, if
// asked, carries those that the caller lacks.
func (s *Server) exchange(c *call) error {
	var note, reply revision.Note
	if err := c.readJSON(maxRevisions, &note); err != nil {
		return err
	}
	if err := s.revisionSync.Add(note.Revisions); err != nil {
		return badRequest(err)
	}
	reply.Current = s.knowsRevisions()
	book := s.Revisions
	state := reply.Stamp(book)
	s.saveRevisions(c.Context())
	if reply.Unsaved = !book.Saved(state); reply.Digest != note.Digest {
		reply.Have, reply.InStorage = state.IDs(), s.own.Spread(state)
		if note.List {
			reply.Revisions, _ = state.Beyond(note.Have, maxRevisions/4)
		}
	}
	return c.writeJSON(http.StatusOK, &reply)
}

func (s *Server) revisions(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	s.revisionSync.WithAll(c.Context())
	if err := c.takeCore(); err != nil {
		return err
	}
	state := s.Revisions.State()
	if s.bearerOf(state, tokenOf(c.Request)).outdated {
		return c.writeJSON(http.StatusOK, &api.Revisions{Revisions: state.ControlRekeys()})
	}
	return c.writeJSON(http.StatusOK, &api.Revisions{Revisions: state.Signed()})
}

// takeRevisions takes only what the root has signed: a thief may have the Authority's key.
func (s *Server) takeRevisions(c *call) error {
	var given api.Revisions
	if err := c.readJSON(maxRevisions, &given); err != nil {
		return err
	}
	unsigned := func(r revision.Signed) bool { return !s.Revisions.Signers.ByRoot(r) }
	if len(given.Revisions) == 0 || slices.ContainsFunc(given.Revisions, unsigned) {
		return problem(http.StatusForbidden, "this takes only revisions that are signed with this network's root key, in operator.json")
	}
	if err := s.revisionSync.Add(given.Revisions); err != nil {
		return badRequest(err)
	}
	reach, err := s.publishToShards(c)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &reach)
}
