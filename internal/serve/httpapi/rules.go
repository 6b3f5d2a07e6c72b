package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"reflect"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/revision"
)

// maxRulesBody has room for the most rules, each with every field and a long name.
const maxRulesBody = api.MaxRules * 512

func (s *Server) rules(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, s.Node.Rules())
}

func (s *Server) applyRules(c *call) error {
	var change api.RulesChange
	taken, err := s.readRevision(c, maxRulesBody, &change)
	if err != nil {
		return err
	}
	if change.Rules == nil {
		return problem(http.StatusBadRequest, "rules is missing: give the whole list, or [] for the default rules")
	}
	book, err := danger.NewBook(s.Plan.InForce(), change.Rules)
	if err == nil {
		err = cmp.Or(book.CheckNames(s.Plan), book.CheckLengths(s.Plan), book.CheckWindows(s.Plan.InForce().Retention))
	}
	if err != nil {
		return badRequest(err)
	}
	action, err := c.newAction(taken, change.Note, api.VerbRules, fmt.Sprintf("danger rules (%d)", len(book.Rules())))
	if err != nil {
		return err
	}
	if err := s.commitRules(c, &action, book); err != nil {
		return err
	}
	reach, err := s.publishToStorage(c)
	if err := cmp.Or(s.checkHonoured(c, action), err); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.Rules{Rules: book.Rules(), Applied: &action, Unwatched: book.Unwatched(), Reach: reach})
}

// commitRules puts them in force, unless the request is a repeat: that must not undo what somebody has applied since.
func (s *Server) commitRules(c *call, a *api.Action, book *danger.Book) error {
	log := s.Node.Revisions.State().Actions
	i := slices.IndexFunc(log, a.Repeats)
	switch {
	case i < 0:
		return s.commit(c, a, revision.Change{Rules: book.Stored()})
	case !reflect.DeepEqual(s.Node.Rules().Rules, book.Rules()):
		return problem(http.StatusConflict, "this request_id was carried out at %v, and other rules than these are now in force: look at them, and give a new request_id to replace them", log[i].At)
	}
	*a = log[i]
	return nil
}
