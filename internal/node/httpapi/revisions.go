package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/revision"
)

// Revisions reach every node by way of the storage nodes' links. Control
// processes also tell each other directly, so that a revoked token is refused
// everywhere by the time the operator is answered, whatever storage is down.

const (
	exchangePath = shardPrefix + "revisions"
	maxRevisions = 4 << 20
)

// exchange takes another control process's note about its revisions, and replies with
// one about its own. If they differ, that lists them, and brings those that the other asked for.
func (s *Server) exchange(c *call) error {
	var note, reply revision.Note
	if err := cmp.Or(c.readJSON(maxRevisions, &note), s.checkAgain(c)); err != nil {
		return err
	}
	if err := s.addRevisions(note.Revisions); err != nil {
		return badRequest(err)
	}
	if state := reply.Stamp(s.Node.Revisions); reply.Digest != note.Digest {
		reply.Have = state.IDs()
		if note.List {
			reply.Revisions, _ = state.Beyond(note.Have, maxRevisions/4)
		}
	}
	return c.writeJSON(http.StatusOK, &reply)
}

func (s *Server) addRevisions(signed []revision.Signed) error {
	defer s.Wake()
	return s.Node.Revisions.Add(signed...)
}

// errUnsaved means that a control process has the revisions, but not on its disk.
var errUnsaved = errors.New("it cannot save the revisions")

// syncWith exchanges revisions with another control process, until each has all that the
// other had at first. It returns what this one had.
func (s *Server) syncWith(ctx context.Context, index int) (*revision.State, error) {
	ctx, cancel := context.WithTimeout(ctx, s.shardPatience())
	defer cancel()
	book := s.Node.Revisions
	var note revision.Note
	mine := note.Stamp(book) // mostly the digests show that there is nothing to list
	theirs, err := s.sendNote(ctx, index, &note)
	for wanted := theirs.Have; err == nil && theirs.Digest != note.Digest; {
		note = revision.Note{List: true}
		note.Revisions, _ = mine.Beyond(theirs.Have, maxRevisions/4)
		state := note.Stamp(book)
		if note.Revisions == nil && !state.Lacks(wanted) {
			break
		}
		note.Have = state.IDs()
		theirs, err = s.sendNote(ctx, index, &note)
	}
	if err == nil && theirs.Unsaved {
		err = errUnsaved
	}
	if err != nil {
		return nil, err
	}
	return mine, nil
}

// sendNote returns another control process's reply, whose revisions it has taken.
func (s *Server) sendNote(ctx context.Context, index int, note *revision.Note) (theirs revision.Note, err error) {
	body, err := json.Marshal(note)
	if err != nil {
		return theirs, err
	}
	reply, err := s.clients().byIndex[index].Do(ctx, http.MethodPost, exchangePath, body)
	if err != nil {
		return theirs, err
	}
	if err := client.Decode(reply.Body, &theirs); err != nil {
		return theirs, err
	}
	return theirs, s.addRevisions(theirs.Revisions)
}

// syncWithEach calls syncWith for the other control processes that are wanted, and returns how each call ended.
func (s *Server) syncWithEach(c *call, wanted func(index int) bool) map[int]error {
	ended := map[int]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for index := range s.clients().byIndex {
		if index != s.Index && wanted(index) {
			asking.Go(func() {
				_, err := s.syncWith(c.Context(), index)
				mu.Lock()
				defer mu.Unlock()
				ended[index] = err
			})
		}
	}
	asking.Wait()
	return ended
}

// syncWithAll returns the other control processes that do not have the revisions on disk.
func (s *Server) syncWithAll(c *call) (unreached []int) {
	ended := s.syncWithEach(c, func(int) bool { return true })
	maps.DeleteFunc(ended, func(_ int, err error) bool { return err == nil })
	return slices.Sorted(maps.Keys(ended))
}

func (s *Server) revisions(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	s.syncWithAll(c)
	return c.writeJSON(http.StatusOK, &api.Revisions{Revisions: s.Node.Revisions.State().Signed()})
}

// takeRevisions takes only what the root has signed: a thief may have the Authority's key.
func (s *Server) takeRevisions(c *call) error {
	var given api.Revisions
	if err := c.readJSON(maxRevisions, &given); err != nil {
		return err
	}
	unsigned := func(r revision.Signed) bool { return !s.Node.Revisions.Signers.ByRoot(r) }
	if len(given.Revisions) == 0 || slices.ContainsFunc(given.Revisions, unsigned) {
		return problem(http.StatusForbidden, "this takes only revisions that are signed with this network's root key, in operator.json")
	}
	if err := s.addRevisions(given.Revisions); err != nil {
		return badRequest(err)
	}
	reach, err := s.publish(c)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &reach)
}
