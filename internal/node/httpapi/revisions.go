package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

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

// exchange takes another control process's note about its revisions. It replies with the
// revisions that the other lacks, and a note of all that this one has.
func (s *Server) exchange(c *call) error {
	var note revision.Note
	if err := c.readJSON(maxRevisions, &note); err != nil {
		return err
	}
	if err := s.addRevisions(note.Revisions); err != nil {
		return badRequest(err)
	}
	state := s.Node.Revisions.State()
	reply := revision.Note{Have: state.IDs()}
	reply.Revisions, _ = state.Beyond(note.Have, maxRevisions/4)
	return c.writeJSON(http.StatusOK, &reply)
}

func (s *Server) addRevisions(signed []revision.Signed) error {
	defer s.Wake()
	return s.Node.Revisions.Add(signed...)
}

// syncWith exchanges revisions with another control process until they have the same, which it returns.
func (s *Server) syncWith(ctx context.Context, index int) (*revision.State, error) {
	ctx, cancel := context.WithTimeout(ctx, s.shardPatience())
	defer cancel()
	var note revision.Note
	for {
		note.Have = s.Node.Revisions.State().IDs()
		body, err := json.Marshal(&note)
		if err != nil {
			return nil, err
		}
		reply, err := s.clients().byIndex[index].Do(ctx, http.MethodPost, exchangePath, body)
		if err != nil {
			return nil, err
		}
		var theirs revision.Note
		if err := errors.Join(client.Decode(reply.Body, &theirs), s.addRevisions(theirs.Revisions)); err != nil {
			return nil, err
		}
		state := s.Node.Revisions.State()
		note.Revisions, _ = state.Beyond(theirs.Have, maxRevisions/4)
		if note.Revisions == nil && !state.Lacks(theirs.Have) {
			return state, nil
		}
	}
}

// syncWithAll calls syncWith for each other control process, and returns those for which it
// failed.
func (s *Server) syncWithAll(c *call) (unreached []int) {
	if c.permit != nil {
		c.permit.Rest()
	}
	failed := make([]error, len(s.clients().byIndex))
	var asking sync.WaitGroup
	for index := range failed {
		if index != s.Index {
			asking.Go(func() { _, failed[index] = s.syncWith(c.Context(), index) })
		}
	}
	asking.Wait()
	for index, err := range failed {
		if err != nil {
			unreached = append(unreached, index)
		}
	}
	return unreached
}

// publish spreads the revisions that this process has, and waits until they are on a second disk.
func (s *Server) publish(c *call) (api.Reach, error) {
	state := s.Node.Revisions.State()
	s.Wake()
	reach := api.Reach{Unreached: s.syncWithAll(c)}
	for giveUp := time.Now().Add(confirmPatience); len(reach.Unreached)+1 >= len(s.clients().byIndex) && !s.Node.Spread(state); {
		if time.Now().After(giveUp) || c.Context().Err() != nil {
			return reach, problem(http.StatusServiceUnavailable,
				"no other process has confirmed the change, so it is on one disk only; it may still take effect, and is safe to repeat")
		}
		time.Sleep(10 * time.Millisecond)
	}
	return reach, nil
}

// revise makes a change in the control center's name, and publishes it.
func (s *Server) revise(c *call, a api.Action, change revision.Change) (api.Revised, error) {
	if err := s.Node.Revise(&a, change); err != nil {
		return api.Revised{}, err
	}
	s.logAction(c, a)
	reach, err := s.publish(c)
	return api.Revised{Action: a, Reach: reach}, err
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
