package server

import (
	"fmt"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/control"
	"example.com/levee/internal/danger"
	"example.com/levee/internal/network"
)

// maxRulesBody keeps a set of rules well within one record of an office log.
const maxRulesBody = 64 << 10

var shardRules = shardCall[[]int, []control.RuleSet]{"rules", func(s *Server, _ *call, _ []int) ([]control.RuleSet, error) {
	return []control.RuleSet{s.Node.Rules()}, nil
}}

var shardApplyRules = shardCall[control.RuleSet, struct{}]{"apply-rules", func(s *Server, c *call, set control.RuleSet) (struct{}, error) {
	return s.record(c, func(now network.Time, confirmed func()) error { return s.Node.ApplyRules(now, set, confirmed) })
}}

// newestRules returns the newest that any shard has. The others are about to learn them.
func (s *Server) newestRules(c *call) *api.Rules {
	sets, unreachable := collect(s, c, shardRules, api.Span(0, s.Plan.Subregions()-1))
	newest := slices.MaxFunc(sets, func(a, b control.RuleSet) int { return a.Compare(&b) })
	return &api.Rules{Rules: newest.Rules, Applied: newest.Applied, Coverage: api.Coverage{Unreachable: unreachable}}
}

func (s *Server) rules(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, s.newestRules(c))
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
	if err != nil {
		return badRequest(err)
	}
	action, err := c.newAction(taken, change.Note, "rules", fmt.Sprintf("danger rules (%d)", len(book.Rules())))
	if err != nil {
		return err
	}
	if before := s.newestRules(c).Applied; before != nil {
		action.At = max(action.At, before.At+1) // another process's clock may be ahead
	}
	set, applied := control.RuleSet{Rules: book.Rules(), Applied: &action}, api.Rules{Rules: book.Rules(), Applied: &action}
	for _, sh := range shardApplyRules.across(s, c, api.Span(0, s.Plan.Subregions()-1), s.shardPatience()+confirmPatience, func([]int) control.RuleSet { return set }) {
		if sh.err != nil && sh.Shard == s.shard {
			return sh.err
		}
		if sh.err != nil {
			applied.Unreachable = append(applied.Unreachable, sh.Subregions...)
		}
	}
	s.logAction(c, action)
	return c.writeJSON(http.StatusOK, &applied)
}
