package httpapi

import (
	"fmt"
	"net/http"

	"example.com/levee/api"
	"example.com/levee/internal/node/danger"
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
	taken, err := s.readNote(c, maxRulesBody, &change)
	if err != nil {
		return err
	}
	if change.Rules == nil {
		return problem(http.StatusBadRequest, "rules is missing: give the whole list, or [] for the default rules")
	}
	book, err := danger.NewBook(s.Plan, change.Rules)
	if err == nil {
		err = book.CheckNames(s.Plan)
	}
	if err != nil {
		return badRequest(err)
	}
	action, err := c.newAction(taken, change.Note, api.VerbRules, fmt.Sprintf("danger rules (%d)", len(book.Rules())))
	if err != nil {
		return err
	}
	revised, err := s.revise(c, action, revision.Change{Rules: book.Stored()})
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.Rules{Rules: book.Rules(), Applied: &revised.Action, Unwatched: book.Unwatched(), Reach: revised.Reach})
}
